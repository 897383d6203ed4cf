#include "fuse/mount.h"

#include <fcntl.h>
#include <pthread.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>

#include <csignal>
#include <fstream>

#include "fuse/daemon.h"
#include "fuse/kernel/connection_watchdog.h"
#include "fuse/mount_point.h"
#include "fuse/nodes/node_eviction.h"
#include "fuse/operations/dispatch.h"
#include "fuse/operations/write_operations.h"
#include "fuse/permissions/read_only_export.h"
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

Task<Status> start_serving(MountState& state, pthread_t main_thread) {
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
    if (state.is_read_only_by_export)
      state.requests.spawn_task(remount_when_export_is_writable(state));
    flags.emplace_back("ro");
  }
  co_return state.kernel.mount_device(state.options.mount_point, flags, build_operation_table(),
                                      [main_thread] { pthread_kill(main_thread, SIGHUP); });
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

Task<Status> stop_serving(MountState& state) {
  state.is_stopping = true;
  Status status;
  if (auto session = state.sessions.find_current_session()) {
    status = co_await close_with_timeout(std::move(session));
  }
  state.requests.cancel_tasks();
  co_await state.kernel.wait_for_workers();
  co_return status;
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

Status serve_mount(const MountOptions& options, const ProcessFactory& create_process,
                   const std::function<void()>& report_ready) {
  const BlockedSignals stop_signals{SIGTERM, SIGINT, SIGHUP};
  ASSIGN_OR_RETURN(const std::unique_ptr<RealProcess> process, create_process());
  EventLoop& loop = process->create_loop("mount");
  std::unique_ptr<MountState> state =
      run_on_loop(loop, [&] { return std::make_unique<MountState>(options, *process); });

  const Status start_status = run_task_on_loop(loop, start_serving(*state, pthread_self()));
  const Result<dev_t> device =
      start_status.and_then([&] { return read_device_number(options.mount_point); });
  if (device) {
    raise_kernel_read_ahead(*device);
    if (state->is_read_only_by_export) clear_read_only_mount_flag(options.mount_point);
    run_on_loop(loop, [&] {
      state->device = *device;
      state->requests.spawn_task(recover_handles_after_expiries(*state));
      state->requests.spawn_task(evict_nodes_periodically(*state, *device));
      state->requests.spawn_task(state->move_watcher.renew_lease_periodically());
    });
  }
  if (start_status) {
    const auto watchdog = device.and_then(ConnectionWatchdog::start_watchdog);
    if (!watchdog) {
      spdlog::warn("if this daemon is killed, calls on {} can block until umount -f: {}",
                   options.mount_point, describe_error(watchdog.error()));
    }
    report_ready();
    stop_signals.wait_for_signal();
  }
  const Status stop_status = run_task_on_loop(loop, stop_serving(*state));
  // After umount -l or a move, the path can lead to another mount. After an unmount, its lookup
  // would make autofs mount it again.
  if (device && !state->kernel.has_ended() &&
      find_device_number(AT_FDCWD, options.mount_point) != *device)
    run_on_loop(loop, [&] { state->kernel.disown_mount_point(); });
  run_on_loop(loop, [&] { state.reset(); });
  process->stop_threads();
  return start_status ? stop_status : start_status;
}

}  // namespace

Status run_mount(const MountOptions& options, const ProcessFactory& create_process) {
  MountOptions resolved_options = options;
  ASSIGN_OR_RETURN(resolved_options.mount_point, prepare_mount_point(options.mount_point));
  if (options.runs_in_foreground) return serve_mount(resolved_options, create_process, [] {});
  return start_daemon([&](const std::function<void()>& report_ready) {
    return serve_mount(resolved_options, create_process, report_ready);
  });
}

}  // namespace reelfs::fuse
