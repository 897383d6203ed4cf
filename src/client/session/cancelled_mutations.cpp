#include "client/session/cancelled_mutations.h"

#include <algorithm>
#include <limits>

#include "runtime/wait_for_all.h"

namespace reelfs::client {
namespace {

// No entry refers to the root, and no owner has this id, so neither fence changes anything.
constexpr InodeId kFenceDirectory = kRootInode;
constexpr LockOwnerId kFenceLockOwner{std::numeric_limits<uint64_t>::max()};

bool is_same_entry(const std::optional<EntryName>& left, const std::optional<EntryName>& right) {
  return left && right && left->directory == right->directory && left->name == right->name;
}

FenceRequest make_fence_request(RequestId id, const MutationTargets& targets) {
  // The slot's next request starts a new generation, so it never has this sequence.
  id.sequence = id.sequence.get_next();
  if (targets.entry) {
    return RemoveExpectedDirectoryRequest{
        .id = id, .entry = *targets.entry, .expected_directory = kFenceDirectory};
  }
  return SetLockRequest{id, targets.inode, {id.session, kFenceLockOwner, LockFamily::kFlock}};
}

// A reply that is not recorded, such as kSessionExpired, is also that of every copy of the
// mutation.
Task<> send_fence_request(Client& client, Route& route, FenceRequest fence) {
  if (const auto* removal = std::get_if<RemoveExpectedDirectoryRequest>(&fence)) {
    static_cast<void>(co_await client.call(route, *removal));
  } else {
    static_cast<void>(co_await client.call(route, std::get<SetLockRequest>(fence)));
  }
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

// The locks of a dead client end with its session.
void CancelledMutations::record_fence(const RequestId& id, const MutationTargets& targets) {
  FenceTable* table = client_.get_fence_table();
  if (table == nullptr || targets.is_lock_change) return;
  FenceRequest fence = make_fence_request(id, targets);
  std::visit([this](auto& request) { client_.get_capabilities().attach_capabilities(request); },
             fence);
  table->add_fence(id, fence);
}

void CancelledMutations::forget_fence(const RequestId& id) {
  if (FenceTable* table = client_.get_fence_table()) table->remove_fence(id);
}

Task<> CancelledMutations::send_fence(std::list<CancelledMutation>::iterator mutation) {
  co_await send_fence_request(client_, route_, make_fence_request(mutation->id, mutation->targets));
  forget_fence(mutation->id);
  mutations_.erase(mutation);
  waiters_.notify_all();
}

Task<Status> send_fence_requests(Client& client, std::vector<FenceRequest> requests) {
  CO_RETURN_IF_ERROR(co_await client.discover_nodes());
  Route route = client.create_route();
  std::vector<Task<>> calls;
  calls.reserve(requests.size());
  for (FenceRequest& request : requests)
    calls.push_back(send_fence_request(client, route, std::move(request)));
  co_await wait_for_all(std::move(calls));
  co_return Status();
}

}  // namespace reelfs::client
