#include <gmock/gmock.h>

#include "admin/maintenance.h"

namespace reelfs::admin {
namespace {

using testing::ElementsAre;

ClusterMap make_map_with_addresses(const std::vector<std::string>& addresses) {
  ClusterMap map;
  for (const std::string& address : addresses)
    map.nodes.push_back({.id = NodeId(map.nodes.size()), .address = address});
  return map;
}

TEST(ColocatedNodesTest, AddsTheNodesOfTheSameHostThatAreNotRemoved) {
  ClusterMap map = make_map_with_addresses(
      {"[fd00::1]:7000", "[fd00::2]:7000", "[fd00::1]:7003", "[fd00::1]:7006", "[fd00::2]:7003"});
  map.nodes[3].state = NodeState::kRemoved;
  EXPECT_THAT(add_colocated_nodes(map, {NodeId(2)}), ElementsAre(NodeId(0), NodeId(2)));
  EXPECT_THAT(add_colocated_nodes(map, {NodeId(3)}), ElementsAre(NodeId(3)));
  EXPECT_THAT(add_colocated_nodes(map, {NodeId(9)}), ElementsAre(NodeId(9)));
}

TEST(ColocatedNodesTest, AddsNoNodeInAClusterOnOneHost) {
  const ClusterMap map = make_map_with_addresses({"host:7000", "host:7003", "host:7006"});
  EXPECT_THAT(add_colocated_nodes(map, {NodeId(1)}), ElementsAre(NodeId(1)));
}

}  // namespace
}  // namespace reelfs::admin
