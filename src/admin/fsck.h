// The online check and repair of a file system.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "admin/cluster_connection.h"

namespace reelfs::admin {

enum class DamageKind : uint8_t {
  kMalformedRow,
  kDirectoryLoop,
  kOrphanInode,
  kDanglingEntry,
  kWrongEntryType,
  kWrongLinkCount,
  kWrongParent,
  kWrongLinkDirectory,
  kWrongPartitionRanges,
  kWrongPartitionCounters,
  kWrongPartitionPermissions,
  kMisplacedEntry,
  kWrongBlocks,
  kWrongUsage,
  kUnpurgedSession,
  kUnresolvedIntent,
  kDivergentReplica,
  // Too few copies or fragments exist for a read, even on the disks that did not answer.
  kUnreadableChunk,
  kDegradedChunk,
  // The blocks in use are readable, but a lost one prevents every rebuild of the chunk.
  kPartlyCorruptChunk,
  // A forced recovery has taken some of the file's bytes from a later version.
  kMixedContent,
  kUnfinishedRecovery,
  kIncompleteSnapshot,
  // Not damage by itself: a shard or a node did not answer, so the check is incomplete.
  kUnchecked,
};

struct Finding {
  DamageKind kind = DamageKind::kUnchecked;
  std::string description;
  // Set if `description` should end with a path of this file.
  InodeId file;
};

struct FsckOptions {
  // A suspect is reported if it is still inconsistent, and unchanged, after this time.
  Duration recheck_delay = 2s;
  // How long an intent may exist, or a chunk copy be missing, before that counts as damage.
  Duration settle_timeout = 20s;
  // The number of shards that are scanned at a time. By default it depends on the number of nodes.
  std::optional<size_t> parallel_shard_count;
  // For each kind, except kUnreadableChunk and kMixedContent, which have no limit.
  size_t maximum_finding_count = 1000;
  // Bounds the memory for inconsistent entries and inodes. A repair continues with further scans.
  size_t maximum_suspect_count = 2'000'000;
  // The entries that a scan rechecks if their inodes are newer than all that it has read. Under
  // load most of them are correct.
  size_t maximum_new_target_count = 10'000;
  // The chunks of a disk whose last complete scrub began within this time are only looked up in its
  // index, unless they are in a segment where damage was found.
  std::chrono::days maximum_scrub_age{};
  // Receives one line of text at a time, about once per second.
  std::function<void(const std::string&)> report_progress;
  // If false, nothing is changed.
  bool repairs_damage = false;
  // Receives each element of FsckReport::repairs as soon as it is committed.
  std::function<void(const std::string&)> report_repair;
  // If false, no file data is read, and replicas that do not answer are ignored.
  bool checks_redundancy = true;
};

struct FsckReport {
  [[nodiscard]] bool is_clean() const { return findings.empty(); }

  // What remains after the repairs.
  std::vector<Finding> findings;
  // Findings beyond FsckOptions::maximum_finding_count.
  uint64_t omitted_finding_count = 0;
  uint64_t inode_count = 0;
  uint64_t directory_count = 0;
  uint64_t entry_count = 0;
  uint64_t chunk_count = 0;
  uint64_t replica_count = 0;
  // That of the options.
  std::chrono::days maximum_scrub_age{};
  std::vector<std::string> repairs;
  // Empty unless some of the findings can be repaired.
  std::string remedy;
  // The unreadable chunks and mixed contents of files in the trash, which are not `findings`.
  uint64_t trash_finding_count = 0;
};

// Checks the tree, that the replicas of each shard agree, and that every copy of every extent is
// readable. Clients may be active meanwhile.
Task<FsckReport> run_fsck(ClusterConnection& connection, FsckOptions options = {});

[[nodiscard]] std::string_view get_damage_name(DamageKind kind);
// Each line of the results ends with a newline.
[[nodiscard]] std::string format_findings(const FsckReport& report);
[[nodiscard]] std::string format_fsck_text(const FsckReport& report);
[[nodiscard]] std::string format_fsck_json(const FsckReport& report);

}  // namespace reelfs::admin
