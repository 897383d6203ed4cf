#include "chunk/client/chunk_reader.h"

#include <set>

#include "chunk/messages.h"
#include "chunk/store/segment_format.h"
#include "runtime/test_hooks.h"
#include "runtime/wait_for_all.h"

namespace reelfs::chunk {
namespace {

// A decode reads eight times its range, which would add to an overload. After a burst, a lane
// hedges one byte in kHedgeCostFactor.
constexpr uint64_t kHedgeCostFactor = 64;
constexpr uint64_t kHedgeBurstBytes = uint64_t{16} << 20;

Task<> store_and_notify(Task<Result<Bytes>> read, std::optional<Result<Bytes>>& result,
                        WaitList& progress) {
  result = co_await read;
  progress.notify_all();
}

Error summarize_failures(const ChunkReference& chunk, const ReadAnswers& answers,
                         size_t part_count) {
  const ChunkGroupId group = get_map_group(chunk.group);
  std::set<FragmentIndex> possible_parts;
  for (const auto& part : answers.parts) possible_parts.insert(part.first);
  for (const StoredChunk& source : answers.silent_sources) {
    possible_parts.insert(get_fragment_index(source.chunk.group).value_or(0));
  }
  if (possible_parts.size() >= part_count) {
    return {ErrorCode::kUnavailable,
            fmt::format("too few members of chunk group {} returned the data of inode {}: {}",
                        group, chunk.id.inode, describe_error(answers.silence_cause))};
  }
  if (!answers.has_damaged_source) return {ErrorCode::kNotFound};
  return {
      ErrorCode::kCorruptData,
      fmt::format("chunk {:x} of inode {} is damaged or missing on too many members of group {}",
                  chunk.id.nonce, chunk.id.inode, group)};
}

// An error that a retry may cure takes precedence, and then one that shows damage.
Error choose_error(const Error& first, const Error& second) {
  if (is_transient(first.code)) return first;
  return is_transient(second.code) || first.code == ErrorCode::kNotFound ? second : first;
}

tl::unexpected<Error> make_unknown_group_error(const ClusterMap& map, ChunkGroupId group) {
  return make_error(ErrorCode::kUnavailable, "chunk group {} is not in map version {}",
                    get_map_group(group), map.version);
}

}  // namespace

Task<Result<Bytes>> concatenate_reads(std::vector<Task<Result<Bytes>>> reads) {
  if (reads.size() == 1) co_return co_await reads.front();
  const std::vector<Result<Bytes>> parts = co_await wait_for_all(std::move(reads));
  size_t size = 0;
  for (const Result<Bytes>& part : parts) {
    if (!part) co_return part;
    size += part->size();
  }
  std::string content;
  content.reserve(size);
  for (const Result<Bytes>& part : parts) content.append(part->get_view());
  co_return Bytes(std::move(content));
}

Task<Result<Bytes>> ChunkReader::read_range(ChunkReference chunk, uint32_t offset,
                                            uint32_t length) {
  Result<Bytes> data = co_await read_at_once(chunk, offset, length);
  const bool spans_blocks = offset % kBlockSize + length > kBlockSize;
  if (!has_error(data, ErrorCode::kCorruptData) || !spans_blocks) co_return data;

  record_coverage("chunk.read_block_by_block");
  std::vector<Task<Result<Bytes>>> reads;
  for (const uint32_t end = offset + length; offset < end; offset += length) {
    length = std::min(kBlockSize - offset % kBlockSize, end - offset);
    reads.push_back(read_at_once(chunk, offset, length));
  }
  co_return co_await concatenate_reads(std::move(reads));
}

Task<Result<Bytes>> ChunkReader::read_stored_chunk(ChunkReference chunk) {
  const std::optional<FragmentIndex> index = get_fragment_index(chunk.group);
  if (!index) co_return co_await read_range(chunk, 0, chunk.size);

  std::vector<StoredChunk> sources = holders_.list_sources(chunk);
  std::erase_if(sources,
                [this](const StoredChunk& source) { return !holders_.is_healthy(source); });
  ReadAnswers answers;
  co_await holders_.read_parts(std::move(sources), 0, chunk.size, 1, answers);
  if (!answers.parts.empty()) co_return answers.parts.begin()->second;

  const Result<FragmentMap> siblings = co_await read_siblings(chunk, 0, chunk.size);
  if (siblings) {
    record_coverage("chunk.fragment_reconstructed");
    co_return reconstruct_fragment(*siblings, *index);
  }
  // A leaving member with a faulty disk is the last resort.
  Result<Bytes> data = co_await read_from_holders(chunk, 0, chunk.size, answers);
  if (data) co_return data;
  if (has_error(siblings, ErrorCode::kCorruptData) && chunk.size > kBlockSize)
    co_return co_await assemble_fragment(chunk, *index);
  co_return make_error(siblings.error());
}

Task<Result<Bytes>> ChunkReader::assemble_fragment(ChunkReference fragment, FragmentIndex index) {
  const uint32_t payload_size = fragment.size - kFragmentTrailerSize;
  CO_ASSIGN_OR_RETURN(const FragmentMap trailers,
                      co_await read_siblings(fragment, payload_size, kFragmentTrailerSize));
  CO_ASSIGN_OR_RETURN(const Bytes payload, co_await read_range(fragment, 0, payload_size));
  std::string content(payload.get_view());
  content += get_stripe_description(trailers.begin()->second.get_view());
  content += static_cast<char>(index);
  CO_RETURN_IF_ERROR(verify_fragment(content, index));
  co_return Bytes(std::move(content));
}

Task<Result<Bytes>> ChunkReader::read_at_once(ChunkReference chunk, uint32_t offset,
                                              uint32_t length) {
  ReadAnswers answers;
  Task<Result<Bytes>> read = is_fragment(chunk) ? read_or_decode(chunk, offset, length, answers)
                                                : read_from_holders(chunk, offset, length, answers);
  Result<Bytes> data = co_await read;
  if (!data || repair_hints_ == RepairHints::kOmit) co_return data;
  for (const StoredChunk& source : answers.missing_sources) {
    peers_.get_maintenance_channel(source.target.node)
        .send_message(RepairHintMessage{chunk, source.target.disk});
  }
  co_return data;
}

Task<Result<Bytes>> ChunkReader::read_from_holders(ChunkReference chunk, uint32_t offset,
                                                   uint32_t length, ReadAnswers& answers) {
  std::vector<StoredChunk> sources = holders_.list_sources(chunk);
  if (sources.empty()) co_return make_unknown_group_error(peers_.get_map(), chunk.group);
  co_await holders_.read_parts(std::move(sources), offset, length, 1, answers);
  if (answers.parts.empty()) co_return make_error(summarize_failures(chunk, answers, 1));
  co_return answers.parts.begin()->second;
}

Task<Result<Bytes>> ChunkReader::read_or_decode(ChunkReference fragment, uint32_t offset,
                                                uint32_t length, ReadAnswers& answers) {
  used_hedge_budget_bytes_ -=
      std::min<uint64_t>(used_hedge_budget_bytes_, std::max(length, kBlockSize));
  const auto has_healthy_holder = [&] {
    return std::ranges::any_of(holders_.list_sources(fragment),
                               std::bind_front(&HolderReader::is_healthy, &holders_));
  };
  std::optional<Result<Bytes>> direct;
  std::optional<Result<Bytes>> decoded;
  WaitList progress;
  TaskScope reads;
  reads.spawn_task(
      store_and_notify(read_from_holders(fragment, offset, length, answers), direct, progress));
  while (!direct && has_healthy_holder() && !should_force_path("chunk.decode_at_once")) {
    const bool has_answer = co_await progress.wait_for(options_.hedge_delay);
    if (!has_answer && consume_hedge_credit(length)) break;
  }
  if (direct && *direct) co_return std::move(*direct);

  reads.spawn_task(
      store_and_notify(decode_from_siblings(fragment, offset, length), decoded, progress));
  while (true) {
    if (direct && *direct) co_return std::move(*direct);
    if (decoded && *decoded) co_return std::move(*decoded);
    if (direct && decoded) co_return make_error(choose_error(direct->error(), decoded->error()));
    co_await progress.wait();
  }
}

bool ChunkReader::consume_hedge_credit(uint32_t length) {
  if (used_hedge_budget_bytes_ >= kHedgeCostFactor * kHedgeBurstBytes) return false;
  record_coverage("chunk.hedged_decode");
  used_hedge_budget_bytes_ += kHedgeCostFactor * std::max(length, kBlockSize);
  return true;
}

Task<Result<Bytes>> ChunkReader::decode_from_siblings(ChunkReference fragment, uint32_t offset,
                                                      uint32_t length) {
  if (is_bug_planted("chunk.decode_ignores_offset")) offset = 0;
  CO_ASSIGN_OR_RETURN(const FragmentMap siblings, co_await read_siblings(fragment, offset, length));
  record_coverage("chunk.degraded_read");
  decoded_bytes_ += length;
  co_return decode_range(siblings, get_fragment_index(fragment.group).value_or(0));
}

Task<Result<FragmentMap>> ChunkReader::read_siblings(ChunkReference fragment, uint32_t offset,
                                                     uint32_t length) {
  const ChunkGroupInfo* group = find_chunk_group(peers_.get_map(), fragment.group);
  if (group == nullptr || !group->is_encoded()) {
    co_return make_unknown_group_error(peers_.get_map(), fragment.group);
  }
  const size_t part_count = group->data_fragment_count;
  std::vector<StoredChunk> sources;
  for (size_t index = 0; index < group->members.size(); ++index) {
    const ChunkReference sibling = get_sibling_fragment(fragment, index);
    if (sibling == fragment) continue;
    std::ranges::copy(holders_.list_sources(sibling), std::back_inserter(sources));
  }
  ReadAnswers answers;
  co_await holders_.read_parts(std::move(sources), offset, length, part_count, answers);
  if (answers.parts.size() == part_count) co_return std::move(answers.parts);
  co_return make_error(summarize_failures(fragment, answers, part_count));
}

}  // namespace reelfs::chunk
