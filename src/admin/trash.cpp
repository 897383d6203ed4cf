#include "admin/trash.h"

#include <map>
#include <ranges>
#include <set>

#include "admin/gateway_caller.h"
#include "admin/map_change.h"
#include "admin/path_resolver.h"
#include "admin/row_scan.h"
#include "admin/tree_path.h"
#include "controller/requests.h"
#include "metadata/trash/messages.h"
#include "protocol/inode_operations.h"
#include "runtime/backoff.h"
#include "runtime/semaphore.h"
#include "runtime/wait_for_all.h"

namespace reelfs::admin {
namespace {

using metadata::trash::TrashRow;

constexpr Duration kTrashSummaryTimeout = 1s;
constexpr Duration kTrashRequestTimeout = 30s;
constexpr size_t kTrashRequestConcurrency = 32;

struct RemovedEntry {
  metadata::TrashSequence sequence;
  TrashRow row;
  bool is_recent = false;
};

struct SelectedFile {
  const RemovedEntry* entry = nullptr;
  // The live directory that gets it.
  InodeId directory;
};

// How many leading names of the requested path a directory has or had in its own path, or nullopt
// if the two paths diverge.
using MatchedCount = std::optional<size_t>;

class TreeRestorer {
 public:
  TreeRestorer(ClusterConnection& connection, UndeleteOptions options,
               std::vector<std::string> names)
      : connection_(connection),
        gateway_(connection),
        paths_(connection),
        options_(std::move(options)),
        names_(std::move(names)) {}

  Task<Result<UndeleteReport>> restore_tree() {
    CO_RETURN_IF_ERROR(co_await locate_live_prefix());
    const std::shared_ptr<const ClusterMap> map = connection_.share_map();
    for (const ShardInfo& shard : map->shards) {
      if (!shard.is_abandoned) CO_RETURN_IF_ERROR(co_await read_shard_trash(shard.id));
    }
    std::ranges::sort(entries_, std::greater(), [](const RemovedEntry& entry) {
      return std::pair(entry.row.removal_time, entry.sequence);
    });
    for (const RemovedEntry& entry : entries_) {
      if (entry.row.type == FileType::kDirectory) removed_directories_[entry.row.inode] = &entry;
    }
    std::vector<SelectedFile> files;
    for (const RemovedEntry& entry : entries_) {
      if (!entry.is_recent) continue;
      CO_ASSIGN_OR_RETURN(const bool is_selected, co_await is_in_tree(entry));
      if (!is_selected) continue;
      if (entry.row.type == FileType::kDirectory) {
        static_cast<void>(co_await restore_directory(entry.row.inode));
        continue;
      }
      const Result<InodeId> directory = co_await restore_directory(entry.row.removal.directory);
      if (!directory) {
        co_await record_outcome(entry, make_error(directory.error()));
      } else if (selected_names_.emplace(*directory, entry.row.removal.name).second) {
        files.push_back({&entry, *directory});
      } else {
        ++report_.older_version_count;
      }
    }
    std::vector<Task<>> workers;
    size_t next_index = 0;
    for (size_t index = 0; index < kTrashRequestConcurrency; ++index)
      workers.push_back(restore_files(files, next_index));
    co_await wait_for_all(std::move(workers));
    co_return report_;
  }

 private:
  Task<Status> locate_live_prefix() {
    InodeId directory = kRootInode;
    matched_counts_[directory] = 0;
    for (size_t index = 0; index < names_.size(); ++index) {
      const Result<Attributes> found = co_await gateway_.call_gateway(
          LookupRequest{.entry = {directory, names_[index]}}, kTrashRequestTimeout);
      if (has_error(found, ErrorCode::kNotFound)) break;
      CO_RETURN_IF_ERROR(found);
      if (is_snapshot_inode(found->inode))
        co_return make_error(ErrorCode::kInvalidArgument, "a snapshot has no trash");
      if (found->type != FileType::kDirectory) break;
      directory = found->inode;
      matched_counts_[directory] = index + 1;
    }
    co_return Status();
  }

  Task<Status> read_shard_trash(ShardId shard) {
    CO_ASSIGN_OR_RETURN(
        const auto summary,
        co_await connection_.get_router().call_leader(
            shard, metadata::trash::ReadTrashSummaryRequest{.awaits_removals = true},
            kTrashRequestTimeout));
    const auto add_row = [&](const storage::Row& stored) {
      auto row = storage::decode_row<TrashRow>(stored.value);
      const bool is_recent = summary.now - row.removal_time <= options_.maximum_age;
      const metadata::TrashSequence sequence(metadata::Key::parse_integer(stored.key, 0));
      if (is_recent || row.type == FileType::kDirectory)
        entries_.push_back({sequence, std::move(row), is_recent});
      return true;
    };
    co_return co_await visit_rows(connection_, shard, metadata::Key(metadata::Table::kTrash),
                                  kTrashRequestTimeout, add_row);
  }

  // `name` is nullptr for a live directory that is not on the path.
  [[nodiscard]] MatchedCount extend_match(MatchedCount count, const std::string* name) const {
    if (!count || *count == names_.size()) return count;
    return name != nullptr && *name == names_[*count] ? MatchedCount(*count + 1) : std::nullopt;
  }

  Task<Result<bool>> is_in_tree(const RemovedEntry& entry) {
    std::vector<std::pair<InodeId, const std::string*>> unmatched_directories;
    InodeId directory = entry.row.removal.directory;
    // The inserted nullopt also ends a loop that concurrent moves make the reads show.
    while (matched_counts_.try_emplace(directory).second) {
      if (const auto removed = removed_directories_.find(directory);
          removed != removed_directories_.end()) {
        unmatched_directories.emplace_back(directory, &removed->second->row.removal.name);
        directory = removed->second->row.removal.directory;
        continue;
      }
      const Result<Attributes> live = co_await gateway_.call_gateway(
          GetAttributesRequest{.inode = directory}, kTrashRequestTimeout);
      if (!has_error(live, ErrorCode::kStaleInode)) CO_RETURN_IF_ERROR(live);
      if (!live || live->link_count == 0) break;
      unmatched_directories.emplace_back(directory, nullptr);
      directory = live->parent;
    }
    MatchedCount count = matched_counts_.at(directory);
    for (const auto& [inode, name] : std::views::reverse(unmatched_directories))
      matched_counts_[inode] = count = extend_match(count, name);
    co_return extend_match(count, &entry.row.removal.name) == names_.size();
  }

  // Returns the live directory that stands for `directory`.
  Task<Result<InodeId>> restore_directory(InodeId directory) {
    std::vector<const RemovedEntry*> missing_directories;
    while (removed_directories_.contains(directory) && !restored_directories_.contains(directory)) {
      missing_directories.push_back(removed_directories_.at(directory));
      directory = missing_directories.back()->row.removal.directory;
    }
    const auto restored = restored_directories_.find(directory);
    Result<InodeId> live = restored == restored_directories_.end() ? directory : restored->second;
    for (const RemovedEntry* entry : std::views::reverse(missing_directories)) {
      if (live) {
        live = co_await restore_entry(*entry, *live);
      } else {
        co_await record_outcome(*entry, make_error(live.error()));
      }
      restored_directories_.emplace(entry->row.inode, live);
    }
    co_return live;
  }

  Task<> restore_files(const std::vector<SelectedFile>& files, size_t& next_index) {
    while (next_index < files.size()) {
      const SelectedFile& file = files[next_index++];
      static_cast<void>(co_await restore_entry(*file.entry, file.directory));
    }
  }

  // The files are restored last, but a selected one was removed after any directory that follows.
  // It cannot get a name that is in use.
  Task<bool> is_reserved_for_file(EntryName entry) {
    if (!selected_names_.contains({entry.directory, entry.name})) co_return false;
    co_return !co_await gateway_.call_gateway(LookupRequest{.entry = entry}, kTrashRequestTimeout);
  }

  Task<Result<InodeId>> restore_entry(const RemovedEntry& entry, InodeId directory) {
    std::string name = entry.row.removal.name;
    Result<InodeId> inode = make_error(ErrorCode::kAlreadyExists);
    if (entry.row.type != FileType::kDirectory || !co_await is_reserved_for_file({directory, name}))
      inode = co_await send_restore_request(entry, {directory, name});
    if (has_error(inode, ErrorCode::kAlreadyExists)) {
      const std::string suffix = fmt::format(".undeleted-{}", entry.row.inode.value);
      name = name.substr(0, kMaximumNameLength - suffix.size()) + suffix;
      inode = co_await send_restore_request(entry, {directory, name});
    }
    co_await record_outcome(entry, inode.map([&](InodeId) { return name; }));
    co_return inode;
  }

  Task<Result<InodeId>> send_restore_request(const RemovedEntry& entry, EntryName name) {
    const metadata::trash::RestoreRequest request{entry.row.inode, entry.sequence, std::move(name)};
    const TimePoint deadline = get_loop().get_time() + kTrashRequestTimeout;
    Backoff backoff(1ms, 500ms);
    while (true) {
      Result<InodeId> inode = co_await connection_.get_router().call_leader(
          get_home_shard(request.inode), request, kTrashRequestTimeout);
      if (inode || !is_transient(inode.error().code) || get_loop().get_time() >= deadline)
        co_return inode;
      co_await sleep_for(backoff.take_delay());
    }
  }

  Task<> record_outcome(const RemovedEntry& entry, Result<std::string> name) {
    uint64_t& success_count =
        entry.row.type == FileType::kDirectory ? report_.directory_count : report_.file_count;
    ++(name ? success_count : report_.failure_count);
    if (name == entry.row.removal.name || !options_.report_exception) co_return;
    std::string path;
    const RemovedEntry* ancestor = &entry;
    while (true) {
      path.insert(0, "/" + ancestor->row.removal.name);
      const auto parent = removed_directories_.find(ancestor->row.removal.directory);
      if (parent == removed_directories_.end()) break;
      ancestor = parent->second;
    }
    const InodeId live_directory = ancestor->row.removal.directory;
    if (live_directory != kRootInode) {
      const Semaphore::Permit permit = co_await path_searches_.acquire();
      path.insert(0, co_await paths_.find_path(live_directory));
    }
    options_.report_exception(path, name);
  }

  ClusterConnection& connection_;
  GatewayCaller gateway_;
  PathResolver paths_;
  // PathResolver serves one call at a time.
  Semaphore path_searches_{1};
  UndeleteOptions options_;
  std::vector<std::string> names_;
  // The latest removal first.
  std::vector<RemovedEntry> entries_;
  std::map<InodeId, const RemovedEntry*> removed_directories_;
  std::map<InodeId, MatchedCount> matched_counts_;
  std::map<InodeId, Result<InodeId>> restored_directories_;
  // The live directory and the name of each file that will be restored.
  std::set<std::pair<InodeId, std::string>> selected_names_;
  UndeleteReport report_;
};

}  // namespace

Status check_trash_support(const ClusterMap& map) {
  if (map.feature_version >= kFeatureVersion5) return {};
  return make_error(ErrorCode::kNotSupported,
                    "the trash needs feature version 5; finish the upgrade");
}

Task<Status> change_trash_retention(ClusterConnection& connection, Duration retention) {
  CO_RETURN_IF_ERROR(check_trash_support(connection.get_map()));
  CO_ASSIGN_OR_RETURN(
      const MapVersion version,
      co_await send_command(connection, controller::SetTrashRetentionRequest{retention}));
  co_return co_await wait_for_map_enforcement(connection, version);
}

Task<Result<UndeleteReport>> undelete_tree(ClusterConnection& connection, UndeleteOptions options) {
  CO_RETURN_IF_ERROR(check_trash_support(connection.get_map()));
  CO_ASSIGN_OR_RETURN(std::vector<std::string> names, split_tree_path(options.path));
  TreeRestorer restorer(connection, std::move(options), std::move(names));
  co_return co_await restorer.restore_tree();
}

Task<TrashStatus> collect_trash_status(ClusterConnection& connection, const ClusterStatus& status) {
  TrashStatus trash;
  if (status.map->trash_retention == Duration()) co_return trash;
  std::vector<Task<Result<metadata::trash::TrashSummary>>> calls;
  for (const ShardHealth& shard : status.shards) {
    if (shard.shard == kControllerShard || !shard.leader) continue;
    calls.push_back(connection.get_router().call_leader(
        shard.shard, metadata::trash::ReadTrashSummaryRequest(), kTrashSummaryTimeout));
  }
  for (const auto& summary : co_await wait_for_all(std::move(calls))) {
    if (!summary) continue;
    trash.file_count += summary->state.file_count;
    trash.directory_count += summary->state.directory_count;
    trash.stored_bytes += summary->state.stored_bytes;
    trash.is_under_pressure |= summary->is_under_pressure;
  }
  co_return trash;
}

}  // namespace reelfs::admin
