// Runs libfuse's callbacks as coroutines. Each group of operations adds its callbacks to the table.
#pragma once

#include <fuse_lowlevel.h>

#include <utility>

#include "fuse/kernel/kernel_request.h"
#include "fuse/kernel/request.h"
#include "fuse/operations/publication.h"
#include "fuse/relocation/moved_directory.h"

namespace reelfs::fuse {

void add_namespace_operations(fuse_lowlevel_ops& operations);
void add_attribute_operations(fuse_lowlevel_ops& operations);
void add_directory_operations(fuse_lowlevel_ops& operations);
void add_file_operations(fuse_lowlevel_ops& operations);
void add_lock_operations(fuse_lowlevel_ops& operations);

inline MountState& get_mount_state(fuse_req_t handle) {
  return KernelConnection::get_state(fuse_req_userdata(handle));
}

// Each permission check of the kernel begins with a getattr, unless its directory has an attribute
// timeout. The daemon's own walks can hold the kernel's locks.
inline bool may_begin_permission_check(const MountState& state, const fuse_in_header& header) {
  if (header.opcode != FUSE_LOOKUP && header.opcode != FUSE_OPENDIR &&
      header.opcode != FUSE_GETXATTR) {
    return header.opcode == FUSE_GETATTR;
  }
  const KernelDirectory* directory = state.nodes.find_directory_state(KernelNodeId(header.nodeid));
  return directory != nullptr &&
         directory->attribute_timeout_end > read_kernel_time() - kLeaseDuration &&
         !is_own_thread(static_cast<pid_t>(header.pid));
}

template <typename Operation, typename... Arguments>
Task<> serve_request(MountState& state, fuse_req_t handle, Operation operation,
                     Arguments... arguments) {
  Request request(state, handle);
  const fuse_in_header header = parse_request_header(state.kernel.get_request());
  const uint32_t opcode = header.opcode;
  if (state.is_stopping) {
    if (opcode == FUSE_FLUSH || opcode == FUSE_FSYNC) co_await wait_for_marks_of_stop(state);
    co_return;
  }
  state.lookups.record_request(state.kernel.get_request());
  state.invisible_renames.record_request(state.kernel.get_request());
  const auto relocation = state.placeholders.record_request(state.kernel.get_request());
  const KillAction kill_action = choose_kill_action(state.kernel.get_request());
  const bool has_caller = kill_action != KillAction::kNone;
  const bool is_change = is_change_request(state.kernel.get_request());
  Status status;
  // These use only the session of their handle.
  if (opcode != FUSE_FLUSH && opcode != FUSE_RELEASE) {
    status = state.parent_verifier.admit_request(state.kernel.get_request());
    if (auto session = state.sessions.find_live_session()) request.set_session(std::move(session));
    if (status && (!request.get_session() || !request.is_caller_visible())) {
      status = co_await state.killed_callers.watch_operation(request, has_caller,
                                                             request.prepare_operation());
    }
    const KernelNodeId node_id(header.nodeid);
    if (const KernelNode* node = state.nodes.find_node(node_id);
        status && node != nullptr && SnapshotEpochs::has_epoch(node->inode)) {
      status = co_await state.killed_callers.watch_operation(
          request, has_caller, state.snapshot_epochs.check_node(*request.get_session(), node_id));
    }
    if (status && (header.uid == 0 || header.gid == 0) &&
        may_begin_permission_check(state, header)) {
      status = co_await state.killed_callers.watch_operation(
          request, has_caller, request.get_session()->refresh_root_squashing());
    }
    if (status && request.requires_groups(opcode)) {
      status =
          co_await state.killed_callers.watch_operation(request, has_caller, request.load_groups());
    }
  }
  if (opcode == FUSE_GETATTR && state.kernel_cache.has_barrier() &&
      state.nodes.get_node(KernelNodeId(header.nodeid)).directory) {
    co_await state.kernel_cache.wait_for_barrier();
  }
  if (status && relocation) {
    status = co_await state.killed_callers.watch_operation(
        request, has_caller, wait_for_relocation(request, *relocation));
  }
  if (status && is_change) status = co_await state.lost_locks.check_change(request);
  if (status) {
    status = co_await state.killed_callers.watch_operation(
        request, kill_action == KillAction::kCancel, operation(request, std::move(arguments)...));
  }
  if (opcode == FUSE_GETATTR && has_error(status, ErrorCode::kStaleInode))
    request.try_reply_with_last_attributes(KernelNodeId(header.nodeid));
  if (has_error(status, ErrorCode::kReadOnly) && request.get_session() &&
      request.get_session()->may_have_export())
    co_await state.kernel_cache.record_read_only_refusal();
  if (!request.is_answered()) request.reply_with_status(opcode, status);
}

// Starts `operation(request, arguments...)`. libfuse's pointers are valid only during its callback,
// so the arguments must own their data.
template <typename Operation, typename... Arguments>
void dispatch_request(fuse_req_t handle, Operation operation, Arguments... arguments) {
  MountState& state = get_mount_state(handle);
  state.requests.spawn_task(serve_request(state, handle, operation, std::move(arguments)...));
}

}  // namespace reelfs::fuse
