#include "admin/inspection.h"

#include "admin/path_resolver.h"
#include "admin/row_scan.h"
#include "metadata/lock/lock_list.h"
#include "runtime/concurrency_limit.h"

namespace reelfs::admin {
namespace {

constexpr Duration kNodeActivityTimeout = 1s;

Task<Result<std::vector<SessionSummary>>> list_session_page(ClusterConnection& connection,
                                                            ShardId shard, SessionId after) {
  return connection.get_router().call_leader(shard, metadata::session::ListSessionsRequest{after});
}

Task<Result<std::vector<LockSummary>>> list_shard_locks(ClusterConnection& connection,
                                                        ShardId shard) {
  std::vector<LockSummary> locks;
  Status decoding_status;
  const auto add_locks = [&](const storage::Row& row) {
    const auto list = decode_value<metadata::file::LockList>(row.value);
    if (!list) {
      decoding_status = make_error(list.error());
      return false;
    }
    const InodeId inode(metadata::Key::parse_integer(row.key, 0));
    for (const FileLock& lock : *list) locks.push_back({.inode = inode, .lock = lock});
    return true;
  };
  CO_RETURN_IF_ERROR(co_await visit_rows(
      connection, shard, metadata::Key(metadata::Table::kFileLocks), kNodeCallTimeout, add_locks));
  CO_RETURN_IF_ERROR(decoding_status);
  co_return locks;
}

Task<> add_node_activity(ClusterConnection& connection, NodeId node, ClusterActivity& activity) {
  auto answer = co_await connection.get_channel(node).call(server::GetNodeActivityRequest(),
                                                           kNodeActivityTimeout);
  if (answer) {
    activity.nodes[node] = std::move(*answer);
  } else {
    ++activity.silent_node_count;
  }
}

Task<NamedRate> name_directory_rate(PathResolver& paths, InodeId directory, double rate) {
  std::string path =
      co_await paths.find_path(directory, get_loop().get_time() + kNodeActivityTimeout);
  co_return {std::move(path), rate};
}

}  // namespace

Task<Result<std::vector<SessionSummary>>> list_sessions(ClusterConnection& connection) {
  std::vector<SessionSummary> sessions;
  for (ShardId shard; shard.value < connection.get_map().session_shard_count;) {
    const SessionId after = sessions.empty() ? SessionId() : sessions.back().session;
    CO_ASSIGN_OR_RETURN(auto page, co_await list_session_page(connection, shard, after));
    if (page.empty()) shard = shard.get_next();
    std::ranges::move(page, std::back_inserter(sessions));
  }
  co_return sessions;
}

Task<Result<SessionSummary>> evict_session(ClusterConnection& connection, SessionId session) {
  const ShardId shard = get_home_shard(session);
  std::vector<SessionSummary> page;
  if (shard.value < connection.get_map().session_shard_count) {
    CO_ASSIGN_OR_RETURN(
        page, co_await list_session_page(connection, shard, SessionId(session.value - 1)));
  }
  if (page.empty() || page.front().session != session) {
    co_return make_error(ErrorCode::kNotFound, "session {} does not exist or has ended", session);
  }
  CO_RETURN_IF_ERROR(
      co_await connection.get_router().call_leader(shard, CloseSessionRequest{session}));
  co_return page.front();
}

Task<Result<std::vector<LockSummary>>> list_locks(ClusterConnection& connection) {
  std::vector<Task<Result<std::vector<LockSummary>>>> scans;
  for (const ShardInfo& shard : connection.get_map().shards) {
    if (!shard.is_abandoned) scans.push_back(list_shard_locks(connection, shard.id));
  }
  std::vector<LockSummary> locks;
  for (Result<std::vector<LockSummary>>& scan :
       co_await wait_for_all_with_limit(std::move(scans), kNodeCallConcurrency)) {
    CO_ASSIGN_OR_RETURN(std::vector<LockSummary> shard_locks, std::move(scan));
    std::ranges::move(shard_locks, std::back_inserter(locks));
  }
  CO_ASSIGN_OR_RETURN(const auto sessions, co_await list_sessions(connection));
  PathResolver paths(connection);
  for (LockSummary& summary : locks) {
    summary.path = co_await paths.find_path(summary.inode);
    const auto holder =
        std::ranges::equal_range(sessions, summary.lock.session, {}, &SessionSummary::session);
    if (!holder.empty()) summary.client_name = holder.front().client_name;
  }
  co_return locks;
}

Task<ClusterActivity> collect_activity(ClusterConnection& connection, PathResolver& paths,
                                       size_t row_limit) {
  ClusterActivity activity{.time = get_loop().get_time()};
  std::vector<Task<>> calls;
  for (const NodeInfo& node : connection.get_map().nodes) {
    if (node.state == NodeState::kRemoved) continue;
    calls.push_back(add_node_activity(connection, node.id, activity));
  }
  co_await wait_for_all_with_limit(std::move(calls), kNodeCallConcurrency);
  gateway::Activity total;
  for (const auto& [id, node] : activity.nodes) total.merge_activity(node.requests);
  // In parallel, so that the timeouts of unavailable shards do not add up.
  std::vector<Task<NamedRate>> searches;
  for (const auto& [directory, rate] : gateway::rank_rates(total.directory_rates, row_limit)) {
    searches.push_back(name_directory_rate(paths, directory, rate));
  }
  activity.directories =
      co_await wait_for_all_with_limit(std::move(searches), kNodeCallConcurrency);
  for (const auto& [client, rate] : gateway::rank_rates(total.client_rates, row_limit)) {
    activity.clients.push_back({client, rate});
  }
  co_return activity;
}

}  // namespace reelfs::admin
