#include "topology/relay_grid.h"

namespace reelfs {

std::vector<NodeId> list_grid_relays(const ClusterMap& map, NodeId sender, NodeId destination) {
  uint32_t width = 1;
  while (size_t{width} * width < map.nodes.size()) ++width;
  std::vector<NodeId> relays;
  for (uint32_t step = 0; step < width; ++step) {
    const uint32_t row = ((sender.value / width) + step) % width;
    const NodeInfo* relay = map.find_node(NodeId((row * width) + (destination.value % width)));
    if (relay == nullptr || relay->state == NodeState::kDead || relay->state == NodeState::kRemoved)
      continue;
    relays.push_back(relay->id == sender ? destination : relay->id);
  }
  return relays;
}

}  // namespace reelfs
