// The RPC methods of chunk servers. `disk` selects the receiver's store; a request for a disk that
// does not serve fails with kUnavailable.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "base/bytes.h"
#include "base/time.h"
#include "chunk/chunk_label.h"
#include "chunk/chunk_reference.h"
#include "chunk/chunk_usage.h"
#include "chunk/digest.h"
#include "rpc/method.h"
#include "topology/chunk_group.h"

namespace reelfs::chunk {

// Limits the chunks and groups that one request may name.
inline constexpr size_t kMaximumListLength = 16384;

// Methods of every data lane.

// Durable when answered. Safe to repeat.
struct WriteChunkRequest {
  static constexpr MethodId kMethod{200};
  // The disk's available bytes.
  using Response = uint64_t;
  // The Error::detail of kUnavailable if the disk's queue is full.
  static constexpr uint64_t kQueueFullDetail = 1;

  ChunkReference chunk;
  // The group according to the writer. A server that knows other members returns kConflict.
  std::vector<NodeId> members;
  Bytes data;
  DiskIndex disk;
  std::vector<DiskIndex> member_disks;
  // From feature version 4.
  std::optional<ChunkLabel> label;
};

struct WriteProgress {
  // True if the chunk is queued or being written.
  bool is_pending = false;
  // The number of chunks and of pieces of batches that the disk has finished.
  uint64_t finished_count = 0;
};

// Sent while a WriteChunkRequest is late.
struct GetWriteProgressRequest {
  static constexpr MethodId kMethod{216};
  using Response = WriteProgress;

  ChunkReference chunk;
  DiskIndex disk;
};

// Fails with kNotFound for a missing copy and kCorruptData for a damaged one.
struct ReadChunkRequest {
  static constexpr MethodId kMethod{201};
  using Response = Bytes;
  // The Error::detail of kUnavailable if a leaving member lacks the chunk. Its successor, which the
  // caller may not know, can have it.
  static constexpr uint64_t kLeavingMemberDetail = 1;

  ChunkReference chunk;
  uint32_t offset = 0;
  uint32_t length = 0;
  DiskIndex disk;
  // Only for a data disk. It serves one such request at a time, so a client waits for at most one.
  bool is_repair = false;
};

struct GetGroupDigestsRequest {
  static constexpr MethodId kMethod{202};
  using Response = std::vector<Digest>;

  std::vector<ChunkGroupId> groups;
  DiskIndex disk;
};

struct DiskGroup {
  DiskIndex disk;
  ChunkGroupId group;
};

// Like GetGroupDigestsRequest for several disks. One that does not serve has no digests.
struct GetDataDiskDigestsRequest {
  static constexpr MethodId kMethod{208};
  using Response = std::vector<std::optional<Digest>>;

  std::vector<DiskGroup> groups;
};

struct GetBucketDigestsRequest {
  static constexpr MethodId kMethod{203};
  using Response = BucketDigests;

  ChunkGroupId group;
  DiskIndex disk;
};

struct BucketComparison {
  SliceDigests digests{};
  // Those of the slices whose digests differ from the caller's.
  std::vector<ChunkReference> chunks;
};

// Fails with kOutOfRange if the bucket has kMaximumListLength chunks.
struct CompareBucketRequest {
  static constexpr MethodId kMethod{210};
  using Response = BucketComparison;

  ChunkGroupId group;
  BucketIndex bucket = 0;
  SliceDigests digests{};
  DiskIndex disk;
};

// Selects chunks of one group, in the order of (nonce, inode, epoch).
struct ChunkRange {
  ChunkGroupId group;
  BucketIndex first_bucket = 0;
  BucketIndex last_bucket = kBucketCount - 1;
  // If set, the range starts after this chunk.
  std::optional<ChunkId> cursor;
};

// An answer with fewer than `limit` chunks is the end of the range.
struct ListChunksRequest {
  static constexpr MethodId kMethod{204};
  using Response = std::vector<ChunkReference>;

  ChunkRange range;
  uint32_t limit = 0;
  DiskIndex disk;
};

enum class CopyState : uint8_t { kIntact, kMissing, kCorrupt, kUnreachable };

struct VerifyChunksRequest {
  static constexpr MethodId kMethod{205};
  using Response = std::vector<CopyState>;

  std::vector<ChunkReference> chunks;
  DiskIndex disk;
  // If the disk's ScrubStatus::age is below this, only the chunks of suspect segments are read, and
  // the others are looked up in the index.
  Duration maximum_scrub_age{};
};

struct GetChunkUsageRequest {
  static constexpr MethodId kMethod{206};
  using Response = ChunkUsage;

  DiskIndex disk;
};

// Returns whether the receiver has an intact copy. `members` is checked as for a write, so two
// nodes with different maps cannot each delete their copy in favor of the other's.
struct ConfirmCopyRequest {
  static constexpr MethodId kMethod{207};
  using Response = bool;

  ChunkReference chunk;
  std::vector<NodeId> members;
  DiskIndex disk;
  std::vector<DiskIndex> member_disks;
};

// From a node to itself. Reads or reconstructs the chunk from other holders, and stores it. The
// errors are those of ChunkClient::read_chunk and ChunkStore::write_chunk.
struct RestoreChunkRequest {
  static constexpr MethodId kMethod{215};
  using Response = rpc::Empty;

  ChunkReference chunk;
  DiskIndex disk;
};

// Methods of the maintenance lane.

// The chunks have probably become unreferenced.
struct GarbageHintMessage {
  static constexpr MethodId kMethod{220};

  std::vector<ChunkReference> chunks;
  DiskIndex disk;
};

// The receiver's copy is probably missing.
struct RepairHintMessage {
  static constexpr MethodId kMethod{221};

  ChunkReference chunk;
  DiskIndex disk;
};

// The receiver has missed writes. Answered before the repair starts.
struct ScheduleRepairRequest {
  static constexpr MethodId kMethod{222};
  using Response = rpc::Empty;

  DiskIndex disk;
};

// Returns the receiver's groups in which it lacks a referenced chunk.
struct FindIncompleteGroupsRequest {
  static constexpr MethodId kMethod{223};
  using Response = std::vector<ChunkGroupId>;

  // The groups of which the caller believes the receiver to be a member.
  std::vector<ChunkGroupId> groups;
  // The receiver compares itself neither with the metadata disks of these nodes nor with
  // `unreachable_data_disks`.
  std::vector<NodeId> unreachable_nodes;
  DiskIndex disk;
  std::vector<StorageTarget> unreachable_data_disks;
};

// Returns those of `chunks` that are not in the receiver's index. See audit_handovers.
struct FindMissingChunksRequest {
  static constexpr MethodId kMethod{228};
  using Response = std::vector<ChunkReference>;

  std::vector<ChunkReference> chunks;
  DiskIndex disk;
};

// Returns those of `chunks` that the receiver stores, or would store again after a crash. Acts as a
// GarbageHintMessage for the former.
struct FindUndeletedChunksRequest {
  static constexpr MethodId kMethod{224};
  using Response = std::vector<ChunkReference>;

  std::vector<ChunkReference> chunks;
  DiskIndex disk;
};

}  // namespace reelfs::chunk
