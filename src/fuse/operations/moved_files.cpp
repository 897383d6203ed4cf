#include "fuse/operations/moved_files.h"

#include <absl/container/flat_hash_set.h>

#include <vector>

#include "fuse/page_cache/write_back.h"
#include "runtime/wait_for_all.h"

namespace reelfs::fuse {
namespace {

// Saves the search if the paths can be checked quickly.
constexpr Duration kDirectorySearchDelay = 100ms;

Task<Result<UncommittedFiles>> search_directory_tree(Request& request, InodeId root,
                                                     const UncommittedFiles& files) {
  const Credentials credentials = request.read_credentials();
  UncommittedFiles found_files;
  absl::flat_hash_set<InodeId> seen_directories = {root};
  for (std::vector<InodeId> directories = {root}; !directories.empty();) {
    client::DirectoryReader reader(*request.get_session(), credentials, directories.back());
    directories.pop_back();
    while (found_files.size() < files.size()) {
      CO_ASSIGN_OR_RETURN(const auto entries, co_await reader.read_next_entries());
      if (entries.empty()) break;
      for (const DirectoryEntry& entry : entries) {
        if (entry.type == FileType::kDirectory && seen_directories.insert(entry.inode).second) {
          directories.push_back(entry.inode);
        } else if (const auto file = files.find(entry.inode); file != files.end()) {
          found_files.insert(*file);
        }
      }
    }
  }
  co_return found_files;
}

// True if the file has no link, or its only one is at its last known path.
Task<bool> has_known_location(Request& request, InodeId inode, const UncommittedFile& file) {
  NodeTable& nodes = request.get_state().nodes;
  const Result<Attributes> attributes = co_await request.get_session()->get_attributes(inode);
  if (has_error(attributes, ErrorCode::kStaleInode) || (attributes && attributes->link_count == 0))
    co_return true;
  if (!attributes || attributes->link_count > 1) co_return false;
  const std::vector<EntryName> path =
      nodes.find_node(file.node) != nullptr
          ? list_path_entries(nodes, file.node)
          : request.get_session()->get_lost_writes().get_last_path(inode);
  for (size_t index = 0; index < path.size(); ++index) {
    const Result<Attributes> target = co_await request.get_session()->lookup_entry(
        file.credentials, path[index], client::LookupDetail::kDirectoryIdentity);
    if (!target || target->inode != (index + 1 < path.size() ? path[index + 1].directory : inode))
      co_return false;
  }
  co_return !path.empty();
}

// Returns true if the file may have moved, and has lost a write.
Task<bool> commit_if_moved(Request& request, InodeId inode, const UncommittedFile& file) {
  if (co_await has_known_location(request, inode, file)) co_return false;
  const Status status = co_await commit_file(request, file.node, inode, /*collects_stores=*/true);
  co_return !status || request.get_session()->get_lost_writes().has_loss(inode);
}

Task<> commit_moved_files(Request& request, InodeId directory, const UncommittedFiles& files,
                          Future<UncommittedFiles> result) {
  std::vector<Task<bool>> commits;
  for (const auto& [inode, file] : files) commits.push_back(commit_if_moved(request, inode, file));
  const auto failures = co_await wait_for_all(std::move(commits));
  UncommittedFiles failed_files;
  for (size_t index = 0; const auto& file : files) {
    if (failures[index++]) failed_files.insert(file);
  }
  result.set_value(
      (co_await search_directory_tree(request, directory, failed_files)).value_or(failed_files));
}

Task<> search_after_delay(Request& request, InodeId directory, const UncommittedFiles& files,
                          Future<UncommittedFiles> result) {
  co_await sleep_for(kDirectorySearchDelay);
  Result<UncommittedFiles> found_files = co_await search_directory_tree(request, directory, files);
  if (found_files) result.set_value(std::move(*found_files));
}

}  // namespace

std::vector<EntryName> list_path_entries(NodeTable& nodes, KernelNodeId id) {
  const KernelName& name = nodes.get_node(id).last_file_name;
  const std::optional<KernelPath> path = nodes.find_path(name.parent);
  if (!path) return {};
  std::vector<EntryName> entries;
  InodeId directory = kRootInode;
  for (size_t index = 0; index < path->names.size(); ++index) {
    entries.push_back({directory, path->names[index]});
    directory = nodes.get_node(path->nodes[index]).inode;
  }
  entries.push_back({directory, name.name});
  return entries;
}

Task<UncommittedFiles> locate_or_commit_files(Request& request, InodeId directory,
                                              UncommittedFiles files) {
  if (files.empty()) co_return files;
  const Future<UncommittedFiles> result;
  TaskScope scope;
  scope.spawn_task(commit_moved_files(request, directory, files, result));
  scope.spawn_task(search_after_delay(request, directory, files, result));
  co_return co_await result.take_value();
}

Task<bool> may_still_be_below(Request& request, InodeId directory, InodeId inode) {
  const Result<Attributes> attributes = co_await request.get_session()->get_attributes(inode);
  if (has_error(attributes, ErrorCode::kStaleInode) ||
      (attributes && attributes->link_count == 0)) {
    co_return false;
  }
  const KernelNodeId node = request.get_state().nodes.find_file(inode).value_or(KernelNodeId());
  const UncommittedFiles files = {{inode, {node, request.read_credentials()}}};
  if (co_await has_known_location(request, inode, files.at(inode))) co_return true;
  const auto found_files = co_await search_directory_tree(request, directory, files);
  co_return !found_files || !found_files->empty();
}

}  // namespace reelfs::fuse
