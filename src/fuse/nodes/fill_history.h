// Records which requests the kernel's cache may have suppressed. A rename or a removal of a name
// with an entry timeout follows no lookup, so this class tells which node the kernel has found. It
// also maintains KernelDirectory::attribute_timeout_end.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>

#include "fuse/nodes/node_table.h"

namespace reelfs::fuse {

class FillHistory {
 public:
  struct Entry {
    KernelNodeId node;
    // Of the last fill.
    KernelTime start_time;
    // The start of the last fill that has returned `node`. No caller that had found another node
    // under the parent's lock can have held that lock throughout this fill.
    std::optional<KernelTime> confirmed_start_time;

    void transfer_state(auto& archive);
  };

  explicit FillHistory(NodeTable& nodes) : nodes_(nodes) {}

  // Precedes a reply with timeouts for the node `id`. Without `name`, it has no entry timeout.
  void begin_fill(KernelNodeId id, const KernelName* name, bool has_attribute_timeout);
  // Follows the kernel's processing of that reply. `has_returned` is false if the kernel has
  // rejected it, and the call waits for the parent's lock.
  void end_fill(bool has_returned);
  // Follows the notification that ends the attribute timeout of `id`.
  void record_invalidation(KernelNodeId id);
  // The timeout of the result may have ended.
  [[nodiscard]] const Entry* find_entry(const KernelName& name) const;

  void transfer_state(auto& archive);

 private:
  void set_attribute_timeout_end(KernelNodeId id, KernelTime time);
  void prune_entries();

  NodeTable& nodes_;
  absl::flat_hash_map<KernelName, Entry> entries_;
  // Of the running fill.
  std::optional<KernelName> running_name_;
  std::optional<KernelNodeId> running_directory_;
  size_t entry_count_after_pruning_ = 0;
};

}  // namespace reelfs::fuse
