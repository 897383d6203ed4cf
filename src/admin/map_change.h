#pragma once

#include "admin/cluster_connection.h"
#include "controller/commands/command_log.h"

namespace reelfs::admin {

// Covers an election of the controller.
inline constexpr Duration kMapChangeTimeout = 10s;

// Returns when `connection` and every node that answers have `version` of the map.
Task<Status> wait_for_map_distribution(ClusterConnection& connection, MapVersion version);
// The same, and every later confirmation of a map obtains `version`; see server::MapConfirmer.
// Fails with kUnavailable if a majority of some shard lacks it. Returns true if every node has it.
Task<Result<bool>> wait_for_map_majorities(ClusterConnection& connection, MapVersion version);
// The same, and no other node serves a client by an older map afterwards.
Task<Status> wait_for_map_enforcement(ClusterConnection& connection, MapVersion version);

// Returns a version with every change of the map that was acknowledged before this call.
Task<Result<MapVersion>> read_confirmed_version(ClusterConnection& connection);
// Returns when `connection` has every change of the map that was acknowledged before this call.
// Fails without a majority of the controller.
Task<Status> confirm_map(ClusterConnection& connection);

// Sends `request` to the controller, which runs it at most once, and not after a later command.
template <typename Request>
Task<Result<typename Request::Response>> send_command(ClusterConnection& connection,
                                                      Request request,
                                                      Duration timeout = kMapChangeTimeout) {
  ShardRouter& router = connection.get_router();
  const TimePoint deadline = get_loop().get_time() + timeout;
  while (true) {
    if constexpr (requires { request.command; }) {
      CO_ASSIGN_OR_RETURN(request.command,
                          co_await router.call_leader(
                              kControllerShard, controller::IssueCommandIdRequest(), timeout));
    }
    auto response = co_await router.call_leader(kControllerShard, request, timeout);
    if (!has_error(response, ErrorCode::kSupersededRequest) || get_loop().get_time() >= deadline)
      co_return response;
  }
}

// Sends `request`, whose response is a MapVersion, to the controller, and waits for that version.
template <typename Request>
Task<Status> change_cluster_map(ClusterConnection& connection, Request request,
                                Duration timeout = kMapChangeTimeout) {
  CO_ASSIGN_OR_RETURN(const MapVersion version,
                      co_await send_command(connection, std::move(request), timeout));
  co_return co_await wait_for_map_distribution(connection, version);
}

// The same for a change that takes rights away. See wait_for_map_enforcement.
template <typename Request>
Task<Status> enforce_map_change(ClusterConnection& connection, Request request) {
  CO_ASSIGN_OR_RETURN(const MapVersion version,
                      co_await send_command(connection, std::move(request)));
  co_return co_await wait_for_map_enforcement(connection, version);
}

}  // namespace reelfs::admin
