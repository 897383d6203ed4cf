#include "fuse/node_eviction.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace reelfs::fuse {
namespace {

constexpr Duration kNodeCountPollInterval = 1s;

}  // namespace

Task<> evict_nodes_periodically(MountState& state, dev_t device) {
  // The lowest count since the last eviction. So many inodes may be in use.
  size_t retained_count = 0;
  while (true) {
    co_await sleep_for(kNodeCountPollInterval);
    const size_t node_count = state.nodes.get_node_count();
    retained_count = std::min(retained_count, node_count);
    if (node_count - retained_count < state.options.cached_inode_limit) continue;
    if (const Status status = co_await state.kernel.evict_unused_nodes(device); !status) {
      spdlog::warn("{} inodes stay cached until the machine is short of memory: {}", node_count,
                   describe_error(status.error()));
    }
    retained_count = state.nodes.get_node_count();
  }
}

}  // namespace reelfs::fuse
