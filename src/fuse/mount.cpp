#include "fuse/mount.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <csignal>
#include <fstream>

#include "fuse/daemon.h"
#include "fuse/mount_point.h"
#include "fuse/nodes/node_eviction.h"
#include "fuse/operations/dispatch.h"
#include "fuse/operations/write_operations.h"
#include "fuse/permissions/read_only_export.h"
#include "fuse/restart/foreground_link.h"
#include "fuse/restart/handover.h"
#include "fuse/restart/restart_request.h"
#include "fuse/session_recovery.h"
#include "runtime/future.h"
#include "runtime/real/blocked_signals.h"
#include "runtime/real/run_on_loop.h"

namespace reelfs::fuse {
namespace {

constexpr Duration kCloseTimeout = 30s;

void negotiate_features(void* /*user_data*/, fuse_conn_info* connection) {
  // An inode is never reused and a symbolic link never changes, so its target may be cached.
  // FUSE_CAP_AUTO_INVAL_DATA is left out: it would put a getattr before every read.
  // FUSE_CAP_ASYNC_DIO is left out too. It sends the parts of one append concurrently, and the
  // reply to a read then locks the caller's pages, whose holder can be waiting for this daemon.
  const unsigned features = FUSE_CAP_ASYNC_READ | FUSE_CAP_ATOMIC_O_TRUNC | FUSE_CAP_POSIX_LOCKS |
                            FUSE_CAP_FLOCK_LOCKS | FUSE_CAP_PARALLEL_DIROPS |
                            FUSE_CAP_HANDLE_KILLPRIV | FUSE_CAP_CACHE_SYMLINKS |
                            FUSE_CAP_EXPORT_SUPPORT | FUSE_CAP_POSIX_ACL | FUSE_CAP_DONT_MASK;
  connection->want = features & connection->capable;
  connection->max_write = std::min(connection->max_write, kMaximumTransferSize);
  connection->max_background = get_background_request_limit();
  connection->congestion_threshold = kCongestionThreshold;
}

fuse_lowlevel_ops build_operation_table() {
  fuse_lowlevel_ops operations = {.init = negotiate_features};
  add_namespace_operations(operations);
  add_attribute_operations(operations);
  add_directory_operations(operations);
  add_file_operations(operations);
  add_write_operations(operations);
  add_lock_operations(operations);
  return operations;
}

void stop_daemon() { kill(getpid(), SIGHUP); }

Task<Status> start_serving(MountState& state) {
  const auto session = co_await state.sessions.obtain_session(state.options.connect_timeout);
  if (!session) {
    co_return make_error(session.error().code, "cannot start a session in the cluster: {}",
                         describe_error(session.error()));
  }
  if (const uint32_t fingerprint = state.client.get_cluster_fingerprint(); fingerprint != 0)
    state.node_generation = fingerprint;
  const Status write_access = co_await (*session)->check_access({}, kRootInode, kAccessWrite);
  std::vector<std::string> flags = state.options.kernel_flags;
  if (has_error(write_access, ErrorCode::kReadOnly)) {
    state.is_read_only_by_export = std::ranges::count(flags, "ro") == 0;
    flags.emplace_back("ro");
  }
  co_return state.kernel.mount_device(state.options.mount_point, flags, build_operation_table(),
                                      stop_daemon);
}

Task<> close_and_report(std::shared_ptr<client::Session> session, Future<Status> outcome) {
  outcome.set_value(co_await session->close_session());
}

Task<Status> close_with_timeout(std::shared_ptr<client::Session> session) {
  const Future<Status> outcome;
  TaskScope scope;
  scope.spawn_task(close_and_report(std::move(session), outcome));
  if (co_await outcome.wait_for(kCloseTimeout)) co_return co_await outcome.take_value();
  co_return make_error(ErrorCode::kTimeout,
                       "the session was not closed within {} s; it will expire",
                       kCloseTimeout / 1s);
}

Task<Status> end_session(MountState& state) {
  state.is_stopping = true;
  auto session = state.sessions.find_current_session();
  if (!session) co_return Status();
  co_return co_await close_with_timeout(std::move(session));
}

Task<> stop_serving(MountState& state) {
  state.monitors.cancel_tasks();
  state.requests.cancel_tasks();
  co_await state.kernel_cache.stop_fills();
  co_await state.kernel.wait_for_workers();
}

// The kernel reads ahead 128 KiB at most, and FUSE can only lower that. Only root can raise it.
void raise_kernel_read_ahead(dev_t device) {
  std::ofstream(fmt::format("/sys/class/bdi/{}:{}/read_ahead_kb", major(device), minor(device)))
      << (kMaximumTransferSize >> 10);
}

// Returns after the kernel has processed the reply to FUSE_INIT, which sets the read-ahead.
Result<dev_t> read_device_number(const std::string& mount_point) {
  struct stat root = {};
  if (stat(mount_point.c_str(), &root) != 0) return make_system_error("stat", mount_point);
  return root.st_dev;
}

void start_background_work(MountState& state) {
  state.supervisor.set_abort_enabled(true);
  state.kernel_cache.enable_fills();
  state.monitors.spawn_task(recover_handles_after_expiries(state));
  state.monitors.spawn_task(evict_nodes_periodically(state, state.device));
  state.monitors.spawn_task(state.move_watcher.renew_lease_periodically());
  if (state.is_read_only_by_export)
    state.monitors.spawn_task(remount_when_export_is_writable(state));
}

Status start_new_mount(EventLoop& loop, MountState& state) {
  RETURN_IF_ERROR(run_task_on_loop(loop, start_serving(state)));
  const std::string& mount_point = state.options.mount_point;
  RETURN_IF_ERROR(state.kernel.attach_mount(mount_point));
  const Result<dev_t> device = read_device_number(mount_point);
  if (!device) {
    spdlog::warn("if this daemon is killed, calls on its mount can block until umount -f: {}",
                 describe_error(device.error()));
    return {};
  }
  raise_kernel_read_ahead(*device);
  if (state.is_read_only_by_export) clear_read_only_mount_flag(mount_point);
  run_on_loop(loop, [&] {
    state.device = *device;
    state.supervisor.start_process(state.kernel.get_descriptor(), *device);
    start_background_work(state);
  });
  run_task_on_loop(loop, state.kernel_cache.start_fills());
  return {};
}

Task<> resume_serving(MountState& state, const HandoverOffer& offer) {
  start_background_work(state);
  co_await resume_requests(state, offer);
}

// After umount -l or a move, the path can lead to another mount. Requires a live connection: after
// an unmount, the lookup would make autofs mount it again.
bool is_at_mount_point(const MountState& state) {
  return find_device_number(AT_FDCWD, state.options.mount_point) == state.device;
}

// The supervisor then acts as after a crash. An orderly end would fail the running calls at once.
[[noreturn]] void exit_to_supervisor(const MountState& state, const Status& close_status) {
  if (!close_status) spdlog::error("{}", describe_error(close_status.error()));
  spdlog::error("some changes are not committed; the supervisor fences them and marks their files");
  if (!state.kernel.has_ended() && is_at_mount_point(state))
    detach_mount(state.options.mount_point);
  spdlog::default_logger()->flush();
  _exit(EXIT_FAILURE);
}

Status stop_mount(EventLoop& loop, MountState& state) {
  Status status = run_task_on_loop(loop, end_session(state));
  // No change of a closed session can apply.
  if (status ? state.supervisor.has_marks() : state.supervisor.has_marks_or_fences())
    exit_to_supervisor(state, status);
  run_task_on_loop(loop, stop_serving(state));
  if (state.device != 0 && !state.kernel.has_ended() && !is_at_mount_point(state))
    run_on_loop(loop, [&] { state.kernel.disown_mount_point(); });
  return status;
}

// Otherwise the changes of other clients would wait for the end of the lease.
Task<> stop_replaced_daemon(MountState& state) {
  co_await state.sessions.release_leases();
  co_await state.kernel_cache.stop_fills();
}

enum class DaemonEnd : uint8_t { kStopped, kReplaced };

// `start_mount` makes the state serve requests.
Result<DaemonEnd> serve_mount(const MountOptions& options, const ProcessFactory& create_process,
                              const BlockedSignals& signals, ForegroundLink& link,
                              absl::FunctionRef<Status(EventLoop&, MountState&)> start_mount) {
  ASSIGN_OR_RETURN(const std::unique_ptr<RealProcess> process, create_process());
  EventLoop& loop = process->create_loop("mount");
  std::unique_ptr<MountState> state =
      run_on_loop(loop, [&] { return std::make_unique<MountState>(options, *process); });
  Status status = start_mount(loop, *state);
  run_on_loop(loop, [&] { link.start_watching(stop_daemon); });
  bool is_replaced = false;
  while (status && !is_replaced && signals.wait_for_signal() == kRestartSignal)
    is_replaced = replace_daemon(loop, *state, link.get_daemon_descriptor());
  if (is_replaced) {
    run_task_on_loop(loop, stop_replaced_daemon(*state));
  } else if (Status stop_status = stop_mount(loop, *state); status) {
    status = std::move(stop_status);
  }
  run_on_loop(loop, [&] {
    link.stop_watching();
    state.reset();
  });
  process->stop_threads();
  RETURN_IF_ERROR(status);
  return is_replaced ? DaemonEnd::kReplaced : DaemonEnd::kStopped;
}

Status serve_new_mount(const MountOptions& options, const ProcessFactory& create_process,
                       const std::function<void()>& report_ready) {
  const BlockedSignals signals = block_daemon_signals();
  ForegroundLink link;
  if (options.runs_in_foreground) RETURN_IF_ERROR(link.create_channel());
  const auto start_mount = [&](EventLoop& loop, MountState& state) {
    Status status = start_new_mount(loop, state);
    if (status) report_ready();
    return status;
  };
  ASSIGN_OR_RETURN(const DaemonEnd end,
                   serve_mount(options, create_process, signals, link, start_mount));
  if (end == DaemonEnd::kStopped || !options.runs_in_foreground) return {};
  return link.wait_for_last_daemon(signals);
}

}  // namespace

Status run_mount(const MountOptions& options, const ProcessFactory& create_process) {
  MountOptions resolved_options = options;
  ASSIGN_OR_RETURN(resolved_options.mount_point, prepare_mount_point(options.mount_point));
  if (options.runs_in_foreground) return serve_new_mount(resolved_options, create_process, [] {});
  return start_daemon([&](const std::function<void()>& report_ready) {
    return serve_new_mount(resolved_options, create_process, report_ready);
  });
}

Status resume_mount(const MountOptions& options, const ProcessFactory& create_process,
                    Predecessor& predecessor) {
  if (!options.runs_in_foreground) add_syslog_sink();
  ForegroundLink link(FileDescriptor(predecessor.offer.foreground_descriptor));
  bool has_mount = false;
  const auto start_mount = [&](EventLoop& loop, MountState& state) {
    take_over_mount(loop, state, predecessor, build_operation_table(), stop_daemon);
    has_mount = true;
    run_task_on_loop(loop, resume_serving(state, predecessor.offer));
    return Status();
  };
  const Result<DaemonEnd> end =
      serve_mount(options, create_process, block_daemon_signals(), link, start_mount);
  Status status = end ? Status() : make_error(end.error());
  if (!has_mount || end == DaemonEnd::kReplaced) return status;
  if (options.runs_in_foreground) {
    link.send_result(status);
  } else if (!status) {
    spdlog::error("{}", describe_error(status.error()));
  }
  return {};
}

}  // namespace reelfs::fuse
