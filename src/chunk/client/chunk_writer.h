#pragma once

#include "chunk/client/group_writer.h"
#include "chunk/epoch_source.h"
#include "chunk/rewrite_request.h"
#include "runtime/semaphore.h"

namespace reelfs::chunk {

// Chooses the form and the groups of new data, and retries until enough members have stored it.
class ChunkWriter {
 public:
  ChunkWriter(const Peers& peers, const ClientOptions& options)
      : options_(options),
        selector_(peers),
        group_writer_(peers, options, selector_),
        outstanding_bytes_(options.outstanding_write_bytes) {}

  // See ChunkClient.
  Task<Result<ChunkReference>> write_chunk(InodeId inode, EpochSource epoch, Bytes data,
                                           std::optional<ChunkLabel> label);
  Task<Result<std::vector<ChunkReference>>> write_data(InodeId inode, EpochSource epoch,
                                                       std::optional<uint64_t> file_offset,
                                                       Bytes data);

  // What a rewrite must store before it may replace its source.
  struct Redundancy {
    WriteQuorum quorum = WriteQuorum::kAllMembers;
    // For WriteQuorum::kDurable.
    size_t minimum_copy_count = 0;
  };
  // Requires all members, or else as many copies as are readable of each slice of `request`.
  // Returns nothing if no group can store either.
  std::optional<Redundancy> select_redundancy(const RewriteChunksRequest& request);
  // Stores `data` in groups of the request's class, and returns its parts in order.
  Task<Result<std::vector<ChunkReference>>> write_to_class(const RewriteChunksRequest& request,
                                                           Redundancy redundancy, Bytes data);

 private:
  struct Write {
    InodeId inode;
    WriteEpoch epoch;
    WriteQuorum quorum = WriteQuorum::kDurable;
    size_t minimum_copy_count = 0;
    // No further group is tried after it. It includes the wait for outstanding_bytes_ since the
    // lane last stored anything, so that a backlog without progress is refused in time too.
    TimePoint deadline;
    // If absent, the size of a chunk chooses the class, and the other is used if that fails.
    std::optional<StorageClass> required_class;
    std::optional<ChunkLabel> label;
  };
  using PartWriter = std::function<Task<Result<ChunkReference>>(Write, Bytes)>;

  bool has_complete_group(StorageClass storage_class);
  // Waits for outstanding_bytes_ once, and then sets write.epoch and write.deadline.
  Task<Result<std::vector<ChunkReference>>> admit_and_write(Write write, EpochSource epoch,
                                                            bool prefers_stripes, Bytes data);
  [[nodiscard]] Result<WriteEpoch> select_epoch(const EpochSource& source,
                                                Duration wait_time) const;
  static Task<Result<std::vector<ChunkReference>>> write_parts(Write write, Bytes data,
                                                               size_t part_size,
                                                               PartWriter write_part);
  Task<Result<std::vector<ChunkReference>>> write_replicated_chunks(Write write, Bytes data);
  Task<Result<ChunkReference>> write_copies(Write write, Bytes data);
  Task<Result<std::vector<ChunkReference>>> write_stripes(Write write, Bytes data);
  Task<Result<ChunkReference>> write_stripe(ErasureCode code, Write write, Bytes data);

  const ClientOptions options_;
  GroupSelector selector_;
  GroupWriter group_writer_;
  Semaphore outstanding_bytes_;
  // Of the last successful write. The duration excludes the wait for outstanding_bytes_.
  TimePoint last_end_time_ = TimePoint::min();
  Duration last_duration_{};
};

}  // namespace reelfs::chunk
