// Which releases may run beside this one. See docs/formats.md.
#pragma once

#include "runtime/network.h"
#include "runtime/task.h"
#include "topology/cluster_map.h"

namespace reelfs::server {

// Fails if the peer of `connection` is a node that may be unable to read this node's formats. The
// error is transient, so the clients of that node fail over.
Status check_peer_version(const ClusterMap& map, const Connection& connection);

// Requires a `map` below kOldestPeerFeatureVersion. Fails if one of its nodes answers, and runs an
// older release.
Task<Status> check_older_nodes_are_stopped(Network& network, const ClusterMap& map,
                                           NodeId own_node);

}  // namespace reelfs::server
