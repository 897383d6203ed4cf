#include "fuse/session_recovery.h"

#include <absl/container/flat_hash_set.h>

#include "fuse/operations/publication.h"

namespace reelfs::fuse {
namespace {

constexpr Duration kSessionRetryInterval = 5s;

void drop_pages_of_failed_handles(MountState& state) {
  absl::flat_hash_set<KernelNodeId> nodes;
  for (const HandleId id : state.files.list_ids()) {
    const FileHandle& handle = state.files.get_handle(id);
    if (has_failed_by_expiry(handle) && nodes.insert(handle.node).second) {
      state.file_notifier.start_invalidation(handle.node, kWholeFile);
    }
  }
}

}  // namespace

bool has_failed_by_expiry(const FileHandle& handle) {
  return handle.current->session->has_ended() && !handle.current->file->is_replaceable();
}

Task<Status> reopen_handle(MountState& state, HandleId id) {
  // A copy, because the kernel may release the handle meanwhile.
  const FileHandle previous = state.files.get_handle(id);
  if (state.is_stopping || has_failed_by_expiry(previous)) {
    co_return make_error(ErrorCode::kSessionExpired);
  }
  CO_ASSIGN_OR_RETURN(const auto session, co_await state.sessions.obtain_session());
  auto file = co_await session->open_file(previous.credentials, previous.current->file->get_inode(),
                                          previous.options);
  if (!file) co_return make_error(ErrorCode::kSessionExpired);
  FileHandle* handle = state.files.find_handle(id);
  if (handle != nullptr && handle->current == previous.current) {
    if (has_failed_by_expiry(*handle)) co_return make_error(ErrorCode::kSessionExpired);
    handle->current = std::make_shared<SessionFile>(session, std::move(*file));
  }
  co_return Status();
}

Task<> recover_handles_after_expiries(MountState& state) {
  TaskScope scope;
  while (!state.is_stopping) {
    const auto session = co_await state.sessions.obtain_session();
    if (!session) {
      co_await sleep_for(kSessionRetryInterval);
      continue;
    }
    for (const InodeId inode : state.sessions.get_lost_writes().get_pending_marks().list_inodes())
      scope.spawn_task(store_loss_mark(state, inode));
    for (const HandleId id : state.files.list_ids()) {
      if (state.files.get_handle(id).current->session->has_ended()) {
        scope.spawn_task(reopen_handle(state, id));
      }
    }
    co_await (*session)->wait_until_ended();
    if (state.is_stopping) break;
    drop_pages_of_failed_handles(state);
  }
}

}  // namespace reelfs::fuse
