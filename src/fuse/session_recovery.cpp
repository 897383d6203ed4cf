#include "fuse/session_recovery.h"

#include <absl/container/flat_hash_set.h>

#include <functional>

#include "fuse/write_back.h"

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
  return handle.is_superseded ||
         (handle.current->session->has_ended() && !handle.current->file->is_replaceable());
}

bool may_have_expired_stores(MountState& state, KernelNodeId id) {
  return state.nodes.get_node(id).is_superseded ||
         has_writable_handle_with(state, id, [](const FileHandle& handle) {
           return is_readable_handle(handle) && has_failed_by_expiry(handle);
         });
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

void supersede_expired_node(MountState& state, InodeId inode) {
  const std::optional<KernelNodeId> id = state.nodes.find_inode(inode);
  // The mappings of a working handle must share their pages with those of later opens.
  if (!id || !may_have_expired_stores(state, *id) ||
      has_writable_handle_with(state, *id, std::not_fn(has_failed_by_expiry))) {
    return;
  }
  for (const auto& [key, handle] : state.writable_handles) handle->is_superseded |= key.first == id;
  state.nodes.supersede_file(*id);
}

Task<> drop_pages_of_other_nodes(MountState& state, KernelNodeId id, ByteSpan span) {
  for (const KernelNodeId other_id : state.nodes.list_other_nodes(id)) {
    const auto invalidation = state.file_notifier.start_invalidation(other_id, span);
    // A write can keep its own pages locked, so two nodes must not wait for each other.
    if (other_id < id) co_await invalidation->get_completion().get_value();
  }
}

Task<> recover_handles_after_expiries(MountState& state) {
  TaskScope scope;
  while (!state.is_stopping) {
    const auto session = co_await state.sessions.obtain_session();
    if (!session) {
      co_await sleep_for(kSessionRetryInterval);
      continue;
    }
    for (const HandleId id : state.files.list_ids()) {
      if (state.files.get_handle(id).current->session->has_ended()) {
        scope.spawn_task(reopen_handle(state, id));
      }
    }
    co_await (*session)->wait_until_ended();
    if (!state.is_stopping) drop_pages_of_failed_handles(state);
  }
}

}  // namespace reelfs::fuse
