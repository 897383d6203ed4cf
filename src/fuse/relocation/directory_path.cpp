#include "fuse/relocation/directory_path.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "client/session/directory_reader.h"
#include "protocol/export_operations.h"
#include "protocol/location_operations.h"

namespace reelfs::fuse {
namespace {

// Returns credentials that the export accepts and that have `access_mask` for `directory`. Reads
// with those can be leased, unlike FindDirectoryNameRequest.
Task<Result<Credentials>> select_reader(client::Session& session, InodeId directory,
                                        uint8_t access_mask) {
  if (!session.squashes_root()) co_return Credentials{kRootUser};
  CO_ASSIGN_OR_RETURN(const Permissions permissions,
                      co_await session.get_directory_permissions(directory));
  for (const UserId user : {permissions.user, UserId(kAnonymousId)}) {
    Credentials credentials{user, permissions.group};
    squash_root(credentials);
    if (check_access(credentials, permissions, FileType::kDirectory, access_mask))
      co_return credentials;
  }
  co_return make_error(ErrorCode::kAccessDenied);
}

// `link.entry.name` is tried first, unless it is empty. The same holds for the next function.
Task<Result<EntryName>> search_as_reader(client::Session& session, DirectoryLink link) {
  const InodeId parent = link.entry.directory;
  if (!link.entry.name.empty()) {
    const Result<Attributes> found = co_await look_up_as_reader(session, link.entry);
    if (found && found->inode == link.inode) co_return link.entry;
  }
  CO_ASSIGN_OR_RETURN(const Credentials credentials,
                      co_await select_reader(session, parent, kAccessRead));
  client::DirectoryReader reader(session, credentials, parent);
  while (true) {
    CO_ASSIGN_OR_RETURN(const auto entries, co_await reader.read_next_entries());
    if (entries.empty()) co_return make_error(ErrorCode::kNotFound);
    const auto entry = std::ranges::find(entries, link.inode, &DirectoryEntry::inode);
    if (entry != entries.end()) co_return EntryName{parent, entry->name};
  }
}

// Returns the parent of `link.inode`, which suffices for `..`. The name is that of `link`, unless
// it is empty or a lookup refutes it. The substitute is too long for the servers.
Task<Result<EntryName>> read_parent_only(client::Session& session, DirectoryLink link) {
  CO_ASSIGN_OR_RETURN(const Attributes attributes, co_await session.get_attributes(link.inode));
  if (attributes.link_count == 0) co_return make_error(ErrorCode::kNotFound);
  const EntryName entry{attributes.parent, link.entry.name};
  if (!entry.name.empty()) {
    const Result<Attributes> found = co_await look_up_as_reader(session, entry);
    if (found ? found->inode == link.inode : has_error(found, ErrorCode::kAccessDenied))
      co_return entry;
  }
  co_return EntryName{attributes.parent,
                      fmt::format(".reelfs-private-{:0{}}", link.inode.value, kMaximumNameLength)};
}

Task<Result<EntryName>> search_at_gateway(client::Session& session, DirectoryLink link) {
  FindDirectoryNameRequest request{link.inode, link.entry.name};
  auto response = co_await session.call(request);
  while (response && response->name.empty()) {
    request.cookie = response->cookie;
    response = co_await session.call(request);
  }
  if (response) co_return EntryName{response->attributes.inode, std::move(response->name)};
  if (!has_error(response, ErrorCode::kNotSupported) &&
      !has_error(response, ErrorCode::kAccessDenied))
    co_return make_error(response.error());
  co_return co_await read_parent_only(session, std::move(link));
}

}  // namespace

DirectoryLink get_known_link(const KernelDirectory& directory) {
  return {{directory.parent_inode, directory.location.name}, directory.attributes.inode};
}

Task<Result<Attributes>> look_up_as_reader(client::Session& session, EntryName entry) {
  // A substitute name is valid only while the parent cannot be listed.
  const uint8_t access_mask = entry.name.size() > kMaximumNameLength ? kAccessRead : kAccessExecute;
  CO_ASSIGN_OR_RETURN(Credentials credentials,
                      co_await select_reader(session, entry.directory, access_mask));
  co_return co_await session.lookup_entry(std::move(credentials), std::move(entry),
                                          client::LookupDetail::kDirectoryPermissions);
}

Task<Result<Attributes>> look_up_link(client::Session& session, DirectoryLink link) {
  Result<Attributes> found = co_await look_up_as_reader(session, link.entry);
  if (!has_error(found, ErrorCode::kAccessDenied)) co_return found;
  if (link.inode == InodeId()) co_return make_error(ErrorCode::kNotFound);
  CO_ASSIGN_OR_RETURN(const EntryName entry, co_await search_at_gateway(session, link));
  if (entry.directory != link.entry.directory || entry.name != link.entry.name)
    co_return make_error(ErrorCode::kNotFound);
  co_return co_await session.get_attributes(link.inode);
}

Task<Result<DirectoryPath>> read_directory_path(client::Session& session, const NodeTable& nodes,
                                                InodeId inode) {
  DirectoryPath path;
  absl::flat_hash_set<InodeId> visited_inodes;
  while (inode != kRootInode) {
    // Parents that were read at different instants can form a loop.
    if (!visited_inodes.insert(inode).second) co_return make_error(ErrorCode::kNotFound);
    const Result<Attributes> directory = co_await session.get_attributes(inode);
    if (directory ? directory->link_count == 0 : has_error(directory, ErrorCode::kStaleInode))
      co_return make_error(path.empty() ? ErrorCode::kStaleInode : ErrorCode::kNotFound);
    CO_RETURN_IF_ERROR(directory);
    // A client that is limited to an export needs a capability for each directory but the root.
    if (directory->capability != Capability() && directory->parent != kRootInode &&
        session.get_client().get_capabilities().find_inode(directory->parent) == Capability()) {
      CO_RETURN_IF_ERROR(co_await session.call(GetParentRequest{inode}));
    }
    DirectoryLink link{{directory->parent}, inode};
    if (const std::optional<KernelNodeId> id = nodes.find_directory(inode))
      link.entry.name = nodes.find_directory_state(*id)->location.name;
    Result<EntryName> entry = co_await search_as_reader(session, link);
    // The gateway also tells a removed parent from one that has left the export.
    if (has_error(entry, ErrorCode::kAccessDenied) || has_error(entry, ErrorCode::kStaleInode))
      entry = co_await search_at_gateway(session, link);
    CO_ASSIGN_OR_RETURN(link.entry, std::move(entry));
    inode = link.entry.directory;
    path.push_back(std::move(link));
  }
  std::ranges::reverse(path);
  co_return path;
}

}  // namespace reelfs::fuse
