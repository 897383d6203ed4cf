#pragma once

#include "admin/cluster_connection.h"

namespace reelfs::admin {

// Sends file system reads, which need no session, through a node that answers.
class GatewayCaller {
 public:
  explicit GatewayCaller(ClusterConnection& connection) : connection_(connection) {}

  template <typename Request>
  Task<Result<typename Request::Response>> call_gateway(Request request) {
    Result<typename Request::Response> response = make_error(ErrorCode::kUnavailable);
    const size_t node_count = connection_.get_map().nodes.size();
    const NodeId first_node = last_answering_node_;
    for (size_t offset = 0; offset < node_count; ++offset) {
      const NodeId node((first_node.value + offset) % node_count);
      response = co_await connection_.get_channel(node).call(request, kGatewayCallTimeout);
      if (!response && is_transient(response.error().code)) continue;
      last_answering_node_ = node;
      break;
    }
    co_return response;
  }

 private:
  // A page of a snapshot's directory can require a scan of millions of later entries. A silent
  // node, or one without a quorum, fails the call much sooner.
  static constexpr Duration kGatewayCallTimeout = 10min;

  ClusterConnection& connection_;
  NodeId last_answering_node_;
};

}  // namespace reelfs::admin
