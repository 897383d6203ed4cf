// The part of Leader that saves packets in groups of more than three voters. The followers that
// completed the latest commit get each entry at once, and the others get a batch per tick.
#include <algorithm>

#include "raft/core/leader.h"
#include "runtime/test_hooks.h"

namespace reelfs::raft {

// Small batches would save few packets, and each commit would depend on two particular followers.
bool Leader::should_batch_entries() const {
  constexpr uint64_t kMinimumEntriesPerTick = 4;
  return log_.get_configuration().voters.size() > kMaximumUnbatchedVoterCount &&
         last_index_at_tick_.value - last_index_at_previous_tick_.value >= kMinimumEntriesPerTick;
}

void Leader::choose_batched_followers() {
  if (!should_batch_entries() || should_force_path("raft.send_to_all_voters")) {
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
