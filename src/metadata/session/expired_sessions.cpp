#include "metadata/session/expired_sessions.h"

#include "metadata/keys.h"
#include "runtime/test_hooks.h"

namespace reelfs::metadata::session {
namespace {

Key make_expired_key(ShardId home_shard) { return {Table::kExpiredSessions, home_shard.value}; }

IntervalSet load_expired_sessions(storage::View& view, ShardId home_shard) {
  return view.get_row<IntervalSet>(make_expired_key(home_shard)).value_or(IntervalSet());
}

}  // namespace

bool ExpiredSessions::contains_session(storage::View& view, SessionId session) {
  const ShardId home_shard = get_home_shard(session);
  auto position = expired_by_home_.find(home_shard);
  if (position == expired_by_home_.end()) {
    IntervalSet expired = load_expired_sessions(view, home_shard);
    position = expired_by_home_.emplace(home_shard, std::move(expired)).first;
  }
  if (!contains_value(position->second, session.value)) return false;
  if (is_bug_planted("session.skip_fencing")) return false;
  // The read makes the step's reply wait for the commit of the row.
  view.get_value(make_expired_key(home_shard));
  record_coverage("session.request_fenced");
  return true;
}

IntervalSet ExpiredSessions::add_sessions(storage::View& view, ShardId home_shard,
                                          const IntervalSet& sessions) {
  const IntervalSet known = load_expired_sessions(view, home_shard);
  IntervalSet added = compute_difference(sessions, known);
  if (added.empty()) return added;
  view.put_row(make_expired_key(home_shard), compute_union(known, added));
  expired_by_home_.erase(home_shard);
  return added;
}

}  // namespace reelfs::metadata::session
