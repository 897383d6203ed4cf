#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <functional>

#include "base/ids.h"
#include "base/result.h"
#include "base/time.h"
#include "runtime/task.h"
#include "storage/view.h"

namespace reelfs::metadata {
class LeaderContext;
}

namespace reelfs::metadata::session {

// Carries the idle times of a home shard's sessions from one leader to the next. Only sessions that
// have missed several keep-alives have a row, so a shard whose clients are all live logs nothing.
// Times are on the expiry clock: the sum of the tick intervals that the shard's leaders have
// counted.
class IdleSessionLog {
 public:
  using ContactTimes = absl::btree_map<SessionId, Duration>;

  explicit IdleSessionLog(LeaderContext& leader) : leader_(leader) {}

  // Returns the last contacts that the previous leader logged, relative to this term's start.
  Task<Result<ContactTimes>> load_contact_times();
  // Replaces the rows by the result of `list_idle_sessions`, which is called inside the step.
  // `now` and the contact times are relative to this term's start.
  Task<Status> store_contact_times(Duration now, std::function<ContactTimes()> list_idle_sessions);
  // Part of every step that acknowledges a contact. Reads no row.
  void erase_contact_time(storage::View& view, SessionId session) const;

 private:
  LeaderContext& leader_;
  Duration term_start_{};
  // From the proposal of a session's row until a later store_contact_times has erased it.
  absl::btree_set<SessionId> logged_sessions_;
};

}  // namespace reelfs::metadata::session
