// Gives the empty data disks of a stopped test node the index of many fragments, whose segments are
// sparse files. No file refers to them. See docs/sizing.md.
#include <CLI/CLI.hpp>
#include <random>

#include "base/codec.h"
#include "chunk/store/chunk_index.h"
#include "chunk/store/segment_files.h"
#include "cli/config/server_config.h"
#include "server/data_directory.h"
#include "server/data_disk.h"

namespace reelfs::chunk {
namespace {

constexpr uint32_t kFragmentSize = kMaximumChunkSize + kFragmentTrailerSize;
constexpr uint64_t kFragmentsPerSegment = 256;
constexpr uint64_t kFragmentsPerBatch = 4;
constexpr uint64_t kSegmentSize = kFragmentsPerSegment * kFragmentSize;
constexpr uint32_t kGroupsPerDisk = 100;
// A node leaves the chunks of a group alone if its map lacks that group.
constexpr uint32_t kFirstGroup = 10'000;
constexpr size_t kRowsPerCommit = 10'000;

// Rows in key order need no compaction.
class IndexWriter {
 public:
  explicit IndexWriter(storage::KeyValueStore& store) : store_(store) {}

  template <typename Value>
  Status put_row(const std::string& key, const Value& value) {
    batch_->put_value(key, encode_value(value));
    return ++row_count_ % kRowsPerCommit == 0 ? commit_rows() : Status();
  }
  Status commit_rows() { return std::exchange(batch_, store_.create_batch())->commit_writes(); }

 private:
  storage::KeyValueStore& store_;
  std::unique_ptr<storage::KeyValueBatch> batch_ = store_.create_batch();
  size_t row_count_ = 0;
};

Status write_summaries(IndexWriter& writer, const std::vector<ChunkReference>& fragments) {
  // Covers the index's allowance for headers.
  constexpr uint64_t kLiveBytes = kSegmentSize + kFragmentsPerSegment * 96;
  for (uint64_t segment = 1; segment <= fragments.size() / kFragmentsPerSegment; ++segment) {
    RETURN_IF_ERROR(
        writer.put_row(make_index_key(IndexTable::kSegment, {segment}),
                       SegmentSummary{kSegmentSize, kLiveBytes, kFragmentsPerSegment, true}));
  }
  std::map<ChunkGroupId, std::array<BucketSummary, kBucketCount>> buckets_by_group;
  for (const ChunkReference& fragment : fragments) {
    BucketSummary& bucket = buckets_by_group[fragment.group][get_bucket(fragment.id)];
    bucket.digest ^= compute_chunk_digest(fragment);
    bucket.byte_count += fragment.size;
  }
  for (const auto& [group, buckets] : buckets_by_group) {
    for (size_t index = 0; index < kBucketCount; ++index) {
      RETURN_IF_ERROR(writer.put_row(make_index_key(IndexTable::kBucket, {group.value, index}),
                                     buckets[index]));
    }
  }
  return {};
}

Status write_locations(IndexWriter& writer, const std::vector<ChunkReference>& fragments) {
  const BlockChecksums checksums = compute_block_checksums(std::string(kFragmentSize, '\0'));
  std::map<ChunkGroupId, std::vector<std::pair<uint64_t, size_t>>> indexes_by_group;
  for (size_t index = 0; index < fragments.size(); ++index)
    indexes_by_group[fragments[index].group].emplace_back(fragments[index].id.nonce, index);
  for (auto& [group, indexes] : indexes_by_group) {
    std::ranges::sort(indexes);
    for (const auto& [nonce, index] : indexes) {
      RETURN_IF_ERROR(writer.put_row(
          make_chunk_key(group, fragments[index].id),
          ChunkLocation{SegmentId(1 + index / kFragmentsPerSegment),
                        index % kFragmentsPerSegment * kFragmentSize, kFragmentSize, checksums}));
    }
  }
  for (size_t index = 0; index < fragments.size(); index += kFragmentsPerBatch) {
    const uint64_t end_offset = (index % kFragmentsPerSegment + kFragmentsPerBatch) * kFragmentSize;
    const auto batch = std::span(fragments).subspan(index, kFragmentsPerBatch);
    RETURN_IF_ERROR(writer.put_row(
        make_index_key(IndexTable::kBatch, {1 + index / kFragmentsPerSegment, end_offset, 0}),
        std::vector(batch.begin(), batch.end())));
  }
  return {};
}

Status fill_disk(Disk& disk, DiskId id, storage::KeyValueStore& index_store,
                 uint64_t segment_count) {
  SegmentFiles files(disk);
  ASSIGN_OR_RETURN(const SegmentFiles::Listing listing, files.open_directory());
  if (!listing.segments.empty())
    return make_error(ErrorCode::kNotEmpty, "a data disk already has chunk segments");
  for (SegmentId segment(1); segment.value <= segment_count; segment = segment.get_next()) {
    ASSIGN_OR_RETURN(const auto file,
                     disk.open_file(format_segment_path(segment), OpenMode::kCreateIfMissing));
    RETURN_IF_ERROR(file->set_size(kSegmentSize));
    RETURN_IF_ERROR(disk.open_file(format_header_file_path(segment), OpenMode::kCreateIfMissing));
  }
  std::mt19937_64 random(id.value);
  std::vector<ChunkReference> fragments(segment_count * kFragmentsPerSegment);
  for (ChunkReference& fragment : fragments) {
    const ChunkGroupId group(kFirstGroup + random() % kGroupsPerDisk);
    fragment = {{InodeId(static_cast<uint32_t>(random())), WriteEpoch(1), random()},
                get_fragment_group(group, 0),
                kFragmentSize};
  }
  storage::PrefixedStore index(index_store, server::make_index_prefix(id));
  IndexWriter writer(index);
  RETURN_IF_ERROR(write_summaries(writer, fragments));
  RETURN_IF_ERROR(write_locations(writer, fragments));
  RETURN_IF_ERROR(writer.put_row(make_index_key(IndexTable::kRecheck), RecheckProgress()));
  return writer.commit_rows();
}

Status fill_node(const std::string& config_path, uint64_t fragment_count) {
  ASSIGN_OR_RETURN(const cli::ServerConfig config, cli::load_server_config(config_path));
  ASSIGN_OR_RETURN(const auto process, RealProcess::create(config.process));
  const server::NodeOptions& node = config.node;
  ASSIGN_OR_RETURN(const auto store, node.open_index_store(process->get_data_disk().get_monitor()));
  for (const std::string& path : node.data_disks) {
    const std::shared_ptr<Disk> disk = process->create_disk(path);
    ASSIGN_OR_RETURN(const auto label, server::load_disk_label(*disk, node.cluster_id, node.node));
    RETURN_IF_ERROR(fill_disk(*disk, label.disk, *store,
                              fragment_count / node.data_disks.size() / kFragmentsPerSegment));
    fmt::print(stderr, "filled {}\n", path);
  }
  return store->flush_to_disk();
}

}  // namespace
}  // namespace reelfs::chunk

int main(int argument_count, char** arguments) {
  CLI::App app("Fills the empty data disks of a stopped test node with sparse fragments.");
  std::string config_path;
  uint64_t fragment_count = 0;
  app.add_option("--config", config_path, "The node's server.toml")->required();
  app.add_option("--fragment-count", fragment_count, "Over all data disks")->required();
  CLI11_PARSE(app, argument_count, arguments);
  const reelfs::Status status = reelfs::chunk::fill_node(config_path, fragment_count);
  if (!status) fmt::print(stderr, "{}\n", reelfs::describe_error(status.error()));
  return status ? 0 : 1;
}
