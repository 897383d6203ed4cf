#pragma once

#include "admin/cluster_connection.h"
#include "protocol/namespace_operations.h"

namespace reelfs::admin {

// Sends file system reads, which need no session, through a node that answers.
class GatewayCaller {
 public:
  explicit GatewayCaller(ClusterConnection& connection, NodeId first_node = {})
      : connection_(connection), last_answering_node_(first_node) {}

  template <typename Request>
  Task<Result<typename Request::Response>> call_gateway(Request request,
                                                        Duration timeout = kGatewayCallTimeout) {
    Result<typename Request::Response> response = make_error(ErrorCode::kUnavailable);
    const size_t node_count = connection_.get_map().nodes.size();
    const NodeId first_node = last_answering_node_;
    for (size_t offset = 0; offset < node_count; ++offset) {
      const NodeId node((first_node.value + offset) % node_count);
      response = co_await connection_.get_channel(node).call(request, timeout);
      if (!response && is_transient(response.error().code)) continue;
      last_answering_node_ = node;
      break;
    }
    co_return response;
  }

  // Follows `names` from the root. The message of an error starts with the name that caused it.
  Task<Result<InodeId>> resolve_directory(std::vector<std::string> names) {
    InodeId directory = kRootInode;
    for (const std::string& name : names) {
      Result<Attributes> found = co_await call_gateway(LookupRequest{.entry = {directory, name}});
      if (found && found->type != FileType::kDirectory)
        found = make_error(ErrorCode::kNotDirectory);
      if (!found)
        co_return make_error(found.error().code, "{:?}: {}", name, describe_error(found.error()));
      directory = found->inode;
    }
    co_return directory;
  }

 private:
  // A page of a snapshot's directory can require a scan of millions of later entries. A silent
  // node, or one without a quorum, fails the call much sooner.
  static constexpr Duration kGatewayCallTimeout = 10min;

  ClusterConnection& connection_;
  NodeId last_answering_node_;
};

}  // namespace reelfs::admin
