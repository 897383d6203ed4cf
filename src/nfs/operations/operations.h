// The operations of a COMPOUND. Each appends its result to the compound's output.
#pragma once

#include "nfs/attribute_codec.h"
#include "nfs/compound.h"
#include "runtime/wait_for_all.h"

namespace reelfs::nfs {

inline Status execute_operation(Compound& /*compound*/, const RefusedOperation& operation) {
  return make_error(operation.status);
}

// sessions.cpp
Task<Status> execute_operation(Compound& compound, const SequenceOperation& operation);
Task<Status> execute_operation(Compound& compound, const ExchangeIdOperation& operation);
Task<Status> execute_operation(Compound& compound, const CreateSessionOperation& operation);
Task<Status> execute_operation(Compound& compound, const DestroySessionOperation& operation);
Task<Status> execute_operation(Compound& compound, const DestroyClientIdOperation& operation);
Task<Status> execute_operation(Compound& compound, const BindConnectionOperation& operation);
Task<Status> execute_operation(Compound& compound, const ReclaimCompleteOperation& operation);
Task<Status> execute_operation(Compound& compound, const ControlBackChannelOperation& operation);

// navigation.cpp
Task<Status> execute_operation(Compound& compound, const PutHandleOperation& operation);
Status execute_operation(Compound& compound, const PutRootHandleOperation& operation);
Status execute_operation(Compound& compound, const PutPublicHandleOperation& operation);
Status execute_operation(Compound& compound, const GetHandleOperation& operation);
Status execute_operation(Compound& compound, const SaveHandleOperation& operation);
Status execute_operation(Compound& compound, const RestoreHandleOperation& operation);
Task<Status> execute_operation(Compound& compound, const LookupOperation& operation);
Task<Status> execute_operation(Compound& compound, const LookupParentOperation& operation);
Task<Status> execute_operation(Compound& compound, const SecurityInfoOperation& operation);
Status execute_operation(Compound& compound, const SecurityInfoNoNameOperation& operation);

// attributes.cpp
Task<Status> execute_operation(Compound& compound, const AccessOperation& operation);
Task<Status> execute_operation(Compound& compound, const GetAttributesOperation& operation);
Task<Status> execute_operation(Compound& compound, const SetAttributesOperation& operation);
Task<Status> execute_operation(Compound& compound, const VerifyOperation& operation);
Task<Status> execute_operation(Compound& compound, const VerifyDifferentOperation& operation);
// Returns the file system's usage if `attributes` need it.
Task<Result<FileSystemUsage>> read_usage_for(Compound& compound, Bitmap attributes);
// Decodes the `list` of a create, and asks the node's name service for the ids of owners that are
// names.
Task<Result<AttributeChanges>> resolve_initial_attributes(Compound& compound,
                                                          const AttributeList& list);

// entries.cpp
Task<Status> execute_operation(Compound& compound, const CreateOperation& operation);
Task<Status> execute_operation(Compound& compound, const LinkOperation& operation);
Task<Status> execute_operation(Compound& compound, const RemoveOperation& operation);
Task<Status> execute_operation(Compound& compound, const RenameOperation& operation);
// Moves the values that a create can set from `initial` to `request`.
void move_initial_attributes(AttributeChanges& initial, CreateRequest& request);
// Applies the other `changes` to the new inode `created`. The creation has succeeded, so a refusal
// only removes them from `set_attributes`.
Task<Status> apply_remaining_attributes(Compound& compound, SetAttributesRequest changes,
                                        Attributes& created, Bitmap& set_attributes);
// The last step of CREATE and OPEN, which have checked the permission to change the size.
Task<Result<Attributes>> finish_attribute_changes(Compound& compound, SetAttributesRequest changes,
                                                  InodeId inode);
// Returns the argument of DirectoryChanges::describe_change, before a mutation of `directory`.
Task<std::optional<uint64_t>> read_counter_before(Compound& compound, InodeId directory);

// listing.cpp
Task<Status> execute_operation(Compound& compound, const ReadDirectoryOperation& operation);

// content.cpp
Task<Status> execute_operation(Compound& compound, const ReadOperation& operation);
Task<Status> execute_operation(Compound& compound, const WriteOperation& operation);
Status execute_operation(Compound& compound, const CommitOperation& operation);
Task<Status> execute_operation(Compound& compound, const ReadLinkOperation& operation);
// Checks that `state` allows `share_access` to the current file. Returns the gateway's capability
// of that, or nothing for a special state id, with which the file's mode decides.
Task<Result<std::optional<OpenToken>>> authorize_state(Compound& compound, NfsStateId state,
                                                       uint32_t share_access);
// The same for a change of the file's content. Defers the refusals of `state` and of the export.
Task<Result<std::optional<OpenToken>>> authorize_write(Compound& compound, NfsStateId state);
// Defers NFS4ERR_IO if `state` is anonymous and the machine has lost a lock on the current file.
// Linux uses that state id for the open whose reclaim has timed out. A truncation by path has it
// too, so that is refused only while the machine has a fenced open.
Task<Status> fence_anonymous_write(Compound& compound, NfsStateId state,
                                   bool is_truncation = false);

// ranges.cpp
Task<Status> execute_operation(Compound& compound, const AllocateOperation& operation);
Task<Status> execute_operation(Compound& compound, const DeallocateOperation& operation);
Task<Status> execute_operation(Compound& compound, const SeekOperation& operation);

// extended_attributes.cpp
Task<Status> execute_operation(Compound& compound, const GetExtendedAttributeOperation& operation);
Task<Status> execute_operation(Compound& compound, const SetExtendedAttributeOperation& operation);
Task<Status> execute_operation(Compound& compound,
                               const ListExtendedAttributesOperation& operation);
Task<Status> execute_operation(Compound& compound,
                               const RemoveExtendedAttributeOperation& operation);

// open.cpp
Task<Status> execute_operation(Compound& compound, const OpenOperation& operation);

// states.cpp
Task<Status> execute_operation(Compound& compound, const CloseOperation& operation);
Task<Status> execute_operation(Compound& compound, const DowngradeOpenOperation& operation);
Task<Status> execute_operation(Compound& compound, const FreeStateIdOperation& operation);
Task<Status> execute_operation(Compound& compound, const TestStateIdsOperation& operation);
[[nodiscard]] LockOwnerId hash_state_owner(const ClusterMap& map, const StateOwner& owner);
// Sends `request` to every home shard.
template <typename Request>
Task<std::vector<Result<typename Request::Response>>> call_home_shards(Compound& compound,
                                                                       const Request& request) {
  std::vector<Task<Result<typename Request::Response>>> calls;
  for (uint32_t shard = 0; shard < compound.get_map().session_shard_count; ++shard) {
    calls.push_back(call_shard(compound.get_services().router, ShardId(shard), request));
  }
  return wait_for_all(std::move(calls));
}

// locks.cpp
Task<Status> execute_operation(Compound& compound, const LockOperation& operation);
Task<Status> execute_operation(Compound& compound, const TestLockOperation& operation);
Task<Status> execute_operation(Compound& compound, const UnlockOperation& operation);

}  // namespace reelfs::nfs
