// The directory `.snapshot`, which no shard stores.
#include "gateway/namespace_reader.h"

namespace reelfs::gateway {
namespace {

constexpr uint16_t kSnapshotDirectoryModeMask = 0555;

}  // namespace

Task<Result<Attributes>> NamespaceReader::describe_snapshot_directory(InodeId directory) {
  CO_RETURN_IF_ERROR(co_await map_lease_.confirm_map());
  const InodeId parent = get_live_inode(directory);
  CO_ASSIGN_OR_RETURN(Attributes attributes, co_await read_partial_attributes(parent));
  if (attributes.type != FileType::kDirectory || attributes.link_count == 0)
    co_return make_error(ErrorCode::kStaleInode);
  const ClusterMap& map = router_.get_map();
  const auto& snapshots = map.snapshot_catalog.snapshots;
  attributes.inode = assign_snapshot_tag(parent, kSnapshotDirectoryTag);
  attributes.parent = parent;
  attributes.mode &= kSnapshotDirectoryModeMask;
  attributes.link_count = 1;
  attributes.change_time = snapshots.empty() ? WallTime() : snapshots.back().creation_time;
  attributes.modification_time = attributes.change_time;
  attributes.change_counter = map.version.value;
  attributes.has_partial_times = false;
  co_return attributes;
}

Task<Result<std::optional<Attributes>>> NamespaceReader::find_snapshot_directory(InodeId parent) {
  const auto has_snapshots = [&] { return !router_.get_map().snapshot_catalog.snapshots.empty(); };
  if (!has_snapshots()) CO_RETURN_IF_ERROR(co_await map_lease_.confirm_map());
  if (!has_snapshots()) co_return std::nullopt;
  co_return co_await describe_snapshot_directory(parent);
}

Task<Result<metadata::EntryDetails>> NamespaceReader::look_up_snapshot(EntryName entry) {
  CO_ASSIGN_OR_RETURN(const Attributes directory,
                      co_await describe_snapshot_directory(entry.directory));
  metadata::EntryDetails details{get_permissions(directory)};
  const SnapshotInfo* const snapshot = router_.get_map().snapshot_catalog.find_snapshot(entry.name);
  if (snapshot == nullptr) co_return details;
  Result<Attributes> attributes =
      co_await read_attributes(assign_snapshot_tag(entry.directory, snapshot->tag));
  if (has_error(attributes, ErrorCode::kStaleInode)) co_return details;
  CO_ASSIGN_OR_RETURN(details.attributes, std::move(attributes));
  co_return details;
}

Task<Result<bool>> NamespaceReader::is_snapshot_exported(InodeId directory, InodeId export_root) {
  const auto read_ancestor = [this](InodeId inode) { return read_partial_attributes(inode); };
  Result<bool> is_inside = co_await is_inside_export(directory, export_root, read_ancestor);
  if (has_error(is_inside, ErrorCode::kStaleInode)) co_return false;
  co_return is_inside;
}

Task<Result<Attributes>> NamespaceReader::read_snapshot_directory(
    ConfinedRequest<LookupRequest> request) {
  CO_ASSIGN_OR_RETURN(const Attributes attributes,
                      co_await look_up_entry(static_cast<const LookupRequest&>(request)));
  CO_ASSIGN_OR_RETURN(const bool is_exported,
                      co_await is_snapshot_exported(attributes.inode, request.export_root));
  if (!is_exported) co_return make_error(ErrorCode::kNotFound);
  co_return attributes;
}

// Omits the snapshots that are older than the directory.
Task<Result<ReadDirectoryResponse>> NamespaceReader::read_snapshot_directory(
    ConfinedRequest<ReadDirectoryRequest> request) {
  CO_ASSIGN_OR_RETURN(const Attributes directory,
                      co_await describe_snapshot_directory(request.directory));
  CO_RETURN_IF_ERROR(
      check_access(request.credentials, get_permissions(directory), directory.type, kAccessRead));
  ReadDirectoryResponse page{.is_last_page = true};
  metadata::ReadInodesRequest query;
  std::vector<DirectoryEntry> candidates;
  for (const SnapshotInfo& snapshot : router_.get_map().snapshot_catalog.snapshots) {
    const DirectoryCookie cookie = make_cookie(NameHash(snapshot.epoch.value), 0);
    if (cookie <= request.cookie) continue;
    query.inodes.push_back(assign_snapshot_tag(request.directory, snapshot.tag));
    candidates.push_back({snapshot.name, query.inodes.back(), FileType::kDirectory, {}, cookie});
  }
  CO_ASSIGN_OR_RETURN(
      const auto attributes,
      co_await router_.call_leader(get_home_shard(request.directory), std::move(query)));
  for (size_t index = 0; index < candidates.size() && page.is_last_page; ++index) {
    if (!attributes.at(index)) continue;
    CO_ASSIGN_OR_RETURN(const bool is_exported, co_await is_snapshot_exported(
                                                    candidates[index].inode, request.export_root));
    if (!is_exported) continue;
    page.is_last_page = page.entries.size() < std::max(request.entry_limit, 1U);
    if (page.is_last_page) page.entries.push_back(std::move(candidates[index]));
  }
  co_return page;
}

}  // namespace reelfs::gateway
