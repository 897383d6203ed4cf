#include "metadata/session/session_fence.h"

#include "metadata/leader_context.h"
#include "raft/types.h"
#include "runtime/backoff.h"
#include "runtime/test_hooks.h"

namespace reelfs::metadata::session {
namespace {

// Intervals within this many ids are purged by one scan, which skips the live sessions between.
constexpr uint64_t kPurgeIdSpan = 256;
constexpr size_t kPurgedIntervalsPerCommit = 128;
constexpr size_t kPurgedRecordsPerStep = 512;
// Each of these reads another row.
constexpr size_t kPurgedLocksPerStep = 16;
// Bounds the scans of a fence's step.
constexpr size_t kMaximumProbedIntervalCount = 64;
constexpr std::array kPurgedTables{Table::kLockedInode, Table::kRequestRecord};
constexpr Duration kFirstFetchRetryDelay = 20ms;

IntervalSet load_unpurged_sessions(storage::View& view) {
  return view.get_row<IntervalSet>(Key(Table::kUnpurgedSessions)).value_or(IntervalSet());
}

// Most sessions have no row on most shards, where the purge would cost a second log entry.
bool may_need_purge(storage::View& view, const IntervalSet& sessions) {
  if (sessions.size() > kMaximumProbedIntervalCount) return true;
  return std::ranges::any_of(sessions, [&](const Interval interval) {
    return std::ranges::any_of(kPurgedTables, [&](const Table table) {
      return !view.scan_rows(Key(table, interval.first), Key(table, interval.last).get_prefix_end(),
                             1)
                  .empty();
    });
  });
}

}  // namespace

Task<Result<rpc::Empty>> SessionFence::fence_sessions(std::vector<FenceSessionsRequest> fences) {
  const auto add_sessions = [&](storage::View& view) -> Result<rpc::Empty> {
    IntervalSet added;
    for (const auto& [home_shard, sessions] : fences)
      added = compute_union(
          added, leader_.get_expired_sessions().add_sessions(view, home_shard, sessions));
    if (may_need_purge(view, added))
      schedule_purge(view, compute_union(load_unpurged_sessions(view), added));
    return rpc::Empty();
  };
  co_return co_await leader_.get_leadership().execute_step(add_sessions);
}

Task<Status> SessionFence::resume_recovery() {
  if (raft::get_recovery_epoch(leader_.get_leadership().get_term()) == 0) co_return Status();
  CO_ASSIGN_OR_RETURN(const auto rows, co_await leader_.scan_table(Table::kUnfencedHomeShard));
  for (const storage::Row& row : rows) {
    const ShardId home_shard(Key::parse_integer(row.key, 0));
    leader_.get_expired_sessions().get_unfenced_home_shards().insert(home_shard);
    leader_.spawn_task(fence_home_shard(home_shard, {storage::decode_row<uint64_t>(row.value)}));
  }
  co_return Status();
}

Task<Status> SessionFence::fence_home_shard(ShardId home_shard, EndSessionsRequest request) {
  Backoff backoff(kFirstFetchRetryDelay, leader_.get_options().sessions.tick_interval);
  Result<IntervalSet> sessions;
  while (!(sessions = co_await leader_.get_router().call_leader(home_shard, request)))
    co_await sleep_for(backoff.take_delay());
  std::vector<FenceSessionsRequest> fences{{home_shard, std::move(*sessions)}};
  CO_RETURN_IF_ERROR(co_await fence_sessions(std::move(fences)));
  leader_.get_expired_sessions().get_unfenced_home_shards().erase(home_shard);
  co_return co_await leader_.get_leadership().execute_step([&](storage::View& view) {
    view.erase_row(Key(Table::kUnfencedHomeShard, home_shard.value));
    return Status();
  });
}

Task<Result<bool>> SessionFence::repeat_purge(SessionId session) {
  return leader_.get_leadership().execute_step(
      [this, session](storage::View& view) -> Result<bool> {
        if (!leader_.get_expired_sessions().contains_session(view, session)) return false;
        schedule_purge(
            view, compute_union(load_unpurged_sessions(view), {{session.value, session.value}}));
        return true;
      });
}

void SessionFence::schedule_purge(storage::View& view, const IntervalSet& sessions) {
  view.end_reads();
  view.put_row(Key(Table::kUnpurgedSessions), sessions);
  has_unpurged_sessions_ = true;
  purge_waiter_.notify_all();
}

Task<Status> SessionFence::run_purges() {
  const auto select_sessions = [this](storage::View& view) -> Result<IntervalSet> {
    IntervalSet sessions = load_unpurged_sessions(view);
    for (const auto& [home_shard, unconfirmed] : unconfirmed_sessions_)
      sessions = compute_difference(sessions, unconfirmed);
    sessions.resize(std::min(sessions.size(), kPurgedIntervalsPerCommit));
    return sessions;
  };
  has_unpurged_sessions_ = true;
  while (true) {
    while (!has_unpurged_sessions_) co_await purge_waiter_.wait();
    has_unpurged_sessions_ = false;
    CO_ASSIGN_OR_RETURN(IntervalSet sessions,
                        co_await leader_.get_leadership().evaluate_step(select_sessions));
    if (sessions.empty()) continue;
    has_unpurged_sessions_ = true;
    CO_RETURN_IF_ERROR(co_await purge_sessions(std::move(sessions)));
  }
}

Task<Status> SessionFence::purge_sessions(IntervalSet sessions) {
  IntervalSet lock_holders;
  for (const Table table : kPurgedTables) {
    for (auto begin = sessions.begin(); begin != sessions.end();) {
      const auto end =
          std::ranges::lower_bound(sessions, begin->first + kPurgeIdSpan, {}, &Interval::first);
      CO_RETURN_IF_ERROR(co_await purge_table(table, IntervalSet(begin, end), lock_holders));
      begin = end;
    }
    reach_crash_point("session.locks_purged");
  }
  for (const Interval holders : lock_holders) request_confirmation(holders);
  sessions = compute_difference(sessions, lock_holders);
  confirmed_sessions_ = compute_difference(confirmed_sessions_, sessions);
  co_return co_await leader_.get_leadership().execute_step([&](storage::View& view) -> Status {
    view.put_row(Key(Table::kUnpurgedSessions),
                 compute_difference(load_unpurged_sessions(view), sessions));
    return {};
  });
}

Task<Status> SessionFence::purge_table(Table table, const IntervalSet& sessions,
                                       IntervalSet& lock_holders) {
  const bool has_locks = table == Table::kLockedInode;
  const size_t row_limit = has_locks ? kPurgedLocksPerStep : kPurgedRecordsPerStep;
  std::string begin(std::string_view(Key(table, sessions.front().first)));
  const Key end = Key(table, sessions.back().last).get_prefix_end();
  const auto purge_page = [&](storage::View& view) -> Result<std::vector<storage::Row>> {
    std::vector<storage::Row> rows = view.scan_rows(begin, end, row_limit);
    for (const storage::Row& row : rows) {
      const SessionId session(Key::parse_integer(row.key, 0));
      if (!contains_value(sessions, session.value)) continue;
      if (has_locks && !may_release_locks(session)) {
        lock_holders = compute_union(lock_holders, {{session.value, session.value}});
      } else if (has_locks) {
        const InodeId inode(Key::parse_integer(row.key, 1));
        for (const FileLock& lock :
             files_.get_lock_store().release_session_locks(view, session, inode))
          files_.get_lock_waiters().notify_release(inode, lock);
      } else {
        view.erase_row(row.key);
      }
    }
    return rows;
  };
  while (true) {
    CO_ASSIGN_OR_RETURN(const auto rows,
                        co_await leader_.get_leadership().execute_step(purge_page));
    if (rows.size() < row_limit) co_return Status();
    begin = storage::get_successor_key(rows.back().key);
  }
}

bool SessionFence::may_release_locks(SessionId session) const {
  return contains_value(confirmed_sessions_, session.value) ||
         leader_.get_router().get_map().feature_version < kFeatureVersion4 ||
         is_bug_planted("session.release_before_all_fences");
}

void SessionFence::request_confirmation(Interval sessions) {
  const ShardId home_shard = get_home_shard(SessionId(sessions.first));
  const auto [position, is_new] = unconfirmed_sessions_.try_emplace(home_shard);
  position->second = compute_union(position->second, {sessions});
  if (is_new) leader_.spawn_task(fetch_confirmations(home_shard));
}

Task<> SessionFence::fetch_confirmations(ShardId home_shard) {
  IntervalSet& unconfirmed = unconfirmed_sessions_.at(home_shard);
  Backoff backoff(kFirstFetchRetryDelay, leader_.get_options().sessions.tick_interval);
  while (!unconfirmed.empty()) {
    co_await sleep_for(backoff.take_delay());
    const Result<IntervalSet> confirmed =
        co_await leader_.get_router().call_leader(home_shard, ConfirmFencesRequest{unconfirmed});
    if (!confirmed || confirmed->empty()) continue;
    record_coverage("session.fences_confirmed");
    unconfirmed = compute_difference(unconfirmed, *confirmed);
    confirmed_sessions_ = compute_union(confirmed_sessions_, *confirmed);
    has_unpurged_sessions_ = true;
    purge_waiter_.notify_all();
  }
  unconfirmed_sessions_.erase(home_shard);
}

}  // namespace reelfs::metadata::session
