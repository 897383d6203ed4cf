// The requests of `fsck --repair`. Each is one transaction that verifies its own precondition, so
// it is safe to repeat and to run beside clients.
#pragma once

#include <optional>
#include <vector>

#include "chunk/chunk_reference.h"
#include "metadata/messages.h"

namespace reelfs::metadata::repair {

// An entry as a scan has found it, which may be where no lookup reads.
struct StoredEntry {
  ShardId shard;
  HashedName name;
  EntryTarget target;

  friend bool operator==(const StoredEntry&, const StoredEntry&) = default;
};

struct LinkChanges {
  std::vector<EntryName> added_entries;
  // Omits misplaced entries, which no client could see.
  std::vector<EntryName> removed_entries;
  uint32_t link_count = 0;
  // Set if an entry was added to lost+found: InodeRow::parent before the repair.
  std::optional<InodeId> original_directory;
};

// To the home shard of `inode`. Makes its entries reachable, and its link count equal to their
// number. Entries are dropped only if the inode keeps another one or no longer exists.
// Fails with kStaleInode if the inode's row has changed, as it does with any change of its entries.
struct RepairLinksRequest {
  static constexpr MethodId kMethod{490};
  using Response = LinkChanges;

  InodeId inode;
  // Of the row, from before the scan for `entries`. Absent if there was no row.
  std::optional<uint64_t> row_hash;
  // Every entry of the file system that names the inode.
  std::vector<StoredEntry> entries;
  // The inode is a directory that is its own ancestor, and moves to lost+found.
  bool is_in_loop = false;
};

// Makes the shard's partition of `directory` agree with the directory's layout and permissions and
// with its entries, which can create or remove it. Returns false if there is none, and should be
// none.
struct RepairPartitionRequest {
  static constexpr MethodId kMethod{491};
  using Response = bool;

  InodeId directory;
  // From MovedEntriesRow. Those in a range that the partition gains are stored, unless their hash
  // has a misplaced entry. From feature version 5.
  std::vector<HashedBucket> moved_buckets;
  // Only stores moved_buckets, as misplaced entries, for a later request. From feature version 5.
  bool is_preparation = false;
};

// To the home shard of `inode`. Counts its blocks again, and erases those that a truncation or a
// deletion has left behind. Returns false if nothing had to change.
struct RepairBlocksRequest {
  static constexpr MethodId kMethod{492};
  using Response = bool;

  InodeId inode;
};

// Releases the locks and request records of `session` again. Returns false if it has not expired.
struct PurgeSessionRequest {
  static constexpr MethodId kMethod{493};
  using Response = bool;

  SessionId session;
};

// To the home shard of the chunk's inode. Copies what one block of the live file uses of `chunk` to
// new chunks. Returns false if it uses nothing. From feature version 4.
struct ReplaceChunkRequest {
  static constexpr MethodId kMethod{682};
  using Response = bool;

  chunk::ChunkReference chunk;
  uint64_t block_index = 0;
};

// Erases the row of `inode` in Table::kMixedFile. From feature version 4.
struct AcknowledgeMixedFileRequest {
  static constexpr MethodId kMethod{683};
  using Response = rpc::Empty;

  InodeId inode;
};

}  // namespace reelfs::metadata::repair
