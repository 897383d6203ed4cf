#include "fuse/nodes/fill_history.h"

#include <algorithm>

#include "protocol/lease_operations.h"

namespace reelfs::fuse {
namespace {

constexpr size_t kMinimumPrunedEntryCount = 1024;

}  // namespace

void FillHistory::begin_fill(KernelNodeId id, const KernelName* name, bool has_attribute_timeout) {
  if (has_attribute_timeout) {
    running_directory_ = id;
    set_attribute_timeout_end(id, KernelTime::max());
  }
  if (name == nullptr) return;
  prune_entries();
  Entry& entry = entries_[*name];
  if (entry.node != id) entry = {id};
  entry.start_time = read_kernel_time();
  running_name_ = *name;
  nodes_.get_node(id).has_had_entry_timeout = true;
}

void FillHistory::end_fill(bool has_returned) {
  if (const auto id = std::exchange(running_directory_, std::nullopt))
    set_attribute_timeout_end(*id, read_kernel_time() + kLeaseDuration);
  if (const auto name = std::exchange(running_name_, std::nullopt); name && has_returned) {
    Entry& entry = entries_.at(*name);
    entry.confirmed_start_time = entry.start_time;
  }
}

void FillHistory::record_invalidation(KernelNodeId id) {
  if (id != running_directory_) set_attribute_timeout_end(id, read_kernel_time());
}

void FillHistory::set_attribute_timeout_end(KernelNodeId id, KernelTime time) {
  if (nodes_.find_directory_state(id) != nullptr)
    nodes_.get_directory(id).attribute_timeout_end = time;
}

const FillHistory::Entry* FillHistory::find_entry(const KernelName& name) const {
  const auto position = entries_.find(name);
  return position == entries_.end() ? nullptr : &position->second;
}

// A rename or a removal keeps its node, and prevents a fill of that under another name.
void FillHistory::prune_entries() {
  if (entries_.size() < std::max(kMinimumPrunedEntryCount, 2 * entry_count_after_pruning_)) return;
  absl::flat_hash_map<KernelNodeId, KernelTime> last_fill_times;
  for (const auto& [name, entry] : entries_) {
    KernelTime& time = last_fill_times[entry.node];
    time = std::max(time, entry.confirmed_start_time.value_or(time));
  }
  absl::erase_if(entries_, [&](const auto& item) {
    const auto& [name, entry] = item;
    return nodes_.find_node(name.parent) == nullptr || nodes_.find_node(entry.node) == nullptr ||
           entry.start_time < last_fill_times.at(entry.node);
  });
  entry_count_after_pruning_ = entries_.size();
}

}  // namespace reelfs::fuse
