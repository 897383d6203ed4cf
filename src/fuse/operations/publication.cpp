#include "fuse/operations/publication.h"

#include <spdlog/spdlog.h>

#include <vector>

#include "fuse/operations/moved_files.h"
#include "fuse/page_cache/write_back.h"
#include "runtime/wait_for_all.h"

namespace reelfs::fuse {
namespace {

constexpr Duration kMarkPollInterval = 5ms;

bool was_seen_below(Request& request, InodeId file, InodeId directory) {
  MountState& state = request.get_state();
  const std::optional<KernelNodeId> file_node = state.nodes.find_file(file);
  if (!file_node) {
    return std::ranges::count(request.get_session()->get_lost_writes().get_last_path(file),
                              directory, &EntryName::directory) > 0;
  }
  const std::optional<KernelNodeId> directory_node = state.nodes.find_directory(directory);
  return directory_node &&
         state.nodes.may_be_ancestor(*directory_node,
                                     state.nodes.get_node(*file_node).last_file_name.parent);
}

// Returns the files with uncommitted or lost data that were not last seen below `directory`.
UncommittedFiles list_other_files(Request& request, InodeId directory) {
  MountState& state = request.get_state();
  UncommittedFiles files;
  for (const InodeId inode : request.get_session()->get_lost_writes().list_inodes()) {
    if (was_seen_below(request, inode, directory)) continue;
    files[inode] = {state.nodes.find_file(inode).value_or(KernelNodeId()),
                    request.read_credentials()};
  }
  for (const auto& [key, handle] : state.writable_handles) {
    const client::OpenFile& file = *handle->current->file;
    if (state.nodes.find_node(handle->node) != nullptr &&
        (file.has_buffered_writes() || may_have_dirty_pages(state, handle->node) ||
         request.get_session()->get_lost_writes().has_loss(file.get_inode())) &&
        !was_seen_below(request, file.get_inode(), directory)) {
      // A file's newest node is the last one.
      files[file.get_inode()] = {handle->node, handle->credentials};
    }
  }
  return files;
}

Task<Status> commit_directory(Request& request, InodeId directory) {
  MountState& state = request.get_state();
  const UncommittedFiles moved_files =
      co_await locate_or_commit_files(request, directory, list_other_files(request, directory));
  std::vector<KernelNodeId> nodes;
  std::vector<Task<Status>> commits;
  for (const auto& [key, handle] : state.writable_handles) {
    if (!nodes.empty() && nodes.back() == handle->node) continue;
    const InodeId inode = handle->current->file->get_inode();
    // The kernel can forget a node before the release of its handle is complete.
    if (state.nodes.find_node(handle->node) != nullptr && !moved_files.contains(inode) &&
        !state.nodes.may_contain_file(directory, handle->node)) {
      continue;
    }
    nodes.push_back(handle->node);
    const bool is_below = moved_files.contains(inode) || was_seen_below(request, inode, directory);
    commits.push_back(commit_file(request, handle->node, inode, is_below));
  }
  CO_RETURN_IF_ERROR(co_await collect_write_backs(state, std::move(nodes)));
  for (Status& status : co_await wait_for_all(std::move(commits))) {
    CO_RETURN_IF_ERROR(std::move(status));
  }
  client::LostWrites& losses = request.get_session()->get_lost_writes();
  Status status;
  for (const InodeId inode : losses.list_inodes()) {
    if (inode != directory && !moved_files.contains(inode)) {
      if (!was_seen_below(request, inode, directory)) continue;
      if (!co_await may_still_be_below(request, directory, inode)) continue;
    }
    if (Status loss = losses.report_loss(inode); !loss) status = std::move(loss);
  }
  co_return status;
}

}  // namespace

Task<Status> commit_before_link(Request& request, KernelNodeId node) {
  const InodeId inode = request.get_inode(node);
  CO_RETURN_IF_ERROR(co_await commit_file(request, node, inode, /*collects_stores=*/true));
  co_return request.get_session()->get_lost_writes().report_loss(inode);
}

Task<Result<InodeId>> commit_before_rename(Request& request, const KernelName& name,
                                           InodeId inode) {
  MountState& state = request.get_state();
  if (state.writable_handles.empty() && request.get_session()->get_lost_writes().is_empty()) {
    co_return inode;
  }
  if (inode == InodeId()) {
    const Result<Attributes> target = co_await request.get_session()->lookup_entry(
        request.read_credentials(), request.get_entry(name),
        client::LookupDetail::kDirectoryIdentity);
    // The rename reports its own error.
    if (!target) co_return inode;
    inode = target->inode;
  }
  if (const std::optional<KernelNodeId> node = state.nodes.find_file(inode)) {
    CO_RETURN_IF_ERROR(co_await commit_before_link(request, *node));
  } else {
    CO_RETURN_IF_ERROR(co_await commit_directory(request, inode));
  }
  co_return inode;
}

Task<> store_loss_mark(MountState& state, InodeId inode) {
  client::LostWrites& losses = state.sessions.get_lost_writes();
  while (losses.get_pending_marks().has_mark(inode) && !state.is_stopping) {
    const auto session = co_await state.sessions.obtain_session();
    if (!session) co_return;
    const Status status = co_await losses.get_pending_marks().store_mark(**session, inode);
    if (!has_error(status, ErrorCode::kSessionExpired)) co_return;
  }
  if (losses.get_pending_marks().has_mark(inode)) co_await wait_for_marks_of_stop(state);
}

Task<> wait_for_marks_of_stop(const MountState& state) {
  while (state.supervisor.has_marks()) co_await sleep_for(kMarkPollInterval);
}

Task<> finish_lost_writes(MountState& state, KernelNodeId node) {
  client::LostWrites& losses = state.sessions.get_lost_writes();
  const InodeId inode = state.nodes.get_node(node).inode;
  if (losses.has_loss(inode)) losses.set_last_path(inode, list_path_entries(state.nodes, node));
  co_await store_loss_mark(state, inode);
  // Later it could mark bytes that have been written again.
  if (losses.get_pending_marks().has_mark(inode)) {
    losses.get_pending_marks().discard_mark(inode);
    spdlog::error("inode {} has lost a write, but other clients can publish it", inode);
  }
}

}  // namespace reelfs::fuse
