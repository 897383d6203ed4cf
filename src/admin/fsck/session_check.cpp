#include <set>

#include "admin/fsck/checks.h"
#include "metadata/session/interval_set.h"

namespace reelfs::admin::fsck {
namespace {

using metadata::Table;
using metadata::session::IntervalSet;

// A session enters both sets in one step, leaves the second after its purge, and writes no row in
// between. So with the reads in this order, a row that is found is no artifact of concurrency.
Task<Status> check_shard_sessions(Context& context, ShardId shard) {
  IntervalSet purged_sessions;
  CO_RETURN_IF_ERROR(co_await context.scan_table<IntervalSet>(
      shard, Table::kExpiredSessions, 1, [&](std::string_view /*key*/, const IntervalSet& expired) {
        purged_sessions = compute_union(purged_sessions, expired);
      }));
  CO_RETURN_IF_ERROR(co_await context.scan_table<IntervalSet>(
      shard, Table::kUnpurgedSessions, 0,
      [&](std::string_view /*key*/, const IntervalSet& unpurged) {
        purged_sessions = compute_difference(purged_sessions, unpurged);
      }));
  if (purged_sessions.empty()) co_return Status();

  std::set<SessionId> sessions_with_rows;
  const auto check_row = [&](std::string_view key, const auto& /*row*/) {
    const SessionId session(metadata::Key::parse_integer(key, 0));
    if (contains_value(purged_sessions, session.value)) sessions_with_rows.insert(session);
  };
  CO_RETURN_IF_ERROR(
      co_await context.scan_table<rpc::Empty>(shard, Table::kLockedInode, 2, check_row));
  CO_RETURN_IF_ERROR(co_await context.scan_table<metadata::RequestRecord>(
      shard, Table::kRequestRecord, 2, check_row));
  for (const SessionId session : sessions_with_rows) {
    context.add_finding(
        DamageKind::kUnpurgedSession,
        fmt::format("session {} has ended, but has locks or request records on shard {}", session,
                    shard));
    context.get_repair_plan().sessions.emplace(shard, PurgeSessionRequest{session});
  }
  co_return Status();
}

}  // namespace

Task<Status> check_sessions(Context& context) {
  context.begin_phase("checking ended sessions");
  return context.visit_shards(context.get_connection().get_map().shards.size(),
                              [&](ShardId shard) { return check_shard_sessions(context, shard); });
}

}  // namespace reelfs::admin::fsck
