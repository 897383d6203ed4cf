// The frame of a namespace mutation. Its function reads state without locks, decides, and lists
// effects. Each read adds a check to the plan, so that the transaction commits only if the decision
// is still right. An error is committed in the same way, and so is as linearizable as a success.
#pragma once

#include <absl/functional/function_ref.h>

#include <optional>
#include <vector>

#include "metadata/messages.h"
#include "metadata/shard_leader.h"
#include "metadata/transaction/coordinator.h"

namespace reelfs::metadata {

struct ObservedEntry {
  ShardId shard;
  HashedName name;
  EntryState state;
};

// The state of one attempt.
class Planner {
 public:
  Planner(ShardLeader& leader, const RequestId& id, AdoptionNumber adoption, Age age,
          std::optional<Duration> retry_time, InodeId conflicting_inode = {})
      : leader_(leader),
        id_(id),
        adoption_(adoption),
        age_(age),
        retry_time_(retry_time),
        conflicting_inode_(conflicting_inode),
        plan_(leader.get_shard_id()) {}
  // For a transaction that belongs to no session, and so does not call read_own_entry.
  Planner(ShardLeader& leader, Age age)
      : Planner(leader, {}, {}, age, /*retry_time=*/std::nullopt) {}

  // Reads the entry by which the request was routed. If the request has already run on a previous
  // owner of the entry, this fails and get_previous_reply has the reply.
  Task<Result<ObservedEntry>> read_own_entry(HashedName name);
  Task<Result<ObservedEntry>> read_entry(HashedName name);
  // Like read_entry, for the source of a rename to a free name. The source's shard may prepare its
  // steps at once, so the plan must read nothing else if the source is a file.
  Task<Result<ObservedEntry>> read_rename_source(HashedName name, const Credentials& credentials,
                                                 InodeId destination_directory);
  Task<Result<InodeSnapshot>> read_inode(InodeId inode);
  // Like read_inode for the target of an entry. If the inode is gone, so is the entry: kConflict.
  Task<Result<InodeSnapshot>> read_target(const EntryTarget& target);
  // Fails with kIoError if `target` has a LossMark. It assumes that there is none, and reads the
  // inode only after that has failed an attempt.
  Task<Status> check_no_loss_mark(const EntryTarget& target);

  void set_entry(const ObservedEntry& entry, const std::optional<EntryTarget>& target);
  // Plans that the link `target` is added to `directory` (1), moved there (0) or removed (-1).
  void add_to_link_count(const EntryTarget& target, int32_t increment, InodeId directory = {},
                         SessionId remover = {}, std::optional<trash::Removal> removal = {});

  // True from feature version 4. It is constant, so that the steps of one plan agree.
  [[nodiscard]] bool records_links() const { return records_links_; }
  [[nodiscard]] ShardLeader& get_leader() const { return leader_; }
  // The time that the earlier attempts of the mutation have taken.
  [[nodiscard]] Duration get_retry_time() const { return retry_time_.value_or(Duration()); }
  [[nodiscard]] Attempt& get_attempt() { return attempt_; }
  [[nodiscard]] Plan& get_plan() { return plan_; }
  [[nodiscard]] const std::optional<EncodedReply>& get_previous_reply() const {
    return previous_reply_;
  }

 private:
  // Fails if one of `shards` has run the request or a later one of its slot.
  Task<Status> consult_previous_owners(std::vector<ShardId> shards);

  ShardLeader& leader_;
  RequestId id_;
  AdoptionNumber adoption_;
  Age age_;
  // Unset in the first attempt.
  std::optional<Duration> retry_time_;
  // That of a check which has failed the previous attempt.
  InodeId conflicting_inode_;
  bool records_links_ = leader_.get_router().get_map().feature_version >= kFeatureVersion4;
  Attempt attempt_{leader_.get_coordinator()};
  Plan plan_;
  std::optional<EncodedReply> previous_reply_;
};

using PlanFunction = absl::FunctionRef<Task<EncodedReply>(Planner&)>;

// Runs `plan_function` until its plan commits, exactly once for `id`. Requests with equal
// `queue_key` plan one at a time, so that they do not invalidate each other's plans.
Task<EncodedReply> run_planned_mutation(ShardLeader& leader, RequestId id, LockKey queue_key,
                                        PlanFunction plan_function);

// Returns request.entry with its hash.
[[nodiscard]] HashedName hash_entry(ShardLeader& leader, const EntryName& entry);

template <typename Request>
using EntryPlanFunction = Task<Result<typename Request::Response>> (*)(Planner&, const Request&,
                                                                       const ObservedEntry&);

template <typename Request>
Task<EncodedReply> plan_entry_mutation(Planner& planner, const Request& request,
                                       const HashedName& name,
                                       EntryPlanFunction<Request> function) {
  CO_ASSIGN_OR_RETURN(const ObservedEntry entry, co_await planner.read_own_entry(name));
  co_return encode_reply(co_await function(planner, request, entry));
}

// Runs a mutation whose coordinator is the partition of request.entry.
template <typename Request>
Task<Result<typename Request::Response>> run_entry_mutation(ShardLeader& leader, Request request,
                                                            EntryPlanFunction<Request> function) {
  const HashedName name = hash_entry(leader, request.entry);
  const auto plan_function = [&](Planner& planner) {
    return plan_entry_mutation(planner, request, name, function);
  };
  co_return decode_reply<typename Request::Response>(co_await run_planned_mutation(
      leader, request.id, {LockScope::kPlanning, name.directory, name.hash.value}, plan_function));
}

}  // namespace reelfs::metadata
