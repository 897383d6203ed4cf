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

// Longer than a failover, which therefore drops no pages.
constexpr Duration kAttributeReadTimeout = 2s;
// A collection can wait for an unavailable file.
constexpr Duration kCollectionWaitTimeout = 1s;

// `file` keeps the session, and makes it remember the attributes.
Task<> read_file_attributes(MountState& state, HandleId id, SessionFilePointer file,
                            Future<SessionFilePointer> result) {
  if (file->session->has_ended()) {
    static_cast<void>(co_await reopen_handle(state, id));
    if (const FileHandle* handle = state.files.find_handle(id)) file = handle->current;
  }
  const bool is_read =
      (co_await file->session->get_attributes(file->file->get_inode())).has_value();
  result.set_value(is_read ? std::move(file) : nullptr);
}

}  // namespace

Task<> OpenFileSynchronizer::refresh_other_files(KernelNodeId locked_node) {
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
  std::vector<Task<>> refreshes;
  refreshes.reserve(handles.size());
  for (const auto& [node, id] : handles) refreshes.push_back(refresh_file(id));
  co_await wait_for_all(std::move(refreshes));
}

Task<> OpenFileSynchronizer::refresh_file(HandleId id) {
  // The kernel can release the handle and forget the node meanwhile.
  const KernelNodeId node = state_.files.get_handle(id).node;
  const SessionFilePointer previous = state_.files.get_handle(id).current;
  const NodePin pin(state_.nodes, node);
  const SessionFilePointer open = co_await try_read_attributes(node, id);
  if (!open) {
    // Reads of the file then wait for its shard, and the lock call need not.
    previous->file->invalidate_content();
    co_return co_await drop_pages_around_reads(state_, node);
  }
  const client::BaseVersion version = co_await open->file->obtain_base_version();
  // A failure is logged, and must not fail a lock that may be unrelated to the file.
  if (!state_.nodes.get_node(node).page_cache.find_refresh(version))
    static_cast<void>(co_await refresh_kernel_file_size(state_, node, *open->file));
  co_await refresh_pages(state_, node, *open->file);
}

Task<SessionFilePointer> OpenFileSynchronizer::try_read_attributes(KernelNodeId node, HandleId id) {
  if (unavailable_nodes_.contains(node)) co_return nullptr;
  const Future<SessionFilePointer> result;
  state_.requests.spawn_task(
      read_file_attributes(state_, id, state_.files.get_handle(id).current, result));
  if (co_await result.wait_for(kAttributeReadTimeout)) co_return result.take_ready_value();
  state_.requests.spawn_task(mark_unavailable_until(node, result));
  co_return nullptr;
}

Task<> OpenFileSynchronizer::mark_unavailable_until(KernelNodeId node,
                                                    Future<SessionFilePointer> result) {
  unavailable_nodes_.insert(node);
  co_await result.get_value();
  unavailable_nodes_.erase(node);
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
  if (const Status status = co_await collect_stores_of_files(state_, std::move(nodes)); !status) {
    spdlog::error(
        "cannot collect the stores to mappings before the release of a lock on inode {}: {}",
        locked_inode, describe_error(status.error()));
  }
  completion.set_value(true);
}

Task<> OpenFileSynchronizer::wait_for_collections() {
  if (!newest_collection_ || newest_collection_->is_ready()) co_return;
  const Future<bool> completion = *newest_collection_;
  if (!co_await completion.wait_for(kCollectionWaitTimeout)) newest_collection_.reset();
}

}  // namespace reelfs::fuse
