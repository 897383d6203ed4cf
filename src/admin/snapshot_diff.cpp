#include "admin/snapshot_diff.h"

#include <absl/container/flat_hash_map.h>

#include "admin/gateway_caller.h"
#include "admin/row_scan.h"
#include "admin/snapshot_completeness.h"
#include "admin/snapshot_history.h"
#include "metadata/directory_rows.h"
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

// Each pass lists the directories of the earlier ones too, but reports only what they have not.
enum class DiffPass : uint8_t { kChangedDirectories, kLinkDirectories, kAllDirectories, kNever };
using InodePasses = absl::flat_hash_map<InodeId, DiffPass>;

DiffPass find_pass(const InodePasses& passes, InodeId inode, DiffPass default_pass) {
  const auto position = passes.find(inode);
  return position == passes.end() ? default_pass : position->second;
}

class SnapshotComparison {
 public:
  SnapshotComparison(ClusterConnection& connection, SnapshotInfo earlier, SnapshotInfo later,
                     PathVisitor visit_changed_path)
      : connection_(connection),
        earlier_(std::move(earlier)),
        later_(std::move(later)),
        visit_changed_path_(std::move(visit_changed_path)) {}

  Task<Result<SnapshotDiff>> compute_diff() {
    CO_RETURN_IF_ERROR(co_await check_snapshots());
    std::vector<InodeId> inodes;
    for (const auto table : {metadata::Table::kInode, metadata::Table::kPartitionCounters}) {
      CO_RETURN_IF_ERROR(co_await visit_history(connection_, table, [&](const auto& row) {
        const InodeId inode(metadata::Key::parse_integer(row.key, 0));
        if (earlier_.epoch <= row.epoch && row.epoch < later_.epoch &&
            changed_inodes_.emplace(inode, pass_).second)
          inodes.push_back(inode);
      }));
    }
    CO_RETURN_IF_ERROR(co_await process_stack(inodes, &SnapshotComparison::select_ancestors));
    CO_RETURN_IF_ERROR(co_await compare_trees());
    // The ancestors of a surplus name are recorded nowhere.
    const bool may_have_surplus_names =
        !later_.has_correct_link_counts && connection_.get_map().recovery_nonce != 0;
    for (const DiffPass pass : {DiffPass::kLinkDirectories, DiffPass::kAllDirectories}) {
      pass_ = pass;
      for (const auto& [inode, link_count] : unfound_link_counts_) {
        if (link_count <= 0) continue;
        changed_inodes_.emplace(inode, pass);
        inodes.push_back(inode);
      }
      if (inodes.empty() && !may_have_surplus_names) break;
      if (pass == DiffPass::kLinkDirectories)
        CO_RETURN_IF_ERROR(
            co_await process_stack(inodes, &SnapshotComparison::select_link_directories));
      CO_RETURN_IF_ERROR(co_await compare_trees());
    }
    CO_RETURN_IF_ERROR(co_await check_snapshots());
    std::ranges::sort(diff_.changed_paths);
    std::ranges::sort(diff_.removed_paths);
    co_return std::move(diff_);
  }

 private:
  static constexpr uint32_t kWorkersPerNode = 4;
  static constexpr Duration kRowTimeout = 10s;

  struct DirectoryPair {
    // The directory at the same path in earlier_.
    std::optional<InodeId> old_directory;
    InodeId directory;
    // Empty, or ends with a slash.
    std::string prefix;
    DiffPass first_pass = DiffPass::kChangedDirectories;
    // The directories of `prefix`, from the root to the parent.
    std::vector<InodeId> ancestors;
  };

  struct WorkerState {
    Status outcome;
    size_t busy_count = 0;
    WaitList idle_workers;
  };

  template <typename Item, typename Method>
  Task<> run_worker(std::vector<Item>& stack, Method process, WorkerState& state,
                    GatewayCaller caller) {
    while (state.outcome && (!stack.empty() || state.busy_count > 0)) {
      if (stack.empty()) {
        co_await state.idle_workers.wait();
        continue;
      }
      Item item = std::move(stack.back());
      stack.pop_back();
      ++state.busy_count;
      Status status = co_await (this->*process)(caller, std::move(item));
      --state.busy_count;
      if (state.outcome) state.outcome = std::move(status);
      state.idle_workers.notify_all();
    }
  }

  // Runs `process` concurrently on the elements of `stack`, to which it may add, until one fails.
  template <typename Item>
  Task<Status> process_stack(std::vector<Item>& stack,
                             Task<Status> (SnapshotComparison::*process)(GatewayCaller&, Item)) {
    WorkerState state;
    const size_t worker_count =
        std::min(kWorkersPerNode * connection_.get_map().nodes.size(), kNodeCallConcurrency);
    std::vector<Task<>> workers;
    while (workers.size() < worker_count)
      workers.push_back(
          run_worker(stack, process, state, GatewayCaller(connection_, NodeId(workers.size()))));
    co_await wait_for_all(std::move(workers));
    co_return state.outcome;
  }

  Task<Status> compare_trees() {
    if (pass_ == DiffPass::kChangedDirectories && changed_inodes_.contains(kRootInode))
      CO_RETURN_IF_ERROR(add_changed_path(""));
    pending_directories_ = {{kRootInode, kRootInode}};
    co_return co_await process_stack(pending_directories_, &SnapshotComparison::compare_directory);
  }

  Status add_changed_path(std::string path) {
    if (visit_changed_path_) return visit_changed_path_(path);
    diff_.changed_paths.push_back(std::move(path));
    return {};
  }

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
  void count_listed_link(InodeId inode, uint32_t link_count) {
    if (link_count > 1 || unfound_link_counts_.contains(inode))
      --unfound_link_counts_.try_emplace(inode, link_count).first->second;
  }

  Task<Status> select_ancestors(GatewayCaller& caller, InodeId inode) {
    while (selected_inodes_.emplace(inode, pass_).second) {
      const Result<Attributes> attributes = co_await caller.call_gateway(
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

  Task<Status> select_link_directories(GatewayCaller& caller, InodeId inode) {
    const uint64_t tagged_inode = assign_snapshot_tag(inode, later_.tag).value;
    std::vector<InodeId> directories;
    for (const auto table : {metadata::Table::kInode, metadata::Table::kLink}) {
      const auto add_directory = [&](const storage::Row& row) {
        directories.push_back(
            table == metadata::Table::kLink
                ? storage::decode_row<InodeId>(row.value)
                : storage::decode_row<metadata::InodeRow>(row.value).link_directory);
        return true;
      };
      CO_RETURN_IF_ERROR(co_await visit_rows(connection_, get_home_shard(inode),
                                             {table, tagged_inode}, kRowTimeout, add_directory));
    }
    for (const InodeId directory : directories) {
      if (directory != InodeId()) CO_RETURN_IF_ERROR(co_await select_ancestors(caller, directory));
    }
    co_return Status();
  }

  // Reads the next page of `request`, and advances its cookie.
  static Task<Result<ReadDirectoryResponse>> read_page(GatewayCaller& caller,
                                                       ReadDirectoryRequest& request) {
    CO_ASSIGN_OR_RETURN(ReadDirectoryResponse page, co_await caller.call_gateway(request));
    if (!page.entries.empty()) request.cookie = page.entries.back().cookie;
    co_return page;
  }

  Task<Status> compare_directory(GatewayCaller& caller, DirectoryPair pair) {
    if (std::ranges::count(pair.ancestors, pair.directory) > 0) {
      co_return make_error(ErrorCode::kCorruptData,
                           "directory {:?} is its own ancestor in snapshot {:?}", pair.prefix,
                           later_.name);
    }
    pair.ancestors.push_back(pair.directory);
    ++diff_.listed_directory_count;
    unfound_link_counts_.erase(pair.directory);
    absl::flat_hash_map<std::string, metadata::EntryTarget> old_targets;
    ReadDirectoryRequest request{
        .directory = assign_snapshot_tag(pair.old_directory.value_or(InodeId()), earlier_.tag),
        .with_attributes = false};
    for (bool is_last_page = !pair.old_directory; !is_last_page;) {
      CO_ASSIGN_OR_RETURN(ReadDirectoryResponse page, co_await read_page(caller, request));
      for (DirectoryEntry& entry : page.entries)
        old_targets[std::move(entry.name)] = {get_live_inode(entry.inode), entry.type};
      is_last_page = page.is_last_page;
    }
    request = {.directory = assign_snapshot_tag(pair.directory, later_.tag),
               .with_attributes = true};
    for (bool is_last_page = false; !is_last_page;) {
      CO_ASSIGN_OR_RETURN(ReadDirectoryResponse page, co_await read_page(caller, request));
      for (DirectoryEntry& entry : page.entries) {
        const auto old_target = old_targets.extract(entry.name);
        if (!compare_entry(pair, entry, old_target ? &old_target.mapped() : nullptr)) continue;
        CO_RETURN_IF_ERROR(add_changed_path(pair.prefix + entry.name));
        if (entry.type == FileType::kDirectory) continue;
        if (!entry.attributes) {
          CO_ASSIGN_OR_RETURN(entry.attributes,
                              co_await caller.call_gateway(GetAttributesRequest{entry.inode}));
        }
        count_listed_link(get_live_inode(entry.inode), entry.attributes->link_count);
      }
      is_last_page = page.is_last_page;
    }
    if (pair.first_pass != pass_) co_return Status();
    for (const auto& [name, target] : old_targets)
      diff_.removed_paths.push_back(pair.prefix + name);
    co_return Status();
  }

  // Records a replacement, and queues a subdirectory. Returns true if this pass reports `entry`.
  bool compare_entry(const DirectoryPair& parent, const DirectoryEntry& entry,
                     const metadata::EntryTarget* old_target) {
    const InodeId inode = get_live_inode(entry.inode);
    const bool is_same = parent.old_directory == parent.directory && old_target != nullptr &&
                         old_target->inode == inode;
    if (parent.first_pass == pass_ && old_target != nullptr && !is_same &&
        !can_overwrite(old_target->type, entry.type))
      diff_.removed_paths.push_back(parent.prefix + entry.name);
    const auto find_first_pass = [&](const InodePasses& passes, DiffPass default_pass) {
      return is_same ? std::max(parent.first_pass, find_pass(passes, inode, default_pass))
                     : parent.first_pass;
    };
    if (entry.type == FileType::kDirectory) {
      DirectoryPair child{std::nullopt, inode, parent.prefix + entry.name + "/",
                          find_first_pass(selected_inodes_, DiffPass::kAllDirectories)};
      if (old_target != nullptr && old_target->type == FileType::kDirectory)
        child.old_directory = old_target->inode;
      if (child.first_pass <= pass_)
        pending_directories_.emplace_back(std::move(child)).ancestors = parent.ancestors;
    } else if (parent.directory == kRootInode && changed_inodes_.contains(kRootInode)) {
      // rsync copies the files of the root with it, so their other links must be listed too.
      return parent.first_pass == pass_;
    }
    return find_first_pass(changed_inodes_, DiffPass::kNever) == pass_;
  }

  ClusterConnection& connection_;
  const SnapshotInfo earlier_;
  const SnapshotInfo later_;
  const PathVisitor visit_changed_path_;
  DiffPass pass_ = DiffPass::kChangedDirectories;
  // With the pass that added each. Those that are newer than earlier_ need not be here.
  InodePasses changed_inodes_;
  // changed_inodes_ and their ancestors in later_.
  InodePasses selected_inodes_;
  absl::flat_hash_map<InodeId, int64_t> unfound_link_counts_;
  std::vector<DirectoryPair> pending_directories_;
  SnapshotDiff diff_;
};

}  // namespace

Task<Result<SnapshotDiff>> compare_snapshots(ClusterConnection& connection,
                                             std::string earlier_name, std::string later_name,
                                             PathVisitor visit_changed_path) {
  const SnapshotInfo* const earlier =
      connection.get_map().snapshot_catalog.find_snapshot(earlier_name);
  const SnapshotInfo* const later = connection.get_map().snapshot_catalog.find_snapshot(later_name);
  if (earlier == nullptr || later == nullptr)
    co_return make_error(ErrorCode::kNotFound, "no snapshot has the name {:?}",
                         earlier == nullptr ? earlier_name : later_name);
  if (earlier->epoch > later->epoch)
    co_return make_error(ErrorCode::kInvalidArgument, "snapshot {:?} is newer than {:?}",
                         earlier_name, later_name);
  SnapshotComparison comparison(connection, *earlier, *later, std::move(visit_changed_path));
  co_return co_await comparison.compute_diff();
}

}  // namespace reelfs::admin
