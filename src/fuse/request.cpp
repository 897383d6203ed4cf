#include "fuse/request.h"

#include <spdlog/spdlog.h>

#include "fuse/conversions.h"
#include "fuse/kernel_request.h"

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

}  // namespace

Request::~Request() {
  if (!is_answered()) fuse_reply_err(handle_, ENOTCONN);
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
  CO_ASSIGN_OR_RETURN(resolved_groups_, co_await resolve_user_groups(
                                            state_.name_service, get_primary_credentials().user));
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

Credentials Request::read_credentials() const {
  Credentials credentials = get_primary_credentials();
  // No check of root depends on its groups.
  if (credentials.user != kRootUser) {
    credentials.supplementary_groups =
        is_caller_visible() ? state_.groups.read_groups(get_thread_id()) : resolved_groups_;
  }
  return credentials;
}

Task<Result<std::shared_ptr<SessionFile>>> Request::obtain_file(HandleId id) {
  FileHandle& handle = state_.files.get_handle(id);
  if (const auto refresh = std::exchange(handle.unconfirmed_refresh, std::nullopt)) {
    state_.nodes.get_node(handle.node).page_cache.confirm_refresh(*refresh);
  }
  const std::shared_ptr<SessionFile> previous = handle.current;
  if (!previous->session->has_ended()) co_return previous;
  if (state_.is_stopping || !previous->file->is_replaceable())
    co_return make_error(ErrorCode::kSessionExpired);

  CO_ASSIGN_OR_RETURN(auto session, co_await state_.sessions.obtain_session());
  set_session(std::move(session));
  auto file =
      co_await session_->open_file(handle.credentials, previous->file->get_inode(), handle.options);
  if (!file) co_return make_error(ErrorCode::kSessionExpired);
  if (handle.current == previous) {
    handle.current = std::make_shared<SessionFile>(session_, std::move(*file));
  }
  co_return handle.current;
}

fuse_entry_param Request::register_entry(const KernelName& name,
                                         const Attributes& attributes) const {
  const KernelNodeId id = state_.nodes.add_lookup(name, attributes);
  const fuse_entry_param entry{
      .ino = id.value, .generation = state_.node_generation, .attr = convert_to_stat(attributes)};
  KernelNode& node = state_.nodes.get_node(id);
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
  send_entry({.ino = state_.nodes.add_lookup(name, attributes).value,
              .attr = convert_to_stat(attributes)});
}

void Request::send_entry(fuse_entry_param entry) {
  entry.generation = state_.node_generation;
  if (expects_hidden_reference_) record_hidden_reference(KernelNodeId(entry.ino));
  if (const auto directory = state_.nodes.find_directory(InodeId(entry.attr.st_ino)))
    state_.nodes.get_directory(*directory).add_recent_thread(get_thread_id());
  if (fuse_reply_entry(take_handle(), &entry) != 0) {
    state_.nodes.forget_lookups(KernelNodeId(entry.ino), 1);
  }
}

void Request::reply_with_attributes(KernelNodeId id, const Attributes& attributes) {
  state_.nodes.get_node(id).permissions.observe_attributes(attributes);
  const struct stat converted = convert_to_stat(attributes);
  fuse_reply_attr(take_handle(), &converted, /*attr_timeout=*/0);
}

void Request::record_hidden_reference(KernelNodeId id) const {
  KernelNode& node = state_.nodes.get_node(id);
  node.may_have_hidden_reference = true;
  if (node.directory && !state_.move_watcher.is_watched(id))
    state_.move_watcher.watch_directory(id, read_credentials());
}

void Request::reply_with_data(std::string_view data) {
  fuse_reply_buf(take_handle(), data.data(), data.size());
}

}  // namespace reelfs::fuse
