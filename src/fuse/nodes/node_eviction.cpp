#include "fuse/nodes/node_eviction.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

namespace reelfs::fuse {
namespace {

constexpr Duration kNodeCountPollInterval = 1s;
// A small batch leaves little time for a node to come into use.
constexpr size_t kEvictionBatchSize = 64;

bool is_node_unused(MountState& state, const KernelNode& node) {
  if (node.directory) return !node.may_be_directory_in_use();
  if (node.may_have_hidden_reference) return false;
  const auto session = state.sessions.find_current_session();
  return session && !session->is_inode_open(node.inode);
}

Task<> invalidate_unused_names(MountState& state) {
  const std::vector<KernelNodeId> ids = state.nodes.list_nodes();
  // An invalidation detaches the mounts below its name, and ".." needs no lookup.
  absl::flat_hash_set<KernelNodeId> kept_ids = {kRootNode};
  for (const KernelNodeId id : ids) {
    if (is_node_unused(state, state.nodes.get_node(id))) continue;
    const std::vector<KernelNodeId> ancestors = state.nodes.list_possible_ancestors(id);
    kept_ids.insert(ancestors.begin(), ancestors.end());
  }
  for (auto id = ids.begin(); id != ids.end();) {
    std::vector<KernelName> names;
    for (; id != ids.end() && names.size() < kEvictionBatchSize; ++id) {
      const KernelNode* node = state.nodes.find_node(*id);
      if (node == nullptr || kept_ids.contains(*id) || !is_node_unused(state, *node)) continue;
      const KernelName& name = node->directory ? node->directory->location : node->last_file_name;
      if (state.nodes.find_directory(name).value_or(*id) == *id) names.push_back(name);
    }
    co_await state.kernel.invalidate_names(std::move(names)).get_value();
  }
}
}  // namespace

Task<> evict_nodes_periodically(MountState& state, dev_t device) {
  // The lowest count since the last eviction. So many inodes may be in use.
  size_t retained_count = 0;
  while (true) {
    co_await sleep_for(kNodeCountPollInterval);
    const size_t node_count = state.nodes.get_node_count();
    retained_count = std::min(retained_count, node_count);
    if (node_count - retained_count < state.options.cached_inode_limit) continue;
    if (!co_await state.kernel.evict_unused_nodes(device)) co_await invalidate_unused_names(state);
    retained_count = state.nodes.get_node_count();
  }
}

}  // namespace reelfs::fuse
