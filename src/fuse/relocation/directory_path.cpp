#include "fuse/relocation/directory_path.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "client/session/directory_reader.h"
#include "protocol/export_operations.h"

namespace reelfs::fuse {
namespace {

Task<Result<std::string>> read_directory_name(client::Session& session, const NodeTable& nodes,
                                              const Credentials& credentials,
                                              const Attributes& directory) {
  if (const std::optional<KernelNodeId> id = nodes.find_directory(directory.inode)) {
    const std::string name = nodes.find_directory_state(*id)->location.name;
    const Result<Attributes> found = co_await session.lookup_entry(
        credentials, {directory.parent, name}, client::LookupDetail::kDirectoryIdentity);
    if (found ? found->inode == directory.inode : has_error(found, ErrorCode::kAccessDenied))
      co_return name;
  }
  client::DirectoryReader reader(session, credentials, directory.parent);
  while (true) {
    CO_ASSIGN_OR_RETURN(const auto entries, co_await reader.read_next_entries());
    if (entries.empty()) co_return make_error(ErrorCode::kNotFound);
    const auto entry = std::ranges::find(entries, directory.inode, &DirectoryEntry::inode);
    if (entry != entries.end()) co_return entry->name;
  }
}

}  // namespace

Task<Result<std::vector<std::string>>> read_directory_path(client::Session& session,
                                                           const NodeTable& nodes,
                                                           Credentials credentials, InodeId inode) {
  std::vector<std::string> names;
  absl::flat_hash_set<InodeId> visited_inodes;
  while (inode != kRootInode) {
    // Parents that were read at different instants can form a loop.
    if (!visited_inodes.insert(inode).second) co_return make_error(ErrorCode::kNotFound);
    CO_ASSIGN_OR_RETURN(const Attributes directory, co_await session.get_attributes(inode));
    if (directory.link_count == 0) co_return make_error(ErrorCode::kStaleInode);
    // A client that is limited to an export needs a capability for each directory but the root.
    if (directory.capability != Capability() && directory.parent != kRootInode &&
        session.get_client().get_capabilities().find_inode(directory.parent) == Capability()) {
      CO_RETURN_IF_ERROR(co_await session.call(GetParentRequest{inode}));
    }
    CO_ASSIGN_OR_RETURN(std::string name,
                        co_await read_directory_name(session, nodes, credentials, directory));
    names.push_back(std::move(name));
    inode = directory.parent;
  }
  std::ranges::reverse(names);
  co_return names;
}

}  // namespace reelfs::fuse
