#include <spdlog/spdlog.h>

#include <algorithm>
#include <set>

#include "metadata/operations/ancestor_paths.h"
#include "metadata/repair/handlers.h"
#include "metadata/repair/lost_and_found.h"

namespace reelfs::metadata::repair {
namespace {

// An entry of the repaired inode.
struct ClassifiedEntry {
  const StoredEntry* stored = nullptr;
  // What a lookup of its name reads. Absent if the directory is removed.
  std::optional<ObservedEntry> lookup;
  bool is_misplaced = true;
};

LinkId generate_link_id() {
  return assign_replacement_flag(LinkId(get_loop().generate_random()), false);
}

class LinkRepairPlanner {
 public:
  LinkRepairPlanner(Planner& planner, const RepairLinksRequest& request)
      : planner_(planner), plan_(planner.get_plan()), request_(request), inode_(request.inode) {}

  Task<Result<LinkChanges>> plan_repair(std::optional<InodeRow> row) {
    for (const StoredEntry& stored : request_.entries) {
      CO_RETURN_IF_ERROR(co_await classify_entry(stored));
    }
    // The file stays an orphan or in the trash.
    if (row && was_removed_after_recovery(*row)) co_return std::move(changes_);
    if (row && row->type != FileType::kDirectory) {
      CO_RETURN_IF_ERROR(co_await plan_file_entries(*row));
    } else if (row && row->link_count > 0) {
      CO_RETURN_IF_ERROR(co_await plan_directory_entry(*row));
    } else {
      remove_entries();
    }
    plan_.add_effect(get_home_shard(inode_), SetLinkCount{inode_, changes_.link_count});
    if (planner_.records_links()) {
      for (const RecordLink& link : links_) plan_.add_effect(get_home_shard(inode_), link);
    }
    co_return std::move(changes_);
  }

 private:
  // Also plans the erasure of a misplaced entry.
  Task<Status> classify_entry(const StoredEntry& stored) {
    Result<ObservedEntry> lookup = co_await read_entry({stored.name.directory, stored.name.name});
    if (!has_error(lookup, ErrorCode::kStaleInode)) CO_RETURN_IF_ERROR(lookup);
    ClassifiedEntry entry{&stored};
    bool is_name_reachable = false;
    if (lookup) {
      entry.is_misplaced = lookup->shard != stored.shard || lookup->name != stored.name;
      is_name_reachable = lookup->state.target.value_or(EntryTarget()).inode == inode_;
      entry.lookup = std::move(*lookup);
    }
    if (entry.is_misplaced) {
      plan_.add_check(stored.shard, CheckMisplacedEntry{stored.name, inode_});
      plan_.add_effect(stored.shard, EraseMisplacedEntry{stored.name});
      // The split has moved the entry, but not erased it.
      if (is_name_reachable) co_return {};
    } else if (!is_name_reachable) {
      co_return make_error(ErrorCode::kStaleInode, "an entry of inode {} has changed", inode_);
    }
    entries_.push_back(std::move(entry));
    co_return {};
  }

  // True if a client has removed the last name that it could see. The other entries are copies in
  // the partitions of a discarded split.
  [[nodiscard]] bool was_removed_after_recovery(const InodeRow& row) const {
    return planner_.get_leader().get_router().get_map().awaits_link_repair &&
           row.type != FileType::kDirectory && row.link_count == 0 &&
           row.anonymous_state != AnonymousState::kAwaitsLink && !entries_.empty() &&
           std::ranges::all_of(entries_, &ClassifiedEntry::is_misplaced);
  }

  // Keeps every reachable entry, and reconnects as many others as the link count lacks.
  Task<Status> plan_file_entries(const InodeRow& row) {
    const uint32_t expected_link_count = std::max(row.link_count, 1U);
    std::ranges::sort(entries_, {}, &ClassifiedEntry::is_misplaced);
    std::set<LinkId> links;
    for (const auto& [stored, lookup, is_misplaced] : entries_) {
      if (is_misplaced && changes_.link_count >= expected_link_count) break;
      ++changes_.link_count;
      // A listing omits the second name of one link.
      EntryTarget target = stored->target;
      if (!links.insert(assign_replacement_flag(target.link, false)).second) {
        target.link = generate_link_id();
      }
      if (!lookup) {
        CO_RETURN_IF_ERROR(co_await add_to_lost_and_found(row, stored->name.name, target));
      } else if (is_misplaced) {
        CO_RETURN_IF_ERROR(co_await add_entry({stored->name.directory, stored->name.name}, target));
      } else {
        if (target != stored->target) planner_.set_entry(*lookup, target);
        links_.push_back({inode_, target.link, stored->name.directory});
      }
    }
    if (changes_.link_count >= expected_link_count) co_return {};
    ++changes_.link_count;
    co_return co_await add_to_lost_and_found(row, "", {inode_, row.type, generate_link_id()});
  }

  // Keeps one entry, preferably in the directory that the parent pointer names.
  Task<Status> plan_directory_entry(const InodeRow& row) {
    changes_.link_count = 1;
    std::ranges::sort(entries_, {}, [&](const ClassifiedEntry& entry) {
      return std::tuple(!entry.lookup, entry.stored->name.directory != row.parent,
                        entry.is_misplaced);
    });
    const HashedName name = entries_.empty() ? HashedName() : entries_.front().stored->name;
    bool keeps_name = !request_.is_in_loop && !entries_.empty() && entries_.front().lookup;
    if (keeps_name && name.directory != row.parent) {
      CO_ASSIGN_OR_RETURN(const auto paths,
                          co_await read_ancestor_paths(planner_, {name.directory, kRootInode}));
      keeps_name = std::ranges::count(paths[0], inode_) == 0;
    }
    const EntryTarget target{inode_, FileType::kDirectory};
    if (!keeps_name) {
      CO_RETURN_IF_ERROR(co_await add_to_lost_and_found(row, name.name, target));
    } else if (entries_.front().is_misplaced) {
      CO_RETURN_IF_ERROR(co_await add_entry({name.directory, name.name}, target));
    } else {
      entries_.erase(entries_.begin());
    }
    remove_entries();
    const InodeId parent = keeps_name ? name.directory : changes_.added_entries.front().directory;
    plan_.add_effect(get_home_shard(inode_), SetParent{inode_, parent});
    if (parent == row.parent) co_return {};
    CO_RETURN_IF_ERROR(co_await check_all_ancestors(planner_, row.parent));
    co_return co_await check_all_ancestors(planner_, parent);
  }

  void remove_entries() {
    for (const auto& [stored, lookup, is_misplaced] : entries_) {
      if (!lookup || is_misplaced) continue;
      planner_.set_entry(*lookup, std::nullopt);
      changes_.removed_entries.push_back({stored->name.directory, stored->name.name});
    }
  }

  Task<Status> add_to_lost_and_found(const InodeRow& row, std::string name, EntryTarget target) {
    CO_ASSIGN_OR_RETURN(const InodeId directory, co_await find_lost_and_found(planner_));
    changes_.original_directory = row.parent;
    co_return co_await add_entry(
        {directory, fmt::format("{}-{}{}{}", row.parent, inode_, name.empty() ? "" : "-", name)},
        target);
  }

  // Never replaces an entry: a name that is in use gets a suffix.
  Task<Status> add_entry(EntryName preferred, EntryTarget target) {
    for (size_t index = 0;; ++index) {
      const std::string suffix = index == 0 ? "" : fmt::format(".recovered-{}", index);
      const std::string name =
          preferred.name.substr(0, kMaximumNameLength - suffix.size()) + suffix;
      CO_ASSIGN_OR_RETURN(const ObservedEntry entry,
                          co_await read_entry({preferred.directory, name}));
      const auto has_name = [&](const EntryName& added) {
        return added.directory == preferred.directory && added.name == name;
      };
      if (entry.state.target || entry.state.is_bucket_full ||
          std::ranges::any_of(changes_.added_entries, has_name)) {
        continue;
      }
      planner_.set_entry(entry, target);
      links_.push_back({inode_, target.link, preferred.directory});
      changes_.added_entries.push_back({preferred.directory, name});
      co_return {};
    }
  }

  Task<Result<ObservedEntry>> read_entry(const EntryName& name) {
    return planner_.read_entry(hash_entry(planner_.get_leader(), name));
  }

  Planner& planner_;
  Plan& plan_;
  const RepairLinksRequest& request_;
  InodeId inode_;
  std::vector<ClassifiedEntry> entries_;
  // The links after the repair.
  std::vector<RecordLink> links_;
  LinkChanges changes_;
};

}  // namespace

Task<Result<LinkChanges>> repair_links(ShardLeader& leader, RepairLinksRequest request) {
  const InodeId inode = request.inode;
  if (inode == kRootInode || get_home_shard(inode) != leader.get_shard_id()) {
    co_return make_error(ErrorCode::kInvalidArgument,
                         "shard {} cannot repair the links of inode {}", leader.get_shard_id(),
                         inode);
  }
  std::optional<InodeRow> row;
  const auto load_unchanged_row = [&](storage::View& view) -> Status {
    std::optional<uint64_t> row_hash;
    if (const std::optional<Bytes> value = view.get_value(make_inode_key(inode))) {
      row = storage::decode_row<InodeRow>(*value);
      row_hash = compute_keyed_hash({}, value->get_view());
    }
    if (row_hash == request.row_hash) return {};
    return make_error(ErrorCode::kStaleInode, "inode {} has changed since its check", inode);
  };
  CO_RETURN_IF_ERROR(co_await leader.read_inode(inode, load_unchanged_row));

  LockHolder locks(leader.get_locks(), leader.make_age());
  Planner planner(leader, locks.get_age());
  LinkRepairPlanner repair(planner, request);
  CO_ASSIGN_OR_RETURN(LinkChanges changes, co_await repair.plan_repair(row));
  const Status status =
      co_await leader.get_coordinator().commit_plan(planner.get_plan(), locks, load_unchanged_row);
  if (!status.has_value()) {
    leader.get_lane().parent_cache.erase(InodeId(status.error().detail));
    co_return make_error(status.error());
  }
  spdlog::warn("repaired inode {}: added {} entries, removed {}, and set link_count to {}", inode,
               changes.added_entries.size(), changes.removed_entries.size(), changes.link_count);
  co_return changes;
}

}  // namespace reelfs::metadata::repair
