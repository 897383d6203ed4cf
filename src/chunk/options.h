// Sizes and periods of the chunk layer. The defaults are for production.
#pragma once

#include <cstddef>
#include <cstdint>

#include "base/time.h"

namespace reelfs::chunk {

// Replaces StoreOptions::compaction_live_percent on a disk that is low on space.
inline constexpr uint32_t kLowSpaceLivePercent = 90;

struct StoreOptions {
  uint64_t segment_bytes = uint64_t{256} << 20;
  // Each writer has one fdatasync per batch.
  size_t batch_bytes = size_t{4} << 20;
  size_t writer_count = 8;
  // The file data in the queue of the device, which delays the commits of the metadata log. The
  // second applies while the backlog of chunks never empties and the log has many entries besides
  // theirs. See journal/performance/file-data-speed.md.
  uint64_t normal_depth_bytes = uint64_t{6} << 20;
  uint64_t contended_depth_bytes = uint64_t{512} << 10;
  size_t reader_count = 8;
  // Writes beyond this backlog get kUnavailable.
  size_t queue_bytes = size_t{256} << 20;
  // Disk space that is left to the metadata log and the key-value store. At most an eighth of the
  // disk is reserved.
  uint64_t reserve_bytes = uint64_t{4} << 30;
  // The index is flushed after this many new chunks, which bounds the work of recovery.
  size_t checkpoint_chunk_count = 100'000;
  // A segment is compacted when at most this percentage of it is live.
  uint32_t compaction_live_percent = 50;
  // An empty segment is truncated in such steps before its removal. On a file system that discards
  // freed blocks, removing it whole delays the log's fdatasync by 10 to 30 ms.
  uint64_t removal_step_bytes = uint64_t{2} << 20;
  // Copies the batch headers of each full segment into a file, so that a lost index is rebuilt with
  // a few seeks per segment, and not with one per batch.
  bool stores_header_files = false;
};

struct ClientOptions {
  // No further chunk group is tried after this time.
  Duration write_timeout = 3s;
  // For a write, the time without progress. It grows for a disk whose calls time out.
  Duration call_timeout = 4s;
  // The shortest time between two write epochs: metadata::file::Options::epoch_grace_period.
  Duration epoch_duration = 8s;
  // The shortest wait for the other members after a majority has stored a chunk.
  Duration straggler_timeout = 200ms;
  // How long a node that was slow or full is avoided.
  Duration avoidance_period = 1s;
  // The wait for one copy or fragment before another is read as well.
  Duration hedge_delay = 100ms;
  // See ReadChunkRequest::is_repair.
  bool is_repair = false;
  // Further writes of the lane wait.
  size_t outstanding_write_bytes = size_t{16} << 20;
  // Smaller chunks go to flash, because a hard disk would spend most of their time seeking.
  size_t minimum_bulk_bytes = size_t{256} << 10;
  // A smaller write is stored as copies, and a smaller file is never encoded.
  size_t minimum_stripe_bytes = size_t{2} << 20;
};

struct MaintenanceOptions {
  // The resolution of the periods below.
  Duration poll_period = 1s;
  Duration call_timeout = 4s;
  // The number of chunks in one listing or query.
  size_t page_chunk_count = 1024;

  // Digests are also compared at startup, after a map change and after an incomplete write.
  Duration repair_period = 30s;
  // Doubles after each incomplete round, up to repair_period.
  Duration repair_retry_delay = 2s;
  uint64_t repair_bytes_per_second = uint64_t{256} << 20;

  // The pause between two passes.
  Duration scrub_period = std::chrono::hours(24);
  uint64_t scrub_bytes_per_second = uint64_t{32} << 20;

  // A chunk that is not committed within this time may be collected, and must then be rewritten.
  Duration abandoned_write_delay = 30s;
  // Further chunks that await a check are not kept in memory, and are found again later.
  size_t candidate_limit = size_t{1} << 20;
  Duration garbage_retry_delay = 10s;
  // For the single check of all chunks after an upgrade or a forced recovery.
  uint64_t recheck_chunks_per_second = 500;

  Duration compaction_period = 15s;
  uint64_t compaction_bytes_per_second = uint64_t{128} << 20;
};

struct ChunkOptions {
  StoreOptions store;
  // A hard disk is fastest with one sequential writer, and has no log to leave time or space to.
  StoreOptions data_disk_store = {.batch_bytes = size_t{16} << 20,
                                  .writer_count = 1,
                                  .normal_depth_bytes = uint64_t{64} << 20,
                                  .reader_count = 3,
                                  .queue_bytes = size_t{32} << 20,
                                  .removal_step_bytes = UINT64_MAX,
                                  .stores_header_files = true};
  ClientOptions client;
  MaintenanceOptions maintenance;
  // The initial capacity. A server then resizes the cache to the memory that is left.
  size_t cache_bytes = size_t{512} << 20;
};

}  // namespace reelfs::chunk
