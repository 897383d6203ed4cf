#pragma once

#include "chunk/client/group_writer.h"
#include "chunk/epoch_source.h"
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

  // False if write_to_class would fail at once.
  bool has_complete_group(StorageClass storage_class);
  // Stores `data` on all members of groups of `storage_class`, and returns its parts in order.
  Task<Result<std::vector<ChunkReference>>> write_to_class(InodeId inode, WriteEpoch epoch,
                                                           StorageClass storage_class, Bytes data,
                                                           std::optional<ChunkLabel> label);

 private:
  struct Write {
    InodeId inode;
    WriteEpoch epoch;
    WriteQuorum quorum = WriteQuorum::kDurable;
    // No further group is tried after it. It includes the wait for outstanding_bytes_ since the
    // lane last stored anything, so that a backlog without progress is refused in time too.
    TimePoint deadline;
    // If absent, the size of a chunk chooses the class, and the other is used if that fails.
    std::optional<StorageClass> required_class;
    std::optional<ChunkLabel> label;
  };
  using PartWriter = std::function<Task<Result<ChunkReference>>(Write, Bytes)>;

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
