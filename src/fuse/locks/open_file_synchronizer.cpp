#include "fuse/locks/open_file_synchronizer.h"

#include <absl/container/flat_hash_set.h>
#include <spdlog/spdlog.h>

#include "fuse/kernel/kernel_request.h"
#include "fuse/page_cache/size_refresh.h"
#include "fuse/page_cache/stale_pages.h"
#include "fuse/page_cache/write_back.h"
#include "fuse/session_recovery.h"
#include "runtime/wait_for_all.h"

namespace reelfs::fuse {
namespace {

// Exceeds the longest outage that a session survives.
constexpr Duration kRefreshTimeout = 2min;
// Longer than a failover, so that an interruption seldom undoes a grant.
constexpr Duration kUninterruptibleDuration = 2s;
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
  KernelNode* node = state.nodes.find_node(id);
  if (node == nullptr) return;
  node->file_size.record_possible_reset();
  state.file_synchronizer.get_index().mark_changed(node->inode);
}

// False for the requests on a file that change neither it nor its locks. An open reports itself.
bool may_change_file(uint32_t opcode) {
  switch (opcode) {
    case FUSE_FLUSH:
    case FUSE_GETATTR:
    case FUSE_GETXATTR:
    case FUSE_LISTXATTR:
    case FUSE_LOOKUP:
    case FUSE_LSEEK:
    case FUSE_OPEN:
    case FUSE_READ:
    case FUSE_RELEASE:
      return false;
    default:
      return true;
  }
}

Task<Status> wait_for_result(Future<Status> result, const client::Interruption* interruption,
                             TimePoint deadline) {
  Duration interval = kUninterruptibleDuration;
  while (!co_await result.wait_for(std::exchange(interval, kInterruptionPollInterval))) {
    if (interruption != nullptr && interruption->is_requested())
      co_return make_error(ErrorCode::kInterrupted);
    if (get_loop().get_time() >= deadline) co_return make_error(ErrorCode::kTimeout);
  }
  co_return result.take_ready_value();
}

}  // namespace

Task<Status> OpenFileSynchronizer::refresh_other_files(KernelNodeId locked_node,
                                                       const client::Interruption* interruption) {
  ++refresh_count_;
  const Future<Status> result;
  TaskScope scope;
  scope.spawn_task(refresh_files(locked_node, result));
  co_return co_await wait_for_result(result, interruption, get_loop().get_time() + kRefreshTimeout);
}

Task<Status> OpenFileSynchronizer::wait_for_other_shards(KernelNodeId locked_node,
                                                         const client::Interruption& interruption) {
  const Future<Status> result;
  TaskScope scope;
  scope.spawn_task(probe_shards(locked_node, result));
  co_return co_await wait_for_result(result, &interruption, TimePoint::max());
}

Task<> OpenFileSynchronizer::probe_shards(KernelNodeId locked_node, Future<Status> result) {
  co_await confirm_current_files();
  std::set<ShardId> shards{get_home_shard(state_.nodes.get_node(locked_node).inode)};
  std::vector<Task<Result<SessionFilePointer>>> probes;
  for (const HandleId id : select_handles(locked_node)) {
    if (shards.insert(get_home_shard(state_.files.get_handle(id).current->file->get_inode()))
            .second)
      probes.push_back(read_file_attributes(state_, id));
  }
  // The refresh meets the same errors.
  co_await wait_for_all(std::move(probes));
  result.set_value(Status());
}

// Returns one handle of each node, from the current session if there is one.
std::vector<HandleId> OpenFileSynchronizer::select_handles(KernelNodeId locked_node) const {
  absl::flat_hash_map<KernelNodeId, HandleId> handles;
  for (const InodeId inode : index_.get_unverified_files()) {
    if (is_snapshot_inode(inode)) continue;
    for (const auto& [id, node] : index_.get_handles(inode)) {
      const FileHandle* handle = state_.files.find_handle(id);
      if (handle == nullptr || node == locked_node || has_failed_by_expiry(*handle)) continue;
      if (!handle->current->session->has_ended() || !handles.contains(node)) handles[node] = id;
    }
  }
  std::vector<HandleId> ids;
  ids.reserve(handles.size());
  for (const auto& [node, id] : handles) ids.push_back(id);
  return ids;
}

Task<> OpenFileSynchronizer::confirm_current_files() {
  if (!index_.has_current_files()) co_return;
  const std::shared_ptr<client::Session> session = state_.sessions.find_current_session();
  const bool has_lease = session && co_await session->get_cache().get_lease().acquire_lease();
  if (!has_lease || session->has_ended() || session->get_id() != attached_session_)
    index_.recall_all_keys();
}

Task<> OpenFileSynchronizer::refresh_files(KernelNodeId locked_node, Future<Status> result) {
  co_await running_opens_.wait_for_truncations();
  invalidate_truncated_sizes();
  co_await confirm_current_files();
  const std::vector<HandleId> ids = select_handles(locked_node);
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
  client::Session& session = *(*open)->session;
  const uint64_t change_counter =
      session.find_open_attributes(file.get_inode()).value_or(Attributes()).change_counter;
  CO_RETURN_IF_ERROR(co_await refresh_size(node, file));
  co_await refresh_pages(state_, node, file);
  mark_current_if_leased(node, session, change_counter);
  co_return Status();
}

Task<Status> OpenFileSynchronizer::finish_create(KernelNodeId node, pid_t thread_id) {
  const std::optional<RunningOpens::Open> create = running_opens_.take_create(node, thread_id);
  if (!create || create->create_refresh_count == refresh_count_) co_return Status();
  state_.nodes.get_node(node).file_size.record_request_of_thread(thread_id);
  record_possible_size_reset(state_, node);
  co_return co_await refresh_file(create->handle);
}

Task<Status> OpenFileSynchronizer::refresh_size(KernelNodeId node, const client::OpenFile& file) {
  const std::vector<RunningOpens::Open> opens = running_opens_.list_truncations(node);
  if (!opens.empty() && file.get_known_size() > 0) {
    std::vector<pid_t> thread_ids;
    thread_ids.reserve(opens.size());
    for (const RunningOpens::Open& open : opens) thread_ids.push_back(open.thread_id);
    // A caller can then be blocked by the inode lock, for which it is ahead of the second wait.
    co_await wait_for_thread_progress(state_.inspection_pool, std::move(thread_ids));
    co_await state_.file_notifier.wait_for_inode_lock(node);
    for (const RunningOpens::Open& open : opens) running_opens_.remove_open(node, open.handle);
    record_possible_size_reset(state_, node);
  }
  co_return co_await refresh_kernel_file_size(state_, node, file);
}

void OpenFileSynchronizer::mark_current_if_leased(KernelNodeId id, client::Session& session,
                                                  uint64_t change_counter) {
  KernelNode& node = state_.nodes.get_node(id);
  const CachedInode* cached =
      session.get_cache().get_values().find_inode(node.inode, LeaseScope::kContent);
  if (cached == nullptr || cached->attributes.change_counter != change_counter ||
      session.has_ended() || !node.file_size.is_confirmed(node.file_size.get_version()) ||
      node.file_size.get_unapplied_reply() != nullptr || node.page_cache.is_truncating() ||
      has_failed_writable_handle(state_, id))
    return;
  if (std::exchange(attached_session_, session.get_id()) != session.get_id()) {
    index_.recall_all_keys();
    session.get_cache().add_recall_handler(std::bind_front(&OpenFileIndex::apply_recalls, &index_));
  }
  index_.mark_current(node.inode,
                      make_inode_lease_key(cached->attributes, LeaseScope::kContent).directory);
}

void OpenFileSynchronizer::record_request(const char* request) {
  const fuse_in_header header = parse_request_header(request);
  if (may_change_file(header.opcode)) mark_changed(KernelNodeId(header.nodeid));
}

void OpenFileSynchronizer::mark_changed(KernelNodeId id) {
  if (const KernelNode* node = state_.nodes.find_node(id)) index_.mark_changed(node->inode);
}

void OpenFileSynchronizer::record_truncating_open(HandleId id, KernelNodeId node) {
  truncating_opens_[id] = node;
  mark_changed(node);
}

void OpenFileSynchronizer::record_handle_request(HandleId id) {
  if (const auto open = truncating_opens_.extract(id)) {
    running_opens_.remove_open(open.mapped(), id);
    record_possible_size_reset(state_, open.mapped());
  }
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
  for (const KernelNodeId node : writable_cache_.get_nodes()) {
    if (state_.nodes.get_node(node).inode == locked_inode) continue;
    uncollected_nodes_.insert(node);
    has_other_file = true;
  }
  if (!has_other_file) co_return;
  const Future<bool> completion = newest_collection_.emplace();
  const Semaphore::Permit permit = co_await collection_mutex_.acquire();
  std::vector<KernelNodeId> nodes(uncollected_nodes_.begin(), uncollected_nodes_.end());
  uncollected_nodes_.clear();
  if (const Status status = co_await collect_stores(nodes); !status) {
    spdlog::error(
        "cannot collect the stores to mappings before the release of a lock on inode {}: {}",
        locked_inode, describe_error(status.error()));
    // They must not be committed after the release.
    for (const KernelNodeId node : nodes)
      record_failed_write_back(state_, node, status.error().code);
  }
  completion.set_value(true);
}

Task<Status> OpenFileSynchronizer::collect_stores(std::vector<KernelNodeId> nodes) {
  // A concurrent release may have removed some.
  std::erase_if(nodes,
                [this](KernelNodeId id) { return !writable_cache_.get_nodes().contains(id); });
  const WritableCacheIndex::EmptyNodes empty_nodes =
      co_await writable_cache_.evict_idle_pages(nodes);
  std::vector<KernelNodeId> cached_nodes = nodes;
  std::erase_if(cached_nodes, [&](KernelNodeId id) { return empty_nodes.contains(id); });
  CO_RETURN_IF_ERROR(co_await collect_stores_of_files(state_, std::move(cached_nodes)));
  CO_RETURN_IF_ERROR(co_await collect_withheld_write_backs(state_, std::move(nodes)));
  writable_cache_.remove_nodes(empty_nodes);
  co_return Status();
}

Task<> OpenFileSynchronizer::wait_for_collections() {
  if (!newest_collection_ || newest_collection_->is_ready()) co_return;
  const Future<bool> completion = *newest_collection_;
  if (!co_await completion.wait_for(kCollectionWaitTimeout)) newest_collection_.reset();
}

}  // namespace reelfs::fuse
