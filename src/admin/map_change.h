#pragma once

#include "admin/cluster_connection.h"

namespace reelfs::admin {

// Covers an election of the controller.
inline constexpr Duration kMapChangeTimeout = 10s;

// Returns when `connection` and every node that answers have `version` of the map.
Task<Status> wait_for_map_distribution(ClusterConnection& connection, MapVersion version);

// Sends `request`, whose response is a MapVersion, to the controller, and waits for that version.
template <typename Request>
Task<Status> change_cluster_map(ClusterConnection& connection, Request request,
                                Duration timeout = kMapChangeTimeout) {
  CO_ASSIGN_OR_RETURN(const MapVersion version, co_await connection.get_router().call_leader(
                                                    kControllerShard, std::move(request), timeout));
  co_return co_await wait_for_map_distribution(connection, version);
}

}  // namespace reelfs::admin
