// The targets for disk formats repair the checksums of their input, so that it reaches the
// decoders.
#include <array>
#include <boost/endian/conversion.hpp>

#include "chunk/store/segment_format.h"
#include "controller/placement/initial_map.h"
#include "controller/requests.h"
#include "fuzz/fuzz_targets.h"
#include "raft/host/wire.h"
#include "raft/log/segmented_log.h"
#include "runtime/real/network/frame_assembler.h"
#include "runtime/simulated/simulator.h"
#include "server/data_directory.h"
#include "server/node_options.h"
#include "storage/row_command.h"

namespace reelfs::fuzz {
namespace {

using Seeds = std::vector<std::string>;

std::shared_ptr<File> write_input_file(Disk& disk, const std::string& path,
                                       std::string_view content) {
  std::shared_ptr<File> file = disk.open_file(path, OpenMode::kCreateIfMissing).value();
  REELFS_CHECK(file->write_at(0, {&content, 1}).has_value(), "cannot write {}", path);
  return file;
}

// Returns the frames before the first error.
std::deque<Bytes> assemble_frames(std::string_view stream, size_t read_size) {
  FrameAssembler assembler;
  std::deque<Bytes> frames;
  std::array<char, 256> scratch{};
  while (!stream.empty()) {
    const std::span<char> buffer = assembler.prepare_buffer(scratch);
    const size_t byte_count = stream.copy(buffer.data(), std::min(buffer.size(), read_size));
    stream.remove_prefix(byte_count);
    if (!assembler.commit_bytes(scratch, byte_count, frames)) break;
  }
  return frames;
}

bool run_frame_stream(std::string_view input) {
  const std::deque<Bytes> frames = assemble_frames(input, input.size());
  REELFS_CHECK(frames == assemble_frames(input, 3), "the frames depend on the size of the reads");
  return !frames.empty();
}

Seeds make_frame_stream_seeds() {
  std::string stream;
  for (const size_t size : {1, 0, 20, 300}) {
    stream.append(encode_frame_header(size).data(), sizeof(FrameHeader)).append(size, 'x');
  }
  return {stream};
}

using RaftInput = std::variant<raft::MessageBatch, raft::SnapshotChunk>;

void decode_entry_payload(const raft::Entry& entry) {
  static_cast<void>(decode_value<raft::Configuration>(entry.payload));
  static_cast<void>(storage::visit_row_writes(entry.payload.get_view(), [](const auto&) {}));
}

bool run_raft_message(std::string_view input) {
  const Result<RaftInput> value = decode_value<RaftInput>(Bytes::copy_from(input));
  if (!value) return false;
  const std::string encoded = encode_value(*value);
  REELFS_CHECK(encode_value(decode_value<RaftInput>(encoded).value()) == encoded,
               "the message changes when it is encoded and decoded");
  const auto* batch = std::get_if<raft::MessageBatch>(&*value);
  if (batch == nullptr) return true;
  for (const raft::GroupMessage& message : batch->messages) {
    if (const auto* append = std::get_if<raft::AppendRequest>(&message.message.body)) {
      std::ranges::for_each(append->entries, decode_entry_payload);
    }
  }
  return true;
}

std::vector<raft::Entry> make_seed_entries() {
  std::string command = storage::start_command(storage::CommandKind::kRowWrites);
  storage::append_row_write(command, {storage::WriteKind::kPut, "key", "value"});
  const raft::Configuration configuration{.voters = {{NodeId(1), DiskId(2)}}};
  return {
      {LogIndex(1), Term(1), raft::EntryType::kConfiguration, Bytes(encode_value(configuration))},
      {LogIndex(2), Term(1), raft::EntryType::kData, Bytes(command)}};
}

Seeds make_raft_message_seeds() {
  raft::MessageBatch batch{.heartbeat = raft::Heartbeat(), .sender_address = "node:1"};
  for (const raft::MessageBody& body : std::initializer_list<raft::MessageBody>{
           raft::AppendRequest{.entries = make_seed_entries()}, raft::AppendResponse(),
           raft::VoteRequest(), raft::VoteResponse(), raft::RemovalNotice()}) {
    batch.messages.push_back({.message = {Term(1), body}});
  }
  return {encode_value(RaftInput(batch)),
          encode_value(RaftInput(raft::SnapshotChunk{.content = Bytes("rows")}))};
}

// The input's records are followed by the input itself, as a damaged tail.
bool run_log_segment(std::string_view input) {
  const auto bodies = decode_value<std::vector<raft::RecordBody>>(input);
  if (!bodies) return false;
  Simulator simulator;
  SimulatedProcess& process = simulator.create_host("node").start_process();
  const uint64_t record_tag = raft::open_log_identity(process, DiskId(1)).value().record_tag;
  std::string segment;
  raft::RecordId last_id;
  for (const raft::RecordBody& body : *bodies) {
    const raft::LogRecord record = raft::encode_record(record_tag, last_id, body);
    segment += record.content.get_view();
    last_id = record.id;
  }
  segment.append(segment.substr(0, sizeof(record_tag))).append(input);
  write_input_file(process.get_data_disk(), raft::kLogDirectory + "/segment-1", segment);
  const raft::LogOptions options{.segment_bytes = 16 << 10, .reserve_bytes = 4 << 10};
  auto opened = process.get_main_loop().call_function(
      [&] { return raft::SegmentedLog::open_log(process, options); });
  if (!opened) return false;
  raft::SegmentedLog& log = process.adopt_object(std::move(*opened));
  for (const ShardId shard : log.list_recovered_shards()) {
    const std::vector<raft::Entry> entries = log.take_recovered_group(shard).entries;
    if (entries.empty()) continue;
    static_cast<void>(simulator.run_task(
        process.get_main_loop(),
        log.read_entries(shard, entries.front().index, entries.back().index, input.size())));
  }
  return true;
}

Seeds make_log_segment_seeds() {
  const raft::LogWrite append{.entries = make_seed_entries(), .hard_state = raft::HardState()};
  const raft::LogWrite compaction{.base = raft::SnapshotMetadata{{Term(1), LogIndex(1)}}};
  return {encode_value(
      std::vector<raft::RecordBody>{{{raft::GroupCheckpoint()}, {append}}, {{}, {compaction}}})};
}

bool run_chunk_segment(std::string_view input) {
  // See docs/formats/chunks.md.
  constexpr size_t kChecksumSize = 4;
  constexpr size_t kBodySizeOffset = 8;
  constexpr size_t kPrefixSize = 12;
  std::string content(input);
  if (content.size() >= kPrefixSize) {
    auto* bytes = reinterpret_cast<unsigned char*>(content.data());
    const size_t end = kPrefixSize + boost::endian::load_little_u32(bytes + kBodySizeOffset);
    boost::endian::store_little_u32(bytes,
                                    compute_crc32c(input.substr(0, end).substr(kChecksumSize)));
  }
  Simulator simulator;
  const auto file =
      write_input_file(simulator.get_test_process().get_data_disk(), "segment", content);
  const auto batch = chunk::read_batch(*file, chunk::SegmentId(1), 0);
  if (!batch || !*batch) return false;
  for (const auto& [reference, location, label] : (*batch)->chunks) {
    const uint32_t offset = location.size / 2;
    const auto data = chunk::read_verified_range(*file, location, offset, location.size - offset);
    REELFS_CHECK(!data || data->size() == location.size - offset, "a read has the wrong size");
  }
  return true;
}

Seeds make_chunk_segment_seeds() {
  const std::string data = "content";
  const chunk::BatchEntry entry{{.size = static_cast<uint32_t>(data.size())},
                                chunk::compute_block_checksums(data)};
  return {chunk::encode_batch_header({chunk::SegmentId(1), 0, {entry, entry}}) + data + data};
}

ClusterMap make_seed_map() {
  ClusterMap map = controller::create_initial_map({.secret = {1},
                                                   .nodes = {{"node:1", "rack"}},
                                                   .replica_count = 1,
                                                   .shards_per_node = 2,
                                                   .chunk_groups_per_node = 2})
                       .value();
  map.exports = {make_loopback_export()};
  map.revocations = {{"worker", 7}};
  return map;
}

// The input is read as a manifest file, as an update of the map, and as the map in a manifest.
bool run_cluster_map(std::string_view input) {
  const ClusterMap base = make_seed_map();
  Simulator simulator;
  Disk& disk = simulator.get_test_process().get_data_disk();
  write_input_file(disk, "manifest", input);
  if (server::load_manifest(disk, base.cluster_id, NodeId())) return true;
  const auto update = decode_value<controller::MapUpdate>(input);
  if (!update) return false;
  static_cast<void>(controller::apply_map_update(base, *update));
  const ClusterMap& map = update->changes;
  static_cast<void>(server::check_membership(map, {.cluster_id = map.cluster_id}));
  REELFS_CHECK(server::store_manifest(disk, {.map = map}).has_value(), "cannot store the map");
  const auto manifest = server::load_manifest(disk, map.cluster_id, NodeId());
  const bool is_supported = map.feature_version <= kNewestFeatureVersion;
  REELFS_CHECK(manifest.has_value() == is_supported, "wrong outcome for feature_version={}",
               map.feature_version);
  REELFS_CHECK(!manifest || manifest->value().map == map, "the stored map differs");
  return true;
}

Seeds make_cluster_map_seeds() {
  const ClusterMap map = make_seed_map();
  Simulator simulator;
  Disk& disk = simulator.get_test_process().get_data_disk();
  REELFS_CHECK(server::store_manifest(disk, {.map = map}).has_value(), "cannot store the map");
  const auto file = disk.open_file("manifest", OpenMode::kExisting).value();
  return {std::string(file->read_at(0, file->get_size().value()).value().get_view()),
          encode_value(controller::MapUpdate{map.version, map})};
}

}  // namespace

std::vector<FuzzTarget> list_decoder_targets() {
  return {{"frame_stream", run_frame_stream, make_frame_stream_seeds, 2000},
          {"raft_message", run_raft_message, make_raft_message_seeds, 20000},
          {"log_segment", run_log_segment, make_log_segment_seeds, 5000},
          {"chunk_segment", run_chunk_segment, make_chunk_segment_seeds, 5000},
          {"cluster_map", run_cluster_map, make_cluster_map_seeds, 5000}};
}

}  // namespace reelfs::fuzz
