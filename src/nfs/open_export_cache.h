#pragma once

#include <absl/container/flat_hash_map.h>

#include <mutex>
#include <optional>
#include <tuple>

#include "protocol/nfs_types.h"

namespace reelfs::nfs {

// One of OpenState::authorizing_roots for each recently used state. An open keeps its roots until
// it ends, so an entry needs no invalidation. The lanes of a node share the cache.
class OpenExportCache {
 public:
  void store_root(SessionId client, const NfsStateId& state, InodeId export_root) {
    const std::scoped_lock lock(mutex_);
    if (roots_.size() >= kMaximumStateCount) roots_.clear();
    roots_[{client, state.inode, state.number}] = export_root;
  }
  [[nodiscard]] std::optional<InodeId> find_root(SessionId client, const NfsStateId& state) const {
    const std::scoped_lock lock(mutex_);
    const auto root = roots_.find({client, state.inode, state.number});
    return root == roots_.end() ? std::nullopt : std::optional(root->second);
  }

 private:
  static constexpr size_t kMaximumStateCount = 1 << 16;

  mutable std::mutex mutex_;
  absl::flat_hash_map<std::tuple<SessionId, InodeId, uint32_t>, InodeId> roots_;
};

}  // namespace reelfs::nfs
