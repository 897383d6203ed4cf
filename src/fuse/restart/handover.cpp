#include "fuse/restart/handover.h"

#include <spdlog/spdlog.h>
#include <sys/wait.h>

#include <csignal>

#include "fuse/restart/restart_request.h"
#include "fuse/restart/saved_state.h"
#include "runtime/real/run_on_loop.h"

namespace reelfs::fuse {
namespace {

// Beyond MountOptions::connect_timeout.
constexpr Duration kSuccessorStartTimeout = 10s;
constexpr Duration kDrainTimeout = 20s;
// Calls wait for a successor that hangs. A partial send restarts this timeout.
constexpr Duration kStateTransferTimeout = 5s;

Result<std::shared_ptr<client::Session>> find_transferable_session(MountState& state) {
  std::shared_ptr<client::Session> session = state.sessions.find_current_session();
  if (!session) return make_error(ErrorCode::kSessionExpired, "its session has expired");
  for (const HandleId id : state.files.list_ids()) {
    if (const SessionFile& open = *state.files.get_handle(id).current; open.session != session) {
      return make_error(ErrorCode::kSessionExpired,
                        "inode {} is still open in an expired session; close it first",
                        open.file->get_inode());
    }
  }
  return session;
}

Result<HandoverOffer> make_offer(MountState& state) {
  ASSIGN_OR_RETURN(const auto session, find_transferable_session(state));
  if (state.device == 0) return make_error(ErrorCode::kIoError, "its device number is unknown");
  HandoverOffer offer{
      .command = state.options.command,
      .device = state.device,
      .device_descriptor = state.kernel.get_descriptor(),
      .initialization_request = state.kernel.get_initialization_request(),
      .session = session->get_id(),
      .session_capability = state.client.get_capabilities().find_session(session->get_id()),
      .restart_request_id = *state.restart_request_id,
      .has_bound_root = state.kernel.get_bound_root().is_enabled()};
  offer.command.mount_point = state.options.mount_point;
  return offer;
}

bool has_pending_stop_signal() {
  sigset_t signals;
  sigpending(&signals);
  sigdelset(&signals, kRestartSignal);
  return sigisemptyset(&signals) == 0;
}

// Blocks the event loop, so that nothing changes the state after it has been saved.
Status transfer_mount(MountState& state, HandoverChannel& channel, const HandoverOffer& offer) {
  ASSIGN_OR_RETURN(const auto session, find_transferable_session(state));
  if (session->get_id() != offer.session)
    return make_error(ErrorCode::kSessionExpired, "its session has expired");
  channel.set_timeout(kStateTransferTimeout);
  RETURN_IF_ERROR(channel.send_message(save_mount_state(state)));
  RETURN_IF_ERROR(channel.receive_status());
  if (has_pending_stop_signal()) return make_error(ErrorCode::kInterrupted, "it is being stopped");
  state.supervisor.set_abort_enabled(false);
  if (Status status = channel.send_value(Status()); !status) {
    state.supervisor.set_abort_enabled(true);
    return status;
  }
  state.is_stopping = true;
  state.kernel.abandon_device();
  state.monitors.cancel_tasks();
  session->abandon_session();
  return {};
}

// Starts the work that is missing.
bool is_mount_idle(MountState& state) {
  const bool has_no_timeouts = state.kernel_cache.try_end_timeouts();
  const std::shared_ptr<client::Session> session = state.sessions.find_current_session();
  return (!session || session->try_finish_changes()) && has_no_timeouts &&
         state.requests.is_empty();
}

Task<Status> drain_and_transfer(MountState& state, HandoverChannel& channel,
                                const HandoverOffer& offer) {
  const TimePoint start_time = get_loop().get_time();
  state.kernel_cache.set_paused(true);
  const bool is_drained = co_await state.request_gate.drain_requests(
      [&state] { return is_mount_idle(state); }, kDrainTimeout);
  const TimePoint drain_time = get_loop().get_time();
  Status status = is_drained ? transfer_mount(state, channel, offer)
                             : make_error(ErrorCode::kTimeout,
                                          "its running requests have not finished within {} s",
                                          kDrainTimeout / 1s);
  if (status) {
    spdlog::info("passed {} to a new daemon: drain {} ms, transfer of {} nodes {} ms",
                 state.options.mount_point, (drain_time - start_time) / 1ms,
                 state.nodes.get_node_count(), (get_loop().get_time() - drain_time) / 1ms);
  } else {
    state.kernel_cache.set_paused(false);
    state.request_gate.end_drain();
  }
  co_return status;
}

Status converse_with_successor(EventLoop& loop, MountState& state, HandoverChannel& channel,
                               const HandoverOffer& offer) {
  channel.set_timeout(state.options.connect_timeout + kSuccessorStartTimeout);
  RETURN_IF_ERROR(channel.send_value(offer));
  RETURN_IF_ERROR(channel.receive_status());
  return run_task_on_loop(loop, drain_and_transfer(state, channel, offer));
}

Status run_handover(EventLoop& loop, MountState& state, int foreground_descriptor) {
  ASSIGN_OR_RETURN(HandoverOffer offer, run_on_loop(loop, [&] { return make_offer(state); }));
  offer.foreground_descriptor = foreground_descriptor;
  ASSIGN_OR_RETURN(auto channels, HandoverChannel::create_pair());
  ASSIGN_OR_RETURN(const pid_t successor, spawn_successor(offer, std::move(channels.second)));
  Status status = converse_with_successor(loop, state, channels.first, offer);
  if (!status) {
    kill(successor, SIGKILL);
    waitpid(successor, nullptr, 0);
  }
  return status;
}

Task<Status> adopt_offered_session(MountState& state, const HandoverOffer& offer) {
  const Status status = co_await state.sessions.adopt_session(
      offer.session, offer.session_capability, state.options.connect_timeout);
  if (has_error(status, ErrorCode::kUnauthenticated)) {
    co_return make_error(status.error().code,
                         "the credentials of {} must have the name, the role and the export of the "
                         "previous ones: {}",
                         offer.command.config_path, describe_error(status.error()));
  }
  if (has_error(status, ErrorCode::kNotSupported))
    co_return make_error(status.error().code, "the cluster has nodes of a release before 0.5.0");
  if (!status) {
    co_return make_error(status.error().code, "the new daemon cannot continue the session: {}",
                         describe_error(status.error()));
  }
  // The first request can be a create below a default ACL that only the predecessor has read.
  static_cast<void>(co_await state.client.confirm_acl_support());
  co_return Status();
}

Status converse_with_predecessor(EventLoop& loop, MountState& state, Predecessor& predecessor,
                                 const fuse_lowlevel_ops& operations, Callback on_unmount) {
  const HandoverOffer& offer = predecessor.offer;
  HandoverChannel& channel = predecessor.channel;
  RETURN_IF_ERROR(run_task_on_loop(loop, adopt_offered_session(state, offer)));
  RETURN_IF_ERROR(run_on_loop(loop, [&] {
    state.device = offer.device;
    if (offer.has_bound_root) state.kernel.get_bound_root().adopt_child();
    Status status = state.kernel.adopt_device(offer.device_descriptor, offer.initialization_request,
                                              operations, std::move(on_unmount));
    // A later fork would keep a copy of the loaded state.
    if (status) state.supervisor.start_process(offer.device_descriptor, offer.device);
    return status;
  }));
  RETURN_IF_ERROR(channel.send_value(Status()));
  ASSIGN_OR_RETURN(const std::string saved_state, channel.receive_message());
  RETURN_IF_ERROR(run_on_loop(loop, [&] { return load_mount_state(state, saved_state); }));
  RETURN_IF_ERROR(channel.send_value(Status()));
  return channel.receive_status();
}

}  // namespace

bool replace_daemon(EventLoop& loop, MountState& state, int foreground_descriptor) {
  if (!run_on_loop(loop, [&] { return state.restart_request_id.has_value(); })) return false;
  const Status status = run_handover(loop, state, foreground_descriptor);
  if (status) return true;
  spdlog::warn("the daemon of {} was not replaced: {}", state.options.mount_point,
               describe_error(status.error()));
  run_on_loop(loop, [&] {
    reply_to_restart_request(state.kernel.get_descriptor(),
                             *std::exchange(state.restart_request_id, std::nullopt), status);
  });
  return false;
}

void take_over_mount(EventLoop& loop, MountState& state, Predecessor& predecessor,
                     const fuse_lowlevel_ops& operations, Callback on_unmount) {
  const Status status =
      converse_with_predecessor(loop, state, predecessor, operations, std::move(on_unmount));
  if (status) return;
  std::ignore = predecessor.channel.send_value(status);
  // An orderly stop would close the session and unmount.
  _exit(EXIT_FAILURE);
}

Task<> resume_requests(MountState& state, const HandoverOffer& offer) {
  const std::shared_ptr<client::Session> session = state.sessions.find_current_session();
  session->start_keep_alives();
  state.move_watcher.attach_session(*session);
  state.request_gate.end_drain();
  state.kernel.watch_device();
  co_await state.kernel_cache.start_fills();
  reply_to_restart_request(offer.device_descriptor, offer.restart_request_id, Status());
}

}  // namespace reelfs::fuse
