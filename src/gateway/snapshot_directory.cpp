// The directory `.snapshot`, which no shard stores.
#include <set>

#include "gateway/namespace_reader.h"
#include "protocol/acl.h"
#include "protocol/snapshot_operations.h"
#include "runtime/wait_for_all.h"

namespace reelfs::gateway {
namespace {

constexpr size_t kConcurrentPathCheckCount = 64;

// Returns why the shard of `directory` does not have it in the snapshot with `tag`: kIoError if a
// forced recovery has discarded that snapshot, and otherwise kNotFound.
Task<Status> explain_missing_directory(ShardRouter& router, MapLease& map_lease, InodeId directory,
                                       SnapshotTag tag) {
  if (router.get_map().recovery_nonce == 0) co_return make_error(ErrorCode::kNotFound);
  const ShardId shard = get_home_shard(directory);
  CO_ASSIGN_OR_RETURN(const SnapshotEpoch epoch,
                      co_await router.call_leader(shard, GetSnapshotEpochRequest{shard, tag}));
  if (epoch != SnapshotEpoch()) co_return make_error(ErrorCode::kNotFound);
  // A shard also forgets a snapshot after its deletion.
  CO_RETURN_IF_ERROR(co_await map_lease.confirm_map());
  const auto& snapshots = router.get_map().snapshot_catalog.snapshots;
  const auto snapshot = std::ranges::find(snapshots, tag, &SnapshotInfo::tag);
  if (snapshot == snapshots.end() ||
      shard.value >= std::max(snapshot->shard_count, router.get_map().session_shard_count)) {
    co_return make_error(ErrorCode::kNotFound);
  }
  co_return make_error(ErrorCode::kIoError, "shard {} has lost snapshot {:?} in a forced recovery",
                       shard, snapshot->name);
}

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
  Permissions permissions = get_permissions(attributes);
  permissions.mode &= ACCESSPERMS;
  remove_write_rights(permissions);
  set_permissions(attributes, permissions);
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
  const SnapshotTag tag = snapshot->tag;
  Result<Attributes> attributes =
      co_await read_attributes(assign_snapshot_tag(entry.directory, tag));
  if (has_error(attributes, ErrorCode::kStaleInode)) {
    const Status cause =
        co_await explain_missing_directory(router_, map_lease_, entry.directory, tag);
    if (!has_error(cause, ErrorCode::kNotFound)) CO_RETURN_IF_ERROR(cause);
    co_return details;
  }
  CO_ASSIGN_OR_RETURN(details.attributes, std::move(attributes));
  co_return details;
}

Task<Status> NamespaceReader::check_snapshot_path(const Credentials& credentials, InodeId directory,
                                                  InodeId export_root) {
  Status access;
  if (export_root == kRootInode && credentials.user == kRootUser) co_return access;
  // The root is its own parent.
  std::set<InodeId> visited_inodes;
  for (InodeId inode = directory; visited_inodes.insert(inode).second;) {
    const Result<Attributes> attributes = co_await read_partial_attributes(inode);
    if (has_error(attributes, ErrorCode::kStaleInode)) break;
    CO_RETURN_IF_ERROR(attributes);
    if (access && inode != directory)
      access =
          check_access(credentials, get_permissions(*attributes), attributes->type, kAccessExecute);
    if (inode == export_root || get_live_inode(inode) == export_root) co_return access;
    inode = attributes->parent;
  }
  co_return make_error(ErrorCode::kNotFound);
}

Task<Result<Attributes>> NamespaceReader::read_snapshot_directory(
    ConfinedRequest<LookupRequest> request) {
  CO_ASSIGN_OR_RETURN(const Attributes attributes,
                      co_await look_up_entry(static_cast<const LookupRequest&>(request)));
  CO_RETURN_IF_ERROR(
      co_await check_snapshot_path(request.credentials, attributes.inode, request.export_root));
  co_return attributes;
}

// Omits the snapshots that are older than the directory, and those that the caller may not enter.
// Lists one that a forced recovery has discarded, so that its lookup reports the loss.
Task<Result<ReadDirectoryResponse>> NamespaceReader::read_snapshot_directory(
    ConfinedRequest<ReadDirectoryRequest> request) {
  CO_ASSIGN_OR_RETURN(const Attributes directory,
                      co_await describe_snapshot_directory(request.directory));
  CO_RETURN_IF_ERROR(
      check_access(request.credentials, get_permissions(directory), directory.type, kAccessRead));
  ReadDirectoryResponse page;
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
  const size_t entry_limit = std::max(request.entry_limit, 1U);
  // One entry beyond the limit shows that the page is not the last.
  for (size_t next = 0; next < candidates.size() && page.entries.size() <= entry_limit;) {
    std::vector<DirectoryEntry> entries;
    std::vector<Task<Status>> checks;
    for (; next < candidates.size() && checks.size() < kConcurrentPathCheckCount; ++next) {
      const InodeId inode = entries.emplace_back(std::move(candidates[next])).inode;
      checks.push_back(
          attributes.at(next)
              ? check_snapshot_path(request.credentials, inode, request.export_root)
              : explain_missing_directory(router_, map_lease_, inode, get_snapshot_tag(inode)));
    }
    const std::vector<Status> results = co_await wait_for_all(std::move(checks));
    for (size_t index = 0; index < entries.size(); ++index) {
      if (has_error(results[index], ErrorCode::kNotFound) ||
          has_error(results[index], ErrorCode::kAccessDenied))
        continue;
      if (!has_error(results[index], ErrorCode::kIoError)) CO_RETURN_IF_ERROR(results[index]);
      page.entries.push_back(std::move(entries[index]));
    }
  }
  page.is_last_page = page.entries.size() <= entry_limit;
  if (!page.is_last_page) page.entries.resize(entry_limit);
  co_return page;
}

}  // namespace reelfs::gateway
