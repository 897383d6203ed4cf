#include "admin/snapshot_diff.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include "admin/gateway_caller.h"
#include "admin/snapshot_completeness.h"
#include "admin/snapshot_history.h"
#include "protocol/inode_operations.h"
#include "protocol/namespace_operations.h"
#include "runtime/concurrency_limit.h"

namespace reelfs::admin {
namespace {

// rsync keeps an equal symbolic link or special file, and so its former hard links.
bool can_overwrite(FileType old_type, FileType new_type) {
  return old_type == new_type &&
         (old_type == FileType::kRegular || old_type == FileType::kDirectory);
}

class SnapshotComparison {
 public:
  SnapshotComparison(ClusterConnection& connection, SnapshotInfo earlier, SnapshotInfo later)
      : connection_(connection), earlier_(std::move(earlier)), later_(std::move(later)) {}

  Task<Result<SnapshotDiff>> compute_diff() {
    CO_RETURN_IF_ERROR(co_await check_snapshots());
    for (const auto table : {metadata::Table::kInode, metadata::Table::kPartitionCounters}) {
      CO_RETURN_IF_ERROR(co_await visit_history(connection_, table, [this](const auto& row) {
        if (earlier_.epoch <= row.epoch && row.epoch < later_.epoch)
          changed_inodes_.emplace(metadata::Key::parse_integer(row.key, 0));
      }));
    }
    std::vector<Task<Status>> searches;
    searches.reserve(changed_inodes_.size());
    for (const InodeId inode : changed_inodes_) searches.push_back(select_ancestors(inode));
    for (const Status& status :
         co_await wait_for_all_with_limit(std::move(searches), kNodeCallConcurrency))
      CO_RETURN_IF_ERROR(status);
    CO_RETURN_IF_ERROR(co_await compare_directory(kRootInode, kRootInode, ""));
    for (const auto& [inode, link_count] : unfound_link_counts_) {
      if (link_count <= 0) continue;
      changed_inodes_.insert(inode);
      lists_all_directories_ = true;
    }
    if (lists_all_directories_) {
      diff_ = {};
      CO_RETURN_IF_ERROR(co_await compare_directory(kRootInode, kRootInode, ""));
    }
    CO_RETURN_IF_ERROR(co_await check_snapshots());
    co_return std::move(diff_);
  }

 private:
  using Entries = std::map<std::string, DirectoryEntry>;

  // A shard that lacks one of the snapshots has no history of its changes.
  Task<Status> check_snapshots() {
    CO_ASSIGN_OR_RETURN(const auto incomplete, co_await find_incomplete_snapshots(connection_));
    for (const SnapshotEpoch epoch : {earlier_.epoch, later_.epoch}) {
      if (connection_.get_map().snapshot_catalog.has_epoch_ended(epoch))
        co_return make_error(ErrorCode::kNotFound, "a snapshot was deleted during the comparison");
      if (incomplete.contains(epoch))
        co_return make_error(ErrorCode::kCorruptData, "{}", incomplete.at(epoch));
    }
    co_return Status();
  }

  // Counts a listed link of a file. rsync preserves only the links between the paths that it gets.
  Task<Status> count_listed_link(const DirectoryEntry& entry) {
    const InodeId inode = get_live_inode(entry.inode);
    if (!unfound_link_counts_.contains(inode)) {
      std::optional<Attributes> attributes = entry.attributes;
      if (!attributes) {
        CO_ASSIGN_OR_RETURN(attributes,
                            co_await caller_.call_gateway(GetAttributesRequest{entry.inode}));
      }
      if (attributes->link_count <= 1) co_return Status();
      unfound_link_counts_[inode] = attributes->link_count;
    }
    --unfound_link_counts_[inode];
    co_return Status();
  }

  Task<Status> select_ancestors(InodeId inode) {
    while (selected_inodes_.insert(inode).second) {
      const Result<Attributes> attributes = co_await caller_.call_gateway(
          GetAttributesRequest{assign_snapshot_tag(inode, later_.tag)});
      if (!has_error(attributes, ErrorCode::kStaleInode)) CO_RETURN_IF_ERROR(attributes);
      if (!attributes || attributes->link_count == 0) break;
      // After a forced recovery, `parent` may lack the entry of a directory too.
      unfound_link_counts_[inode] =
          attributes->type == FileType::kDirectory ? 1 : attributes->link_count;
      inode = get_live_inode(attributes->parent);
    }
    co_return Status();
  }

  Task<Result<Entries>> list_entries(InodeId directory, SnapshotTag tag, bool with_attributes) {
    ReadDirectoryRequest request{.directory = assign_snapshot_tag(directory, tag),
                                 .with_attributes = with_attributes};
    Entries entries;
    for (bool is_last_page = false; !is_last_page;) {
      CO_ASSIGN_OR_RETURN(const ReadDirectoryResponse page, co_await caller_.call_gateway(request));
      for (const DirectoryEntry& entry : page.entries) {
        entries[entry.name] = entry;
        request.cookie = entry.cookie;
      }
      is_last_page = page.is_last_page;
    }
    co_return entries;
  }

  // `old_directory` is the one at this path in earlier_. `prefix` is empty or ends with a slash.
  Task<Status> compare_directory(std::optional<InodeId> old_directory, InodeId directory,
                                 std::string prefix) {
    ++diff_.listed_directory_count;
    unfound_link_counts_.erase(directory);
    Entries old_entries;
    if (old_directory) {
      CO_ASSIGN_OR_RETURN(old_entries, co_await list_entries(*old_directory, earlier_.tag,
                                                             /*with_attributes=*/false));
    }
    CO_ASSIGN_OR_RETURN(const Entries entries,
                        co_await list_entries(directory, later_.tag, /*with_attributes=*/true));
    // rsync copies the files of the root with it, so their other links must be listed too.
    const bool is_changed_root = directory == kRootInode && changed_inodes_.contains(directory);
    if (is_changed_root) diff_.changed_paths.emplace_back();
    for (const auto& [name, entry] : entries) {
      const InodeId inode = get_live_inode(entry.inode);
      const auto old_entry = old_entries.extract(name);
      const bool is_same = old_directory == directory && old_entry &&
                           get_live_inode(old_entry.mapped().inode) == inode;
      const bool is_directory = entry.type == FileType::kDirectory;
      std::optional<InodeId> old_subdirectory;
      if (old_entry && old_entry.mapped().type == FileType::kDirectory)
        old_subdirectory = get_live_inode(old_entry.mapped().inode);
      if (old_entry && !is_same && !can_overwrite(old_entry.mapped().type, entry.type))
        diff_.removed_paths.push_back(prefix + name);
      if (!is_same || changed_inodes_.contains(inode) || (is_changed_root && !is_directory)) {
        diff_.changed_paths.push_back(prefix + name);
        if (!is_directory) CO_RETURN_IF_ERROR(co_await count_listed_link(entry));
      }
      if (is_directory &&
          (!is_same || lists_all_directories_ || selected_inodes_.contains(inode))) {
        CO_RETURN_IF_ERROR(
            co_await compare_directory(old_subdirectory, inode, prefix + name + "/"));
      }
    }
    for (const auto& [name, entry] : old_entries) diff_.removed_paths.push_back(prefix + name);
    co_return Status();
  }

  ClusterConnection& connection_;
  GatewayCaller caller_{connection_};
  const SnapshotInfo earlier_;
  const SnapshotInfo later_;
  // Those that are newer than earlier_ need not be here.
  absl::flat_hash_set<InodeId> changed_inodes_;
  // changed_inodes_ and their ancestors in later_.
  absl::flat_hash_set<InodeId> selected_inodes_;
  absl::flat_hash_map<InodeId, int64_t> unfound_link_counts_;
  bool lists_all_directories_ = false;
  SnapshotDiff diff_;
};

}  // namespace

Task<Result<SnapshotDiff>> compare_snapshots(ClusterConnection& connection,
                                             std::string earlier_name, std::string later_name) {
  const SnapshotInfo* const earlier =
      connection.get_map().snapshot_catalog.find_snapshot(earlier_name);
  const SnapshotInfo* const later = connection.get_map().snapshot_catalog.find_snapshot(later_name);
  if (earlier == nullptr || later == nullptr)
    co_return make_error(ErrorCode::kNotFound, "no snapshot has the name {:?}",
                         earlier == nullptr ? earlier_name : later_name);
  if (earlier->epoch > later->epoch)
    co_return make_error(ErrorCode::kInvalidArgument, "snapshot {:?} is newer than {:?}",
                         earlier_name, later_name);
  SnapshotComparison comparison(connection, *earlier, *later);
  co_return co_await comparison.compute_diff();
}

}  // namespace reelfs::admin
