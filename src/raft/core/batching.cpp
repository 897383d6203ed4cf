// The part of Leader that saves packets in groups of more than three voters. The followers that
// completed the latest commit get each entry at once, and the others get a batch per tick.
#include <algorithm>

#include "raft/core/leader.h"
#include "runtime/test_hooks.h"

namespace reelfs::raft {

void Leader::choose_batched_followers() {
  if (log_.get_configuration().voters.size() <= kMaximumUnbatchedVoterCount ||
      should_force_path("raft.send_to_all_voters")) {
    suspend_batching();
    return;
  }
  for (Progress& follower : followers_) {
    follower.is_batched =
        follower.is_voter && follower.is_verified && follower.match_index < log_.get_commit_index();
  }
}

void Leader::suspend_batching() {
  for (Progress& follower : followers_) follower.is_batched = false;
  release_batch();
}

void Leader::release_batch() {
  released_index_ = log_.get_last_index();
  unreleased_byte_count_ = 0;
}

bool Leader::is_withholding_uncommitted_entries() const {
  return log_.get_last_index() > std::max(released_index_, log_.get_commit_index()) &&
         std::ranges::any_of(followers_, &Progress::is_batched);
}

// A learner cannot campaign, so it must never have a better log than every voter: it would then
// block a joint election in which an uncommitted promotion names it.
LogIndex Leader::get_last_sendable_index(const Progress& follower) const {
  if (!follower.is_voter) return log_.get_commit_index();
  return follower.is_batched && !transfer_ ? released_index_ : log_.get_last_index();
}

}  // namespace reelfs::raft
