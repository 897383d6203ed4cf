#include "client/session/cancelled_mutations.h"

#include <algorithm>
#include <limits>

#include "protocol/conditional_operations.h"
#include "protocol/lock_operations.h"

namespace reelfs::client {
namespace {

// No entry refers to the root, and no owner has this id, so neither fence changes anything.
constexpr InodeId kFenceDirectory = kRootInode;
constexpr LockOwnerId kFenceLockOwner{std::numeric_limits<uint64_t>::max()};

bool is_same_entry(const std::optional<EntryName>& left, const std::optional<EntryName>& right) {
  return left && right && left->directory == right->directory && left->name == right->name;
}

}  // namespace

bool MutationTargets::has_overlap(const MutationTargets& other) const {
  return (inode != InodeId() && inode == other.inode) || is_same_entry(entry, other.entry) ||
         is_same_entry(entry, other.source) || is_same_entry(source, other.entry) ||
         is_same_entry(source, other.source);
}

void CancelledMutations::start_fences() {
  for (auto position = mutations_.begin(); position != mutations_.end();) {
    // A fence erases its mutation.
    const auto mutation = position++;
    if (!std::exchange(mutation->is_fence_started, true)) scope_.spawn_task(send_fence(mutation));
  }
}

Task<> CancelledMutations::wait_for_fences(MutationTargets targets) {
  const auto has_overlap = [&](const CancelledMutation& mutation) {
    return mutation.targets.has_overlap(targets);
  };
  for (start_fences(); std::ranges::any_of(mutations_, has_overlap); start_fences()) {
    co_await waiters_.wait();
  }
}

// A reply that is not recorded, such as kSessionExpired, is also that of every copy of the
// mutation.
Task<> CancelledMutations::send_fence(std::list<CancelledMutation>::iterator mutation) {
  // The slot's next request starts a new generation, so it never has this sequence.
  RequestId id = mutation->id;
  id.sequence = id.sequence.get_next();
  if (const MutationTargets& targets = mutation->targets; targets.entry) {
    static_cast<void>(co_await client_.call(
        route_, RemoveExpectedDirectoryRequest{
                    .id = id, .entry = *targets.entry, .expected_directory = kFenceDirectory}));
  } else {
    const FileLock unlock{id.session, kFenceLockOwner, LockFamily::kFlock};
    static_cast<void>(co_await client_.call(route_, SetLockRequest{id, targets.inode, unlock}));
  }
  mutations_.erase(mutation);
  waiters_.notify_all();
}

}  // namespace reelfs::client
