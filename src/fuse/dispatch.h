// Runs libfuse's callbacks as coroutines. Each group of operations adds its callbacks to the table.
#pragma once

#include <fuse_lowlevel.h>

#include <utility>

#include "fuse/request.h"

namespace reelfs::fuse {

void add_namespace_operations(fuse_lowlevel_ops& operations);
void add_attribute_operations(fuse_lowlevel_ops& operations);
void add_directory_operations(fuse_lowlevel_ops& operations);
void add_file_operations(fuse_lowlevel_ops& operations);
void add_lock_operations(fuse_lowlevel_ops& operations);

inline MountState& get_mount_state(fuse_req_t handle) {
  return KernelConnection::get_state(fuse_req_userdata(handle));
}

template <typename Operation, typename... Arguments>
Task<> serve_request(MountState& state, fuse_req_t handle, Operation operation,
                     Arguments... arguments) {
  Request request(state, handle);
  if (state.is_stopping) co_return;
  state.lookups.record_request(state.kernel.get_request());
  const std::optional<pid_t> caller = find_cancellable_caller(state.kernel.get_request());
  Result<std::shared_ptr<client::Session>> session = state.sessions.find_live_session();
  if (!*session) session = co_await state.sessions.obtain_session();
  if (!session) {
    fuse_reply_err(request.take_handle(), EIO);
    co_return;
  }
  request.set_session(std::move(*session));
  const Status status = co_await state.killed_callers.watch_operation(
      caller, operation(request, std::move(arguments)...));
  if (request.is_answered()) co_return;
  fuse_reply_err(request.take_handle(), status ? 0 : convert_to_errno(status.error().code));
}

// Starts `operation(request, arguments...)`. libfuse's pointers are valid only during its callback,
// so the arguments must own their data.
template <typename Operation, typename... Arguments>
void dispatch_request(fuse_req_t handle, Operation operation, Arguments... arguments) {
  MountState& state = get_mount_state(handle);
  state.requests.spawn_task(serve_request(state, handle, operation, std::move(arguments)...));
}

}  // namespace reelfs::fuse
