#include "fuse/session_recovery.h"

#include <absl/container/flat_hash_set.h>

#include "fuse/operations/publication.h"

namespace reelfs::fuse {
namespace {

constexpr Duration kSessionRetryInterval = 5s;
// Bounds the memory of the requests. A handle that is used meanwhile is opened at once.
constexpr size_t kReopenConcurrency = 1024;

Task<> reopen_handles(MountState& state, std::shared_ptr<std::vector<HandleId>> ids) {
  while (!ids->empty()) {
    const HandleId id = ids->back();
    ids->pop_back();
    const FileHandle* handle = state.files.find_handle(id);
    // The handle's own calls return this error.
    if (handle != nullptr && handle->current->session->has_ended())
      static_cast<void>(co_await reopen_handle(state, id));
  }
}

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
  const auto ids = std::make_shared<std::vector<HandleId>>();
  TaskScope scope;
  while (!state.is_stopping) {
    const auto session = co_await state.sessions.obtain_session();
    if (!session) {
      co_await sleep_for(kSessionRetryInterval);
      continue;
    }
    for (const InodeId inode : state.sessions.get_lost_writes().get_pending_marks().list_inodes())
      scope.spawn_task(store_loss_mark(state, inode));
    *ids = state.files.list_ids();
    for (size_t count = std::min(ids->size(), kReopenConcurrency); count > 0; --count)
      scope.spawn_task(reopen_handles(state, ids));
    co_await (*session)->wait_until_ended();
    if (state.is_stopping) break;
    drop_pages_of_failed_handles(state);
  }
}

}  // namespace reelfs::fuse
