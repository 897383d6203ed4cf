// OPEN finds or creates the file, logs the open at the client's home shard, and then truncates. The
// home shard's record names the inode, so a resend never truncates a file that has taken the name
// since.
#include "metadata/session/messages.h"
#include "nfs/attribute_codec.h"
#include "nfs/operations/operations.h"
#include "runtime/test_hooks.h"

namespace reelfs::nfs {
namespace {

using Claim = OpenOperation::Claim;
using CreateMode = OpenOperation::CreateMode;

constexpr int kVerifierHalfBits = 32;
// An older request may be from an earlier boot of its machine. A running client repeats it.
constexpr Duration kMaximumTruncationAge = 5s;

DelegationRefusal refuse_delegation(uint32_t share_access) {
  using Reason = DelegationRefusal::Reason;
  const uint32_t preference = share_access & OpenOperation::kDelegationPreferenceMask;
  if (preference == 0) return {};
  Reason reason = Reason::kNotSupportedForType;
  if (preference == OpenOperation::kPreferNoDelegation) reason = Reason::kNotWanted;
  if (preference == OpenOperation::kCancelPreference) reason = Reason::kCancelled;
  return {DelegationRefusal::Kind::kWithReason, reason};
}

bool opens_current_file(const OpenOperation& operation) {
  return operation.claim == Claim::kHandle || operation.claim == Claim::kReclaim;
}

Status check_open_arguments(const OpenOperation& operation) {
  constexpr uint32_t kAccessFlags = kNfsShareBoth | OpenOperation::kDelegationPreferenceMask |
                                    OpenOperation::kDelegationSignalMask;
  if ((operation.share_access & kNfsShareBoth) == 0 ||
      (operation.share_access & ~kAccessFlags) != 0 || operation.share_deny > kNfsShareBoth ||
      (operation.should_create && opens_current_file(operation))) {
    return make_error(NfsStatus::kInvalidArgument);
  }
  switch (operation.claim) {
    case Claim::kName:
    case Claim::kHandle:
    case Claim::kReclaim:
      return {};
    case Claim::kDelegationByName:
    case Claim::kDelegationByHandle:
      return make_error(NfsStatus::kBadStateId);
    default:
      return make_error(NfsStatus::kNotSupported);
  }
}

class OpenExecution {
 public:
  OpenExecution(Compound& compound, const OpenOperation& operation)
      : compound_(compound),
        operation_(operation),
        mode_{operation.share_access & kNfsShareBoth, operation.share_deny} {}

  Task<Status> open_file() {
    CO_RETURN_IF_ERROR(check_open_arguments(operation_));
    CO_ASSIGN_OR_RETURN(const FileHandle start, compound_.get_current_handle());
    if (operation_.claim == Claim::kReclaim) {
      CO_RETURN_IF_ERROR(co_await check_reclaim(start.inode));
    } else if (!compound_.get_session().has_completed_reclaim()) {
      CO_RETURN_IF_ERROR(co_await check_reclaim_is_complete());
    }
    Result<Attributes> found = co_await find_file();
    // find_file reports the refusals that are not those of its create.
    static_cast<void>(compound_.take_refusal());
    if (is_final_refusal(found) && operation_.claim == Claim::kHandle &&
        compound_.refreshes_sizes()) {
      found = co_await admit_refreshing_open(start, std::move(found));
    }
    // Linux opens a special file by itself only after this status, and otherwise reports EIO.
    if (has_nfs_status(found, NfsStatus::kWrongType)) found = make_error(NfsStatus::kSymlink);
    if (found && changes_.size && !is_own_creation_ && compound_.get_age() > kMaximumTruncationAge)
      found = make_error(NfsStatus::kDelay);
    reach_crash_point("nfs.open_found_file");
    record_coverage("nfs.open_awaits_log");
    Future<ChangeInfo> change;
    TaskScope concurrent_tasks;
    concurrent_tasks.spawn_task(complete_future(describe_change(start.inode), change));
    CO_ASSIGN_OR_RETURN(const home::AddOpenResponse added,
                        co_await log_open(found, start.export_root));
    if (added.needs_share_check) CO_RETURN_IF_ERROR(co_await check_share_reservations(added));
    reach_crash_point("nfs.open_logged");

    const NfsStateId& state = added.open.id;
    SelectedFile file = compound_.make_child_file(state.inode, FileType::kRegular);
    file.state = state;
    // The lookup of a resent request may have entered an export that has taken the name since.
    file.handle.export_root = start.export_root;
    CO_RETURN_IF_ERROR(co_await compound_.add_open_rights(added.open, file.authorization));
    if (const auto& roots = added.open.authorizing_roots; !roots.empty())
      compound_.get_services().node.open_exports.store_root(compound_.get_client(), state,
                                                            roots.back());
    if (found && found->inode == state.inode) file.attributes = *found;
    // No clock can rule out a reclamation since find_file, because it may have been stopped.
    if (!is_snapshot_inode(state.inode)) CO_RETURN_IF_ERROR(co_await retain_inode(state));
    if (is_own_creation_ && file.attributes) {
      CO_RETURN_IF_ERROR(co_await apply_remaining_attributes(compound_, changes_, *file.attributes,
                                                             set_attributes_));
    } else if (changes_.size) {
      CO_ASSIGN_OR_RETURN(file.attributes,
                          co_await finish_attribute_changes(compound_, changes_, state.inode));
    }
    compound_.current_file = file;
    const uint32_t flags =
        OpenOperation::kHasPosixLocks |
        (preserves_unlinked_files() ? OpenOperation::kPreservesUnlinked : 0) |
        (compound_.get_session().get_record().callbacks ? OpenOperation::kMayNotifyLock : 0);
    compound_.get_output().write_values(
        OpenOperation::Response{state, co_await change.take_value(), flags, set_attributes_,
                                refuse_delegation(operation_.share_access)});
    co_return Status();
  }

 private:
  // RFC 8881, section 18.51.3. The client may have told another lane.
  Task<Status> check_reclaim_is_complete() {
    CO_ASSIGN_OR_RETURN(const auto session, co_await compound_.get_services().sessions.load_session(
                                                compound_.get_session().get_record().id));
    if (session->has_completed_reclaim()) co_return Status();
    // Linux suspends its reclaims after a timeout. This flag starts its state manager again.
    if (session->get_record().callbacks) compound_.report_missing_back_channel();
    co_return make_error(NfsStatus::kGrace);
  }

  // State survives the failure of a node, so a machine reclaims only the opens of an ended client.
  // From feature version 5, the open of a locked file is fenced instead of refused, so that the
  // machine reports its end with CLOSE.
  Task<Status> check_reclaim(InodeId inode) {
    if (compound_.get_map().feature_version < kFeatureVersion4)
      co_return make_error(NfsStatus::kNoGrace);
    const bool fences_opens = has_feature_version_5();
    // A row may expire before a resend.
    const Result<home::CheckReclaimResponse> recorded =
        co_await compound_.record_first_result(co_await compound_.call_home(
            home::CheckReclaimRequest{compound_.get_client(), inode, mode_.access, fences_opens}));
    if (!fences_opens || !has_nfs_status(recorded, NfsStatus::kIoError))
      CO_RETURN_IF_ERROR(recorded);
    is_reclaim_recorded_ = recorded.has_value();
    was_readable_ = recorded && recorded->was_readable;
    co_return Status();
  }

  [[nodiscard]] bool has_feature_version_5() const {
    return compound_.get_map().feature_version >= kFeatureVersion5;
  }

  [[nodiscard]] bool preserves_unlinked_files() const {
    return compound_.get_map().feature_version >= kFeatureVersion4;
  }

  // Linux opens an outdated name and /proc/PID/fd/N with the same request, and looks the name up
  // again after NFS4ERR_STALE. So only the machine that has removed a file may reopen it.
  Task<Result<rpc::Empty>> admit_unlinked_file(InodeId inode) {
    if (!preserves_unlinked_files()) co_return make_error(NfsStatus::kStale);
    CO_ASSIGN_OR_RETURN(const SessionId remover,
                        co_await call_shard(compound_.get_services().router, get_home_shard(inode),
                                            home::ReadRemoverRequest{inode}));
    if (remover != compound_.get_client()) co_return make_error(NfsStatus::kStale);
    co_return co_await compound_.call_home(
        home::AdmitReopeningRequest{compound_.make_request_id(OperationPhase::kPrepare), inode,
                                    hash_state_owner(compound_.get_map(), operation_.owner),
                                    requests_change() && has_feature_version_5()});
  }

  // Returns `refusal` unless this OPEN is part of a home::SizeRefresh, which grants no new access.
  Task<Result<Attributes>> admit_refreshing_open(FileHandle file, Result<Attributes> refusal) {
    const home::AddOpenRequest open{{.session = compound_.get_client()},
                                    file.inode,
                                    hash_state_owner(compound_.get_map(), operation_.owner),
                                    mode_,
                                    file.export_root};
    CO_ASSIGN_OR_RETURN(const bool is_refreshing,
                        co_await compound_.call_home(home::IsRefreshingOpenRequest{open}));
    if (!is_refreshing) co_return refusal;
    co_return co_await compound_.read_current_attributes();
  }

  // Returns a regular file that the caller may open.
  Task<Result<Attributes>> find_file() {
    Attributes attributes;
    if (opens_current_file(operation_)) {
      CO_RETURN_IF_ERROR(compound_.take_refusal());
      CO_RETURN_IF_ERROR(compound_.get_current_regular_file());
      CO_ASSIGN_OR_RETURN(attributes, co_await compound_.read_current_attributes());
      if (attributes.link_count == 0 && operation_.claim == Claim::kHandle)
        CO_RETURN_IF_ERROR(co_await admit_unlinked_file(attributes.inode));
    } else {
      CO_ASSIGN_OR_RETURN(attributes, co_await find_by_name());
    }
    if (is_own_creation_) co_return attributes;
    CO_RETURN_IF_ERROR(check_is_regular_file(attributes.type));
    CO_RETURN_IF_ERROR(check_permissions(attributes));
    if (requests_change() && attributes.link_count > 1 && !opens_current_file(operation_))
      CO_RETURN_IF_ERROR(co_await check_handle_is_writable(attributes.inode));
    co_return attributes;
  }

  // The directory may have left the export of its handle, in which `inode` has another link. The
  // rules of that export apply to each WRITE, so they must also precede the truncation.
  Task<Status> check_handle_is_writable(InodeId inode) {
    const SelectedFile child = compound_.make_child_file(inode, FileType::kRegular);
    const std::optional<InodeId> root = child.handle.find_export_root();
    if (!root || child.authorization.has_root(*root)) co_return Status();
    CO_ASSIGN_OR_RETURN(const SelectedFile file, co_await compound_.resolve_handle(child.handle));
    co_return file.authorization.check_writable(inode);
  }

  Task<Result<Attributes>> find_by_name() {
    CO_ASSIGN_OR_RETURN(const FileHandle directory, compound_.get_current_directory());
    CO_ASSIGN_OR_RETURN(EntryName entry, make_entry_name(directory, operation_.name));
    const Status writability = compound_.check_export_is_writable();
    const Status access = compound_.take_refusal();
    if (operation_.should_create) {
      compound_.defer_refusal(access ? writability : access);
      Result<Attributes> found = co_await create_file(std::move(entry));
      if (found && !is_own_creation_) CO_RETURN_IF_ERROR(access);
      if (writability || !has_nfs_status(found, NfsStatus::kReadOnly)) co_return found;
    }
    CO_RETURN_IF_ERROR(access);
    // A pseudo-directory contains only directories.
    Status status = co_await execute_operation(compound_, LookupOperation{operation_.name});
    if (!status && operation_.should_create &&
        convert_to_nfs_status(status.error()) == NfsStatus::kNotFound) {
      status = writability;
    }
    CO_RETURN_IF_ERROR(std::move(status));
    if (operation_.should_create && operation_.create_mode != CreateMode::kUnchecked) {
      co_return make_error(NfsStatus::kAlreadyExists);
    }
    CO_RETURN_IF_ERROR(compound_.get_current_regular_file());
    co_return compound_.current_file->attributes.value();
  }

  Task<Result<Attributes>> create_file(EntryName entry) {
    const bool has_verifier = operation_.create_mode >= CreateMode::kExclusive;
    CO_ASSIGN_OR_RETURN(AttributeChanges initial,
                        co_await resolve_initial_attributes(compound_, operation_.attributes));
    SetAttributesRequest& changes = initial.request;
    if (has_verifier && (changes.access_time || changes.modification_time)) {
      co_return make_error(NfsStatus::kInvalidArgument);
    }
    const bool truncates = changes.size == 0 && !has_verifier;
    CreateRequest request{.id = compound_.make_request_id(OperationPhase::kPrepare),
                          .credentials = compound_.get_credentials(),
                          .entry = std::move(entry),
                          .is_exclusive = operation_.create_mode == CreateMode::kGuarded};
    request.open_slot = compound_.make_request_id(OperationPhase::kExecute).slot;
    move_initial_attributes(initial, request);
    if (has_verifier) store_verifier(request);
    counter_before_ = co_await read_counter_before(compound_, request.entry.directory);
    CO_ASSIGN_OR_RETURN(const CreateResponse response, co_await compound_.call_gateway(request));
    const Attributes& attributes = response.attributes;
    is_own_creation_ =
        response.was_created || (has_verifier && attributes.type == FileType::kRegular &&
                                 attributes.user == request.credentials.user &&
                                 attributes.access_time == request.access_time &&
                                 attributes.modification_time == request.modification_time);
    if (is_own_creation_) {
      changes_ = std::move(changes);
      set_attributes_ = operation_.attributes.attributes;
      if (has_verifier) {
        set_attributes_.add_attribute(Attribute::kAccessTime);
        set_attributes_.add_attribute(Attribute::kModificationTime);
      }
      co_return attributes;
    }
    if (has_verifier) co_return make_error(NfsStatus::kAlreadyExists);

    if (truncates) {
      changes_.size = 0;
      set_attributes_ = {Attribute::kSize};
    }
    if (attributes.link_count > 0) co_return attributes;
    // The gateway could not read the existing inode, or that has lost its name since.
    const Result<Attributes> current =
        co_await compound_.call_gateway(GetAttributesRequest{attributes.inode});
    co_return has_error(current, ErrorCode::kStaleInode) ? make_error(NfsStatus::kDelay) : current;
  }

  // The client sets both times when it has the reply (RFC 8881, section 18.16.4).
  void store_verifier(CreateRequest& request) const {
    const uint64_t verifier = operation_.verifier;
    request.access_time = WallTime(std::chrono::seconds(verifier >> kVerifierHalfBits));
    request.modification_time = WallTime(std::chrono::seconds(static_cast<uint32_t>(verifier)));
  }

  [[nodiscard]] bool requests_change() const {
    return (mode_.access & kNfsShareWrite) != 0 || changes_.size;
  }

  // To execute a file, a client opens it for reading.
  [[nodiscard]] Status check_permissions(const Attributes& attributes) const {
    if (operation_.claim == Claim::kReclaim) {
      // The mode may never have allowed the open, or may have changed since. A row proves the
      // machine's open for writing, and an owner could change the mode.
      if (requests_change()) RETURN_IF_ERROR(compound_.check_export_is_writable());
      if (compound_.get_credentials().user == attributes.user) return {};
    }
    if (requests_change() && !is_reclaim_recorded_)
      RETURN_IF_ERROR(compound_.check_access(attributes, kAccessWrite));
    if ((mode_.access & kNfsShareRead) == 0 || was_readable_ ||
        compound_.check_access(attributes, kAccessExecute))
      return {};
    return compound_.check_access(attributes, kAccessRead);
  }

  Task<ChangeInfo> describe_change(InodeId directory) {
    return compound_.get_services().directory_changes.describe_change(directory, counter_before_,
                                                                      is_own_creation_ ? 1 : 0);
  }

  // The default describes a new, empty file, and takes no space in the open's row. A truncation is
  // the next change or a later one.
  [[nodiscard]] CachedSize predict_cached_size(const Attributes& found) const {
    if (is_own_creation_ && changes_.size.value_or(found.size) == 0) return {};
    if (changes_.size) return {*changes_.size, found.change_counter + 1};
    return {found.size, found.change_counter};
  }

  // A failure is logged too if another copy of the request may succeed, before or after this one.
  Task<Result<home::AddOpenResponse>> log_open(const Result<Attributes>& found,
                                               InodeId export_root) {
    const RequestId id = compound_.make_request_id(OperationPhase::kExecute);
    if (found) {
      home::AddOpenRequest request{id, found->inode,
                                   hash_state_owner(compound_.get_map(), operation_.owner), mode_};
      request.export_root = export_root;
      if (const auto& authorization = compound_.current_file->authorization;
          !authorization.is_empty()) {
        const bool is_change = (mode_.access & kNfsShareWrite) != 0;
        const InodeId root = authorization.select_grant(is_change).root;
        // The file's directory can have left the export of its handle.
        if (export_root == kAnyExportRoot ||
            (is_change && root != export_root && has_feature_version_5())) {
          request.authorizing_root = root;
        }
      }
      if (has_feature_version_5()) {
        request.is_reclaim = operation_.claim == Claim::kReclaim;
        // A refused reclaim would discard the client's buffered data.
        request.excludes_other_writers =
            (mode_.access & kNfsShareWrite) != 0 && !request.is_reclaim;
        request.truncates = changes_.size.has_value();
      }
      if (compound_.refreshes_sizes()) request.cached_size = predict_cached_size(*found);
      co_return co_await compound_.call_home(request);
    }
    if (is_transient(found.error().code) || (!compound_.may_be_resend() && !changes_.size)) {
      co_return make_error(found.error());
    }
    co_return co_await compound_.call_home(home::FailOpenRequest{id, found.error()});
  }

  Task<Status> check_share_reservations(const home::AddOpenResponse& added) {
    home::ResolveShareCheckRequest request{compound_.make_request_id(OperationPhase::kSettle),
                                           added};
    for (const Result<bool>& has_conflict : co_await call_home_shards(
             compound_, home::CheckShareRequest{compound_.get_client(), added.open})) {
      CO_RETURN_IF_ERROR(has_conflict);
      request.has_conflict |= *has_conflict;
    }
    CO_RETURN_IF_ERROR(co_await compound_.call_home(request));
    co_return Status();
  }

  // For an open that may have been logged after its inode was unlinked. If the inode is already
  // reclaimed, the open is undone, and NFS4ERR_DELAY makes the client send a new OPEN. That
  // would repeat a creation, so an exclusive open that has created the inode succeeds.
  // CreateRequest::open_slot keeps such an inode.
  Task<Status> retain_inode(NfsStateId state) {
    const auto retained =
        co_await call_shard(compound_.get_services().router, get_home_shard(state.inode),
                            metadata::session::RetainInodeRequest{state.inode});
    if (retained) co_return Status();
    if (!has_error(retained, ErrorCode::kStaleInode)) co_return make_error(retained.error());
    if (is_own_creation_ && operation_.create_mode != CreateMode::kUnchecked) co_return Status();
    record_coverage("nfs.open_undone");
    state.sequence = 0;
    const auto closed = co_await compound_.call_home(
        home::CloseOpenRequest{compound_.make_request_id(OperationPhase::kFinish, 1), state});
    if (metadata::has_transient_error(closed)) co_return make_error(closed.error());
    co_return make_error(NfsStatus::kDelay);
  }

  Compound& compound_;
  const OpenOperation& operation_;
  const home::ShareMode mode_;
  // What remains to be set after the open is logged.
  SetAttributesRequest changes_;
  Bitmap set_attributes_;
  std::optional<uint64_t> counter_before_;
  bool is_own_creation_ = false;
  bool is_reclaim_recorded_ = false;
  bool was_readable_ = false;
};

}  // namespace

Task<Status> execute_operation(Compound& compound, const OpenOperation& operation) {
  OpenExecution execution(compound, operation);
  co_return co_await execution.open_file();
}

}  // namespace reelfs::nfs
