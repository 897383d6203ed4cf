#pragma once

#include <list>
#include <optional>

#include "client/client.h"
#include "client/session/fence_table.h"
#include "runtime/wait_list.h"

namespace reelfs::client {

// The names and the inode that a mutation changes.
struct MutationTargets {
  template <Mutation Request>
  static MutationTargets collect_from(const Request& request) {
    MutationTargets targets;
    if constexpr (requires { request.entry; }) targets.entry = request.entry;
    if constexpr (requires { request.source; }) targets.source = request.source;
    if constexpr (requires { request.inode; }) targets.inode = request.inode;
    targets.is_lock_change = requires { request.lock; };
    return targets;
  }
  [[nodiscard]] bool has_overlap(const MutationTargets& other) const;

  // The shard of `entry`, or else of `inode`, has the mutation's request record.
  std::optional<EntryName> entry;
  std::optional<EntryName> source;
  InodeId inode;
  bool is_lock_change = false;
};

// The mutations of one session that were cancelled while their outcome was unknown. They are not
// sent again, but a node may still hold a copy. Each is therefore followed by a fence: a request
// without an effect that takes the slot's next sequence on the same shard. After its reply no copy
// can run, and until then the session's mutations of the same targets wait.
class CancelledMutations {
 public:
  // Records the mutation as cancelled if it is destroyed before mark_answered.
  class Guard {
   public:
    Guard(CancelledMutations& owner, RequestId id, MutationTargets targets)
        : owner_(&owner), id_(id), targets_(std::move(targets)) {
      owner.record_fence(id_, targets_);
    }
    Guard(const Guard&) = delete;
    Guard& operator=(const Guard&) = delete;
    ~Guard() {
      if (owner_ != nullptr) owner_->mutations_.push_back({id_, std::move(targets_)});
    }

    void mark_answered() { std::exchange(owner_, nullptr)->forget_fence(id_); }

   private:
    CancelledMutations* owner_;
    RequestId id_;
    MutationTargets targets_;
  };

  CancelledMutations(Client& client, Route& route) : client_(client), route_(route) {}

  [[nodiscard]] bool is_empty() const { return mutations_.empty(); }
  // A Guard does not do this, because the session's destruction can be the cause of its own.
  void start_fences();
  // Returns when no cancelled mutation that overlaps `targets` can run.
  Task<> wait_for_fences(MutationTargets targets);

 private:
  struct CancelledMutation {
    RequestId id;
    MutationTargets targets;
    bool is_fence_started = false;
  };

  // These two update the client's FenceTable, if it has one.
  void record_fence(const RequestId& id, const MutationTargets& targets);
  void forget_fence(const RequestId& id);
  Task<> send_fence(std::list<CancelledMutation>::iterator mutation);

  Client& client_;
  Route& route_;
  std::list<CancelledMutation> mutations_;
  WaitList waiters_;
  TaskScope scope_;
};

// Sends the fences of another process. `client` must have no session, whose capabilities would
// replace theirs.
Task<Status> send_fence_requests(Client& client, std::vector<FenceRequest> requests);

}  // namespace reelfs::client
