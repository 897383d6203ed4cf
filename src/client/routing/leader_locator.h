// Predicts the shard and the node that serve a request. See journal/performance/direct-routing.md.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>
#include <vector>

#include "client/routing/node_selector.h"
#include "protocol/namespace_operations.h"
#include "protocol/session_operations.h"

namespace reelfs::client {

// Its answers are hints: a gateway forwards a request that its lane does not serve. Performs no
// I/O.
class LeaderLocator {
 public:
  struct EntryLocation {
    ShardId shard;
    // The caller should fetch the directory's layout and pass it to store_layout.
    bool is_layout_due = false;
  };

  void set_directory(const NodeDirectory& directory, const NodeSelector& selector);
  // Returns an index of the selector.
  [[nodiscard]] std::optional<size_t> find_leader(ShardId shard) const;
  [[nodiscard]] size_t get_shard_count() const { return leader_indexes_.size(); }
  EntryLocation locate_entry(const EntryName& entry, bool is_mutation, TimePoint now);
  // Called when a prediction for `directory` has proved wrong. Returns true if the caller should
  // fetch its layout.
  bool record_misprediction(InodeId directory, TimePoint now);
  void store_layout(InodeId directory, DirectoryLayout layout);
  // Returns how many mutations of `directory` may start during one fetch of its layout.
  [[nodiscard]] size_t get_mutation_limit(InodeId directory) const;
  void double_mutation_limit(InodeId directory);

 private:
  // A layout is fetched after this many requests to its directory. The interval doubles until the
  // layout changes, so a directory that is used little or never splits causes few fetches.
  static constexpr uint32_t kMinimumFetchInterval = 32;
  static constexpr uint32_t kMaximumFetchInterval = 256;
  // An unsplit directory that this client changes this often may split at any time, and every
  // request sent to its home shard afterwards delays the others. Its interval stays at the minimum.
  static constexpr Duration kBusyMutationInterval = 2ms;
  // The requests in flight are mispredicted too, and need no fetch of their own.
  static constexpr Duration kCorrectionInterval = 250ms;
  static constexpr size_t kDirectoryCapacity = 8192;

  struct TrackedDirectory {
    DirectoryLayout layout;
    uint32_t request_count = 0;
    uint32_t fetch_interval = kMinimumFetchInterval;
    uint32_t mutation_count = 0;
    size_t mutation_limit = kMinimumFetchInterval;
    TimePoint first_request_time;
    TimePoint next_correction_time;
  };

  HashKey name_hash_key_{};
  NameHashVersion name_hash_version_ = NameHashVersion::kCaseSensitive;
  // Indexed by ShardId.
  std::vector<std::optional<size_t>> leader_indexes_;
  absl::flat_hash_map<InodeId, TrackedDirectory> directories_;
};

}  // namespace reelfs::client
