#include "chunk/client/chunk_writer.h"

#include <array>

#include "chunk/erasure/fragment_format.h"
#include "chunk/validation.h"
#include "runtime/test_hooks.h"
#include "runtime/wait_for_all.h"

namespace reelfs::chunk {
namespace {

constexpr Duration kWriteRetryDelay = 20ms;
// A stripe sends about half as many bytes as copies, so twice as many may be outstanding.
constexpr size_t kStripeChargeDivisor = 2;

constexpr std::array kFlashFirst = {StorageClass::kFlashReplicated, StorageClass::kBulkReplicated};
constexpr std::array kBulkFirst = {StorageClass::kBulkReplicated, StorageClass::kFlashReplicated};

}  // namespace

Task<Result<ChunkReference>> ChunkWriter::write_chunk(InodeId inode, EpochSource epoch, Bytes data,
                                                      std::optional<ChunkLabel> label) {
  CO_RETURN_IF_ERROR(check_chunk_size(data.size()));
  Write write{.inode = inode, .label = std::move(label)};
  CO_ASSIGN_OR_RETURN(const std::vector<ChunkReference> chunks,
                      co_await admit_and_write(std::move(write), std::move(epoch),
                                               /*prefers_stripes=*/false, std::move(data)));
  co_return chunks.front();
}

Task<Result<std::vector<ChunkReference>>> ChunkWriter::write_data(
    InodeId inode, EpochSource epoch, std::optional<uint64_t> file_offset, Bytes data) {
  CO_RETURN_IF_ERROR(check_chunk_size(data.size(), kMaximumStripeSize));
  const bool prefers_stripes =
      file_offset && *file_offset % kMaximumStripeSize + data.size() <= kMaximumStripeSize &&
      data.size() >= options_.minimum_stripe_bytes && selector_.get_erasure_code();
  co_return co_await admit_and_write({.inode = inode}, std::move(epoch), prefers_stripes,
                                     std::move(data));
}

Task<Result<std::vector<ChunkReference>>> ChunkWriter::admit_and_write(Write write,
                                                                       EpochSource epoch,
                                                                       bool prefers_stripes,
                                                                       Bytes data) {
  const TimePoint arrival_time = get_loop().get_time();
  const Semaphore::Permit permit = co_await outstanding_bytes_.acquire(
      data.size() / (prefers_stripes ? kStripeChargeDivisor : 1));
  const TimePoint start_time = get_loop().get_time();
  CO_ASSIGN_OR_RETURN(write.epoch, select_epoch(epoch, start_time - arrival_time));
  write.deadline = std::max(arrival_time, last_end_time_) + options_.write_timeout;

  Result<std::vector<ChunkReference>> chunks;
  if (prefers_stripes) chunks = co_await write_stripes(write, data);
  if (!prefers_stripes || (!chunks && !write.required_class)) {
    if (prefers_stripes) record_coverage("chunk.copies_instead_of_stripe");
    chunks = co_await write_replicated_chunks(write, std::move(data));
  }
  if (chunks) {
    last_end_time_ = get_loop().get_time();
    last_duration_ = last_end_time_ - start_time;
  }
  co_return chunks;
}

// A shard accepts every epoch from its minimum on, and collects only chunks below that. So a write
// that would outlast the current epoch can safely take a later one.
Result<WriteEpoch> ChunkWriter::select_epoch(const EpochSource& source, Duration wait_time) const {
  const auto* const initial_epoch = std::get_if<WriteEpoch>(&source);
  ASSIGN_OR_RETURN(const WriteEpoch epoch,
                   initial_epoch != nullptr ? *initial_epoch : std::get<1>(source)());
  Duration lead_time = initial_epoch != nullptr ? wait_time : Duration();
  if (last_end_time_ > get_loop().get_time() - last_duration_) lead_time += 2 * last_duration_;
  return WriteEpoch(epoch.value +
                    std::min<int64_t>(lead_time / options_.epoch_duration, kMaximumEpochLead));
}

bool ChunkWriter::has_complete_group(StorageClass storage_class) {
  if (storage_class != StorageClass::kBulkEncoded) {
    return selector_.select_complete_group({&storage_class, 1}, {}).has_value();
  }
  const std::optional<ErasureCode> code = selector_.get_erasure_code();
  return code && selector_.select_encoded_group(*code, WriteQuorum::kAllMembers, {});
}

std::optional<ChunkWriter::Redundancy> ChunkWriter::select_redundancy(
    const RewriteChunksRequest& request) {
  if (has_complete_group(request.storage_class)) return Redundancy();
  if (request.storage_class == StorageClass::kBulkEncoded ||
      std::ranges::any_of(request.slices, is_stripe, &ChunkSlice::chunk)) {
    return std::nullopt;
  }
  size_t copy_count = 0;
  for (const ChunkSlice& slice : request.slices)
    copy_count = std::max(copy_count, selector_.count_readable_members(slice.chunk.group));
  const Result<ChunkGroupId> group =
      selector_.select_degraded_group({&request.storage_class, 1}, {});
  if (!group || selector_.count_responsive_members(*group) < copy_count) return std::nullopt;
  return Redundancy{WriteQuorum::kDurable, copy_count};
}

Task<Result<std::vector<ChunkReference>>> ChunkWriter::write_to_class(
    const RewriteChunksRequest& request, Redundancy redundancy, Bytes data) {
  return admit_and_write({.inode = request.inode,
                          .quorum = redundancy.quorum,
                          .minimum_copy_count = redundancy.minimum_copy_count,
                          .required_class = request.storage_class,
                          .label = request.label},
                         request.epoch, request.storage_class == StorageClass::kBulkEncoded,
                         std::move(data));
}

Task<Result<std::vector<ChunkReference>>> ChunkWriter::write_parts(Write write, Bytes data,
                                                                   size_t part_size,
                                                                   PartWriter write_part) {
  std::vector<Task<Result<ChunkReference>>> writes;
  for (size_t offset = 0; offset < data.size(); offset += part_size) {
    Write part = write;
    if (write.label) part.label = clip_label(*write.label, offset, part_size);
    writes.push_back(write_part(std::move(part), data.get_slice(offset, part_size)));
  }
  const std::vector<Result<ChunkReference>> results = co_await wait_for_all(std::move(writes));
  std::vector<ChunkReference> chunks;
  for (const Result<ChunkReference>& chunk : results) {
    if (!chunk) co_return make_error(chunk.error());
    chunks.push_back(*chunk);
  }
  co_return chunks;
}

Task<Result<std::vector<ChunkReference>>> ChunkWriter::write_replicated_chunks(Write write,
                                                                               Bytes data) {
  return write_parts(std::move(write), std::move(data), kMaximumChunkSize,
                     std::bind_front(&ChunkWriter::write_copies, this));
}

Task<Result<ChunkReference>> ChunkWriter::write_copies(Write write, Bytes data) {
  std::span<const StorageClass> classes =
      data.size() >= options_.minimum_bulk_bytes ? kBulkFirst : kFlashFirst;
  if (write.required_class) classes = {&*write.required_class, 1};
  WriteExclusions exclusions;
  Error last_error{ErrorCode::kUnavailable};
  do {
    const std::optional<ChunkGroupId> complete_group =
        selector_.select_complete_group(classes, exclusions);
    if (!complete_group && write.quorum == WriteQuorum::kAllMembers) break;
    const Result<ChunkGroupId> group =
        complete_group ? *complete_group : selector_.select_degraded_group(classes, exclusions);
    if (has_error(group, ErrorCode::kNoSpace)) co_return make_error(group.error());
    if (!group) {
      last_error = group.error();
      if (get_loop().get_time() < write.deadline) co_await sleep_for(kWriteRetryDelay);
      continue;
    }

    const ChunkReference chunk{{write.inode, write.epoch, get_loop().generate_random()},
                               *group,
                               static_cast<uint32_t>(data.size())};
    const std::shared_ptr<WriteAttempt> attempt = co_await group_writer_.write_to_group(
        chunk, {&data, 1}, write.label, write.quorum, exclusions);
    if (attempt->is_complete()) co_return chunk;
    if (write.quorum == WriteQuorum::kDurable && group_writer_.is_acceptable(*attempt) &&
        attempt->count_members(WriteAttempt::Outcome::kStored) >= write.minimum_copy_count &&
        (get_loop().get_time() >= write.deadline ||
         !selector_.select_complete_group(classes, exclusions))) {
      record_coverage("chunk.majority_write");
      group_writer_.accept_attempt(*attempt);
      co_return chunk;
    }
    record_coverage("chunk.write_retried");
    last_error = attempt->last_error;
    // No client waits for a rewrite, and each attempt leaves garbage.
    if (!complete_group && write.minimum_copy_count > 0) break;
    if (!complete_group) co_await sleep_for(kWriteRetryDelay);
  } while (get_loop().get_time() < write.deadline);
  co_return make_error(ErrorCode::kUnavailable, "no chunk group stored {} bytes of inode {}: {}",
                       data.size(), write.inode, describe_error(last_error));
}

Task<Result<std::vector<ChunkReference>>> ChunkWriter::write_stripes(Write write, Bytes data) {
  const std::optional<ErasureCode> code = selector_.get_erasure_code();
  if (!code) co_return make_error(ErrorCode::kUnavailable, "no encoded chunk group is open");
  // A code with fewer than eight data fragments needs several stripes, which get equal sizes.
  const size_t stripe_count =
      1 + (data.size() - 1) / (size_t{code->data_count} * kMaximumChunkSize);
  const size_t stripe_size = 1 + (data.size() - 1) / stripe_count;
  auto writes = write_parts(std::move(write), std::move(data), stripe_size,
                            std::bind_front(&ChunkWriter::write_stripe, this, *code));
  co_return co_await writes;
}

Task<Result<ChunkReference>> ChunkWriter::write_stripe(ErasureCode code, Write write, Bytes data) {
  if (write.label) {
    write.label->stripe_size = static_cast<uint32_t>(data.size());
    write.label->data_fragment_count = code.data_count;
  }
  std::vector<Bytes> fragments;
  WriteExclusions exclusions;
  Error last_error{ErrorCode::kUnavailable};
  while (const auto group = selector_.select_encoded_group(code, write.quorum, exclusions)) {
    if (fragments.empty()) {
      fragments = encode_stripe(data.get_view(), code);
      if (write.quorum == WriteQuorum::kAllMembers) {
        CO_RETURN_IF_ERROR(verify_stripe(fragments, data.get_view(), code));
      }
    }
    const ChunkReference stripe{{write.inode, write.epoch, get_loop().generate_random()},
                                *group,
                                static_cast<uint32_t>(data.size()),
                                ChunkEncoding::kReedSolomon,
                                code.data_count};
    const std::shared_ptr<WriteAttempt> attempt = co_await group_writer_.write_to_group(
        stripe, fragments, write.label, write.quorum, exclusions);
    if (group_writer_.is_acceptable(*attempt) &&
        (attempt->is_complete() || write.quorum == WriteQuorum::kDurable)) {
      record_coverage(attempt->is_complete() ? "chunk.stripe_written" : "chunk.degraded_stripe");
      group_writer_.accept_attempt(*attempt);
      co_return stripe;
    }
    if (write.quorum == WriteQuorum::kAllMembers &&
        is_bug_planted("chunk.replace_copies_by_partial_stripe")) {
      co_return stripe;
    }
    last_error = attempt->last_error;
    if (get_loop().get_time() >= write.deadline) break;
  }
  co_return make_error(ErrorCode::kUnavailable,
                       "no encoded chunk group stored {} bytes of inode {}: {}", data.size(),
                       write.inode, describe_error(last_error));
}

}  // namespace reelfs::chunk
