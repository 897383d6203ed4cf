#include "fuse/kernel/request.h"

#include <spdlog/spdlog.h>

#include "fuse/kernel/conversions.h"
#include "fuse/kernel/kernel_request.h"
#include "fuse/session_recovery.h"

namespace reelfs::fuse {
namespace {

// False for the requests that check no permission, or use the credentials of their handle.
bool needs_groups(uint32_t opcode) {
  switch (opcode) {
    case FUSE_FALLOCATE:
    case FUSE_FSYNC:
    case FUSE_GETATTR:
    case FUSE_GETLK:
    case FUSE_LSEEK:
    case FUSE_READ:
    case FUSE_READDIR:
    case FUSE_READLINK:
    case FUSE_SETLK:
    case FUSE_SETLKW:
    case FUSE_STATFS:
    case FUSE_WRITE:
      return false;
    default:
      return true;
  }
}

// No check of root depends on its groups, unless it is squashed.
bool may_use_groups(const Request& request) {
  return request.get_primary_credentials().user != kRootUser ||
         request.get_session()->squashes_root();
}

}  // namespace

Request::~Request() {
  if (!is_answered()) fuse_reply_err(handle_, ENOTCONN);
  if (end_) end_->set_value(true);
}

void Request::set_session(std::shared_ptr<client::Session> session) {
  session_ = std::move(session);
  start_observation_ = {session_->get_id(), session_->get_round_count()};
}

Task<Status> Request::prepare_operation() {
  const fuse_in_header header = parse_request_header(state_.kernel.get_request());
  if (!session_) {
    auto session = co_await state_.sessions.obtain_session();
    if (!session) co_return make_error(ErrorCode::kSessionExpired);
    set_session(std::move(*session));
  }
  if (is_caller_visible() || !needs_groups(header.opcode)) co_return Status();
  if (!std::exchange(state_.has_reported_invisible_caller, true)) {
    spdlog::warn(
        "a caller of {} is not visible in this daemon's /proc, so no signal ends its calls during "
        "an "
        "outage; to avoid that, start the daemon in the PID namespace of its callers or in an "
        "ancestor (docker run --pid=host), with the /proc of that namespace",
        state_.options.mount_point);
  }
  if (header.opcode == FUSE_OPEN) {
    CO_RETURN_IF_ERROR(
        co_await InvisibleRenameGuard::refuse_alias(*this, KernelNodeId(header.nodeid)));
  }
  if (may_use_groups(*this)) {
    CO_ASSIGN_OR_RETURN(
        groups_, co_await resolve_user_groups(state_.name_service, get_primary_credentials().user));
  }
  co_return Status();
}

void Request::reply_with_status(uint32_t opcode, const Status& status) {
  int error_number = status ? 0 : convert_to_errno(status.error().code);
  // After any other error of a lookup, older kernels drop the entry and detach the mounts below it.
  if (opcode == FUSE_LOOKUP && (has_error(status, ErrorCode::kInterrupted) || !session_))
    error_number = ENOMEM;
  fuse_reply_err(take_handle(), error_number);
}

Credentials Request::get_primary_credentials() const {
  const fuse_ctx& caller = *fuse_req_ctx(handle_);
  return {UserId(caller.uid), GroupId(caller.gid)};
}

bool Request::lacks_search_capability() const {
  if (!lacks_search_capability_)
    lacks_search_capability_ = fuse::lacks_search_capability(get_thread_id());
  return *lacks_search_capability_;
}

Task<Status> Request::load_groups() {
  if (groups_ || !is_caller_visible() || !may_use_groups(*this)) co_return Status();
  Result<std::vector<GroupId>> groups = state_.groups.read_groups(get_thread_id());
  if (has_error(groups, ErrorCode::kIoError)) {
    if (is_thread_hidden(get_thread_id())) {
      groups = co_await resolve_user_groups(state_.name_service, get_primary_credentials().user);
    } else {
      spdlog::error("cannot read the groups of a caller from /proc/{}/status", get_thread_id());
    }
  }
  CO_ASSIGN_OR_RETURN(groups_, std::move(groups));
  // serve_request does this for a primary id of 0.
  const Credentials caller = get_primary_credentials();
  if (caller.user != kRootUser && caller.group != GroupId(0) &&
      std::ranges::count(*groups_, GroupId(0)) > 0) {
    co_return co_await session_->refresh_root_squashing();
  }
  co_return Status();
}

bool Request::requires_groups(uint32_t opcode) const {
  // Most cached lookups need none.
  return needs_groups(opcode) && opcode != FUSE_LOOKUP && may_use_groups(*this);
}

Credentials Request::read_credentials() const {
  Credentials credentials = get_primary_credentials();
  if (groups_) {
    credentials.supplementary_groups = *groups_;
  } else if (is_caller_visible() && may_use_groups(*this)) {
    credentials.supplementary_groups =
        state_.groups.read_groups(get_thread_id()).value_or(std::vector<GroupId>());
  }
  return credentials;
}

Task<Result<std::shared_ptr<SessionFile>>> Request::obtain_file(HandleId id) {
  state_.file_synchronizer.record_handle_request(id);
  const FileHandle& handle = state_.files.get_handle(id);
  if (handle.current->session->has_ended()) {
    CO_RETURN_IF_ERROR(co_await reopen_handle(state_, id));
    set_session(handle.current->session);
  }
  co_return handle.current;
}

fuse_entry_param Request::register_entry(const KernelName& name,
                                         const Attributes& attributes) const {
  const KernelNodeId id = state_.nodes.add_lookup(name, attributes);
  KernelNode& node = state_.nodes.get_node(id);
  const fuse_entry_param entry{.ino = id.value,
                               .generation = state_.node_generation,
                               .attr = convert_node_attributes(node, attributes)};
  if (node.lookup_count == 1) node.file_size.raise_size(attributes.size);
  auto& observation = node.link_observation;
  if (!observation || observation->session != start_observation_.session ||
      observation->round_count < start_observation_.round_count) {
    observation = start_observation_;
  }
  return entry;
}

void Request::reply_with_entry(const KernelName& name, const Attributes& attributes) {
  send_entry(register_entry(name, attributes));
}

KernelNodeId Request::reply_with_alias(const KernelName& name, const Attributes& attributes) {
  const KernelNodeId id = state_.nodes.add_alias(name, attributes);
  send_entry({.ino = id.value, .attr = convert_to_stat(attributes)});
  return id;
}

void Request::reply_with_unlisted_entry(const KernelName& name, const Attributes& attributes) {
  const KernelNodeId id = state_.nodes.add_lookup(name, attributes);
  send_entry(
      {.ino = id.value, .attr = convert_node_attributes(state_.nodes.get_node(id), attributes)});
}

void Request::reply_with_node(KernelNodeId id, const Attributes& attributes) {
  KernelNode& node = state_.nodes.get_node(id);
  ++node.lookup_count;
  node.may_have_other_dentry = true;
  node.held_inode.reset();
  node.permissions.observe_attributes(attributes);
  send_entry({.ino = id.value, .attr = convert_node_attributes(node, attributes)});
}

void Request::send_entry(fuse_entry_param entry) {
  // The kernel has created the root itself, and would disable it for another generation.
  entry.generation = entry.ino == kRootNode.value ? 0 : state_.node_generation;
  if (expects_hidden_reference_) record_hidden_reference(KernelNodeId(entry.ino));
  KernelNode& node = state_.nodes.get_node(KernelNodeId(entry.ino));
  // The kernel opens a special file without a request.
  const bool is_special = !S_ISREG(entry.attr.st_mode) && !S_ISLNK(entry.attr.st_mode);
  if (node.directory) {
    node.directory->may_be_mount_point |= expects_mount_point_;
  } else if (is_special || node.may_have_hidden_reference) {
    node.last_attributes = std::make_unique<struct stat>(entry.attr);
  }
  if (const auto directory = state_.nodes.find_directory(InodeId(entry.attr.st_ino)))
    state_.nodes.get_directory(*directory).add_recent_thread(get_thread_id());
  fuse_entry_param reply = entry;
  reply.ino = state_.kernel.get_kernel_id(KernelNodeId(entry.ino)).value;
  if (fuse_reply_entry(take_handle(), &reply) != 0) {
    state_.nodes.forget_lookups(KernelNodeId(entry.ino), 1);
  } else if (node.directory || S_ISLNK(entry.attr.st_mode)) {
    state_.kernel_cache.record_use(KernelNodeId(entry.ino), KernelCache::UseKind::kLookup);
  }
}

void Request::reply_with_attributes(KernelNodeId id, const Attributes& attributes) {
  KernelNode& node = state_.nodes.get_node(id);
  node.permissions.observe_attributes(attributes);
  const struct stat converted = convert_node_attributes(node, attributes);
  if (node.last_attributes) *node.last_attributes = converted;
  fuse_reply_attr(take_handle(), &converted, /*attr_timeout=*/0);
  if (node.directory) state_.kernel_cache.record_use(id, KernelCache::UseKind::kGetattr);
}

void Request::try_reply_with_last_attributes(KernelNodeId id) {
  const KernelNode& node = state_.nodes.get_node(id);
  if (!node.last_attributes || is_snapshot_inode(node.inode)) return;
  // An open file is not reclaimed, so its export has changed.
  if (session_->is_inode_open(node.inode)) return;
  node.last_attributes->st_nlink = 0;
  fuse_reply_attr(take_handle(), node.last_attributes.get(), /*attr_timeout=*/0);
}

void Request::record_hidden_reference(KernelNodeId id, WatchKind kind) const {
  state_.nodes.mark_hidden_reference(id);
  if (state_.nodes.get_node(id).directory) state_.move_watcher.watch_directory(id, kind);
}

void Request::reply_with_data(std::string_view data) {
  fuse_reply_buf(take_handle(), data.data(), data.size());
}

}  // namespace reelfs::fuse
