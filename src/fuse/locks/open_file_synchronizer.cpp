#include "fuse/locks/open_file_synchronizer.h"

#include <absl/container/flat_hash_set.h>
#include <spdlog/spdlog.h>

#include "fuse/page_cache/size_refresh.h"
#include "fuse/page_cache/stale_pages.h"
#include "fuse/page_cache/write_back.h"
#include "fuse/session_recovery.h"
#include "runtime/wait_for_all.h"

namespace reelfs::fuse {
namespace {

constexpr Duration kInterruptionPollInterval = 100ms;
// A collection can wait for an unavailable file.
constexpr Duration kCollectionWaitTimeout = 1s;

// True if the error of an attribute read means that every request for the file fails too.
bool is_file_inaccessible(ErrorCode code) {
  return code == ErrorCode::kSessionExpired || code == ErrorCode::kStaleInode ||
         code == ErrorCode::kAccessDenied;
}

// The returned file keeps its session, and makes it remember the attributes.
Task<Result<SessionFilePointer>> read_file_attributes(MountState& state, HandleId id) {
  SessionFilePointer open = state.files.get_handle(id).current;
  if (open->session->has_ended()) {
    CO_RETURN_IF_ERROR(co_await reopen_handle(state, id));
    if (const FileHandle* handle = state.files.find_handle(id)) open = handle->current;
  }
  CO_RETURN_IF_ERROR(co_await open->session->get_attributes(open->file->get_inode()));
  co_return open;
}

void record_possible_size_reset(MountState& state, KernelNodeId id) {
  if (KernelNode* node = state.nodes.find_node(id)) node->file_size.record_possible_reset();
}

}  // namespace

Task<Status> OpenFileSynchronizer::refresh_other_files(KernelNodeId locked_node, Duration timeout,
                                                       const client::Interruption* interruption) {
  const TimePoint deadline = get_loop().get_time() + timeout;
  const Future<Status> result;
  TaskScope scope;
  scope.spawn_task(refresh_files(select_handles(locked_node), result));
  while (!co_await result.wait_for(kInterruptionPollInterval)) {
    if (interruption != nullptr && interruption->is_requested())
      co_return make_error(ErrorCode::kInterrupted);
    if (get_loop().get_time() >= deadline) co_return make_error(ErrorCode::kTimeout);
  }
  co_return result.take_ready_value();
}

// Returns one handle of each node, from the current session if there is one.
std::vector<HandleId> OpenFileSynchronizer::select_handles(KernelNodeId locked_node) const {
  absl::flat_hash_map<KernelNodeId, HandleId> handles;
  for (const HandleId id : state_.files.list_ids()) {
    const FileHandle& handle = state_.files.get_handle(id);
    if (handle.node == locked_node || has_failed_by_expiry(handle) ||
        is_snapshot_inode(handle.current->file->get_inode())) {
      continue;
    }
    if (!handle.current->session->has_ended() || !handles.contains(handle.node))
      handles[handle.node] = id;
  }
  std::vector<HandleId> ids;
  ids.reserve(handles.size());
  for (const auto& [node, id] : handles) ids.push_back(id);
  return ids;
}

Task<> OpenFileSynchronizer::refresh_files(std::vector<HandleId> ids, Future<Status> result) {
  std::vector<Task<Status>> refreshes;
  refreshes.reserve(ids.size());
  for (const HandleId id : ids) refreshes.push_back(refresh_file(id));
  Status status;
  for (Status& outcome : co_await wait_for_all(std::move(refreshes))) {
    if (!outcome) status = std::move(outcome);
  }
  result.set_value(std::move(status));
}

Task<Status> OpenFileSynchronizer::refresh_file(HandleId id) {
  // The kernel can release the handle and forget the node meanwhile.
  const KernelNodeId node = state_.files.get_handle(id).node;
  const SessionFilePointer previous = state_.files.get_handle(id).current;
  const NodePin pin(state_.nodes, node);
  const Result<SessionFilePointer> open = co_await read_file_attributes(state_, id);
  // A grant that has waited here usually finds the file refreshed by another one.
  const Semaphore::Permit permit = co_await refresh_permits_.acquire();
  if (!open) {
    if (!is_file_inaccessible(open.error().code)) co_return make_error(open.error());
    previous->file->invalidate_content();
    co_await drop_cached_pages(state_, node);
    co_return Status();
  }
  client::OpenFile& file = *(*open)->file;
  CO_RETURN_IF_ERROR(co_await refresh_kernel_file_size(state_, node, file));
  co_await refresh_pages(state_, node, file);
  co_return Status();
}

void OpenFileSynchronizer::record_handle_request(HandleId id) {
  if (const auto open = truncating_opens_.extract(id))
    record_possible_size_reset(state_, open.mapped());
}

void OpenFileSynchronizer::invalidate_truncated_sizes() {
  for (const auto& [id, node] : truncating_opens_) record_possible_size_reset(state_, node);
  std::erase_if(truncating_opens_, [this](const auto& open) {
    return state_.files.find_handle(open.first) == nullptr;
  });
}

Task<> OpenFileSynchronizer::collect_other_stores(InodeId locked_inode) {
  if (state_.is_stopping) co_return;
  bool has_other_file = false;
  for (const auto& [key, handle] : state_.writable_handles) {
    if (handle->current->file->get_inode() == locked_inode ||
        !may_have_dirty_pages(state_, handle->node))
      continue;
    uncollected_nodes_.insert(handle->node);
    has_other_file = true;
  }
  if (!has_other_file) co_return;
  const Future<bool> completion = newest_collection_.emplace();
  const Semaphore::Permit permit = co_await collection_mutex_.acquire();
  std::vector<KernelNodeId> nodes(uncollected_nodes_.begin(), uncollected_nodes_.end());
  uncollected_nodes_.clear();
  if (const Status status = co_await collect_stores_of_files(state_, nodes); !status) {
    spdlog::error(
        "cannot collect the stores to mappings before the release of a lock on inode {}: {}",
        locked_inode, describe_error(status.error()));
    // They must not be committed after the release.
    for (const KernelNodeId node : nodes)
      record_failed_write_back(state_, node, status.error().code);
  }
  completion.set_value(true);
}

Task<> OpenFileSynchronizer::wait_for_collections() {
  if (!newest_collection_ || newest_collection_->is_ready()) co_return;
  const Future<bool> completion = *newest_collection_;
  if (!co_await completion.wait_for(kCollectionWaitTimeout)) newest_collection_.reset();
}

}  // namespace reelfs::fuse
