#include "server/node_options.h"

#include "controller/placement/initial_map.h"

namespace reelfs::server {

Status check_node_options(const NodeOptions& options) {
  RETURN_IF_ERROR(controller::check_node_address(options.address));
  if (options.cluster_id == ClusterId())
    return make_error(ErrorCode::kInvalidArgument, "cluster_id is not set");
  if (!options.open_store) return make_error(ErrorCode::kInvalidArgument, "open_store is not set");
  for (const auto& [name, value] :
       {std::pair("tick_interval", options.tick_interval),
        std::pair("silence_timeout", options.silence_timeout),
        std::pair("leadership_return_delay", options.leadership_return_delay),
        std::pair("report_interval", options.controller.report_interval),
        std::pair("dead_node_timeout", options.controller.dead_node_timeout)}) {
    if (value < 1ms)
      return make_error(ErrorCode::kInvalidArgument, "{} must be at least 1 ms", name);
  }
  return {};
}

Status check_membership(const ClusterMap& map, const NodeOptions& options) {
  if (map.feature_version > kNewestFeatureVersion) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the cluster has feature version {}, but this release supports up to {}; "
                      "install a newer release",
                      map.feature_version, kNewestFeatureVersion);
  }
  if (map.cluster_id != options.cluster_id) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the map is that of cluster {}, not of cluster {}", map.cluster_id,
                      options.cluster_id);
  }
  const NodeInfo* node = map.find_node(options.node);
  if (node == nullptr) {
    return make_error(ErrorCode::kNotFound,
                      "the cluster has no node {}; add it with 'reelfs node add'", options.node);
  }
  if (node->state == NodeState::kRemoved && node->merge_target) {
    return make_error(ErrorCode::kInvalidArgument, "node {} has been merged into node {}",
                      options.node, *node->merge_target);
  }
  if (node->state == NodeState::kRemoved) {
    return make_error(ErrorCode::kInvalidArgument, "node {} has been removed from the cluster",
                      options.node);
  }
  if (node->address != options.address) {
    return make_error(ErrorCode::kInvalidArgument,
                      "node {} has the address {} in the cluster map, not {}", options.node,
                      node->address, options.address);
  }
  return {};
}

}  // namespace reelfs::server
