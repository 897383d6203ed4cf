#include "admin/fsck/tree_scan.h"

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/strings/escaping.h>
#include <fmt/format.h>

#include <map>
#include <set>
#include <span>

#include "admin/fsck/inode_index.h"
#include "metadata/directory_rows.h"
#include "metadata/orphan_row.h"
#include "metadata/trash/rows.h"
#include "runtime/test_hooks.h"

namespace reelfs::admin::fsck {
namespace {

using metadata::Key;
using metadata::Table;

InodeId parse_inode(std::string_view key) { return InodeId(Key::parse_integer(key, 0)); }
RowAddress locate_inode(InodeId inode) { return {get_home_shard(inode), Table::kInode, inode}; }

// The rows of one directory on one shard.
struct PartitionScan {
  bool has_partition_row = false;
  bool has_counters_row = false;
  NameHash start;
  NameHash end;
  // The stored counts, minus the entries that were found.
  int64_t entry_balance = 0;
  int64_t subdirectory_balance = 0;
};
using PartitionScans = absl::btree_map<InodeId, PartitionScan>;

// Reads all inodes first, and then checks the partitions and entries against them.
class TreeScanner {
 public:
  TreeScanner(Context& context, EntriesByInode& collected_entries)
      : context_(context),
        collected_entries_(collected_entries),
        map_(context.get_connection().share_map()),
        index_(map_->shards.size()) {}

  Task<Result<TreeScan>> scan_shards() {
    const size_t shard_count = map_->shards.size();
    CO_RETURN_IF_ERROR(co_await context_.visit_shards(
        shard_count, [this](ShardId shard) { return scan_inodes(shard); }));
    for (const auto& [inode, entries] : collected_entries_) detailed_inodes_.insert(inode);
    for (const auto& [link, directory] : unmatched_link_rows_) detailed_inodes_.insert(link.first);
    CO_RETURN_IF_ERROR(co_await context_.visit_shards(
        shard_count, [this](ShardId shard) { return scan_partitions(shard); }));
    CO_RETURN_IF_ERROR(co_await context_.visit_shards(
        shard_count, [this](ShardId shard) { return exclude_deleted_inodes(shard); }));
    for (const auto& [shard, entry] : lowest_new_entries_)
      suspect_dangling_entry(entry.first, entry.second);
    for (const auto& [link, directory] : unmatched_link_rows_) {
      add_suspect(DamageKind::kWrongLinkDirectory, {locate_inode(link.first)},
                  "inode {} lists link {} in directory {}, which has no such entry", link.first,
                  link.second, directory);
    }
    check_root();
    for (ShardId shard; shard.value < shard_count; shard = shard.get_next()) {
      check_link_counts(shard);
      for (InodeIndex::Directory& directory : index_.get_directories(shard)) {
        check_partition_count(directory);
        check_ancestors(directory);
      }
    }
    co_return std::move(result_);
  }

 private:
  // The repair of an inode's links requires that of all partitions and loops, so their suspects
  // stay. So do those that this scan is to confirm.
  [[nodiscard]] bool may_omit_suspect(DamageKind kind,
                                      std::span<const RowAddress> witnesses) const {
    if (witnesses.empty()) return kind != DamageKind::kMalformedRow;
    return kind != DamageKind::kDirectoryLoop && kind != DamageKind::kWrongPartitionRanges &&
           kind != DamageKind::kWrongPartitionCounters &&
           kind != DamageKind::kWrongPartitionPermissions &&
           !collected_entries_.contains(witnesses.front().inode);
  }

  template <typename... Arguments>
  void add_suspect(DamageKind kind, std::vector<RowAddress> witnesses,
                   fmt::format_string<Arguments...> format, Arguments&&... arguments) {
    if (result_.suspects.size() >= context_.get_options().maximum_suspect_count &&
        may_omit_suspect(kind, witnesses)) {
      result_.is_truncated = true;
      return;
    }
    result_.suspects.push_back(
        {{kind, fmt::format(format, std::forward<Arguments>(arguments)...)}, std::move(witnesses)});
  }

  // Reads some pages from `begin` on. Passes each inode to one of the visitors, in ascending order.
  // Returns the next page's key.
  template <typename PlainInodeVisitor, typename RowVisitor>
  Task<Result<std::optional<std::string>>> visit_inode_pages(
      ShardId shard, std::string begin, const PlainInodeVisitor& visit_plain_inode,
      const RowVisitor& visit_row) {
    CO_ASSIGN_OR_RETURN(const std::vector<server::InodeSummary> summaries,
                        co_await context_.call_shard(shard, server::SummarizeInodesRequest{begin}));
    std::optional<std::string> next_key = std::move(begin);
    for (const server::InodeSummary& summary : summaries) {
      visit_inode_summary(shard, summary, visit_plain_inode, visit_row);
      next_key = summary.next_key;
    }
    co_return next_key;
  }

  template <typename PlainInodeVisitor, typename RowVisitor>
  void visit_inode_summary(ShardId shard, const server::InodeSummary& summary,
                           const PlainInodeVisitor& visit_plain_inode,
                           const RowVisitor& visit_row) {
    context_.count_rows(summary.plain_inodes.size() + summary.other_rows.size());
    InodeId id;
    auto plain_inode = summary.plain_inodes.begin();
    const auto visit_plain_inodes_through = [&](uint64_t last_id) {
      for (; plain_inode != summary.plain_inodes.end() &&
             id.value + plain_inode->id_increment <= last_id;
           ++plain_inode) {
        id.value += plain_inode->id_increment;
        visit_plain_inode(id, *plain_inode);
      }
    };
    for (const storage::Row& row : summary.other_rows) {
      const auto inode = context_.decode_row<metadata::InodeRow>(shard, row, 1);
      if (!inode) continue;
      visit_plain_inodes_through(parse_inode(row.key).value);
      visit_row(row.key, *inode);
    }
    visit_plain_inodes_through(UINT64_MAX);
  }

  // Every file that was deleted between the two passes would be a suspect.
  Task<Status> exclude_deleted_inodes(ShardId shard) {
    if (!context_.can_use_summaries()) co_return Status();
    std::deque<InodeId> candidates;
    index_.visit_inodes(shard,
                        [&](InodeId id, FileType, InodeIndex::Counts counts, auto /*state*/) {
                          if (counts.link_count > 0 && counts.entry_count == 0)
                            candidates.push_back(id);
                        });
    const auto exclude_candidates_before = [&](std::string_view key) {
      for (; !candidates.empty() && metadata::make_inode_key(candidates.front()) < key;
           candidates.pop_front()) {
        record_coverage("fsck.deleted_inode_excluded");
        index_.mark_unlinked(candidates.front());
      }
    };
    const auto keep_inode = [&](InodeId id, const auto& /*inode*/) {
      exclude_candidates_before(metadata::make_inode_key(id));
      if (!candidates.empty() && candidates.front() == id) candidates.pop_front();
    };
    const auto visit_row = [&](std::string_view key, const metadata::InodeRow& row) {
      if (row.link_count > 0) keep_inode(parse_inode(key), row);
    };
    while (!candidates.empty()) {
      CO_ASSIGN_OR_RETURN(const auto next_key,
                          co_await visit_inode_pages(
                              shard, std::string(metadata::make_inode_key(candidates.front())),
                              keep_inode, visit_row));
      exclude_candidates_before(
          next_key.value_or(std::string(Key(Table::kInode).get_prefix_end())));
    }
    co_return Status();
  }

  Task<Status> scan_inodes(ShardId shard) {
    std::set<InodeId> unlinked_inodes;
    std::map<InodeId, metadata::TrashSequence> trash_sequences;
    const auto add_plain_inode = [this](InodeId id, const server::PlainInode& inode) {
      index_.add_plain_inode(id, inode.type, inode.directory_hash);
      ++result_.inode_count;
    };
    const auto add_row = [&](std::string_view key, const metadata::InodeRow& row) {
      const InodeId inode = parse_inode(key);
      if (get_home_shard(inode) != shard) {
        add_suspect(DamageKind::kMalformedRow, {}, "inode {} is stored on shard {}", inode, shard);
        return;
      }
      index_.add_inode(inode, row);
      ++result_.inode_count;
      if (row.type == FileType::kDirectory) ++result_.directory_count;
      if (row.link_count == 0) unlinked_inodes.insert(inode);
      if (row.trash_sequence == metadata::TrashSequence()) return;
      trash_sequences[inode] = row.trash_sequence;
      if (row.link_count > 0) {
        add_suspect(DamageKind::kWrongLinkCount, {locate_inode(inode)},
                    "inode {} has links but is in the trash", inode);
      }
    };
    if (context_.can_use_summaries()) {
      for (std::optional<std::string> begin = ""; begin;) {
        CO_ASSIGN_OR_RETURN(begin,
                            co_await visit_inode_pages(shard, *begin, add_plain_inode, add_row));
      }
    } else {
      CO_RETURN_IF_ERROR(
          co_await context_.scan_table<metadata::InodeRow>(shard, Table::kInode, 1, add_row));
    }
    // Before the orphans, so that a file that expires meanwhile is found in at least one table.
    std::set<InodeId> trashed_inodes;
    CO_RETURN_IF_ERROR(co_await context_.scan_table<metadata::trash::TrashRow>(
        shard, Table::kTrash, 1, [&](std::string_view key, const metadata::trash::TrashRow& row) {
          const auto sequence = trash_sequences.find(row.inode);
          if (sequence != trash_sequences.end() &&
              sequence->second.value == Key::parse_integer(key, 0))
            trashed_inodes.insert(row.inode);
        }));
    CO_RETURN_IF_ERROR(co_await context_.scan_table<metadata::OrphanRow>(
        shard, Table::kOrphan, 1, [&](std::string_view key, metadata::OrphanRow /*row*/) {
          const InodeId inode = parse_inode(key);
          if (unlinked_inodes.erase(inode) > 0 || !index_.contains_inode(inode)) return;
          add_suspect(DamageKind::kWrongLinkCount, {locate_inode(inode)},
                      "inode {} has links but is queued for reclamation", inode);
        }));
    for (const InodeId inode : unlinked_inodes) {
      if (trashed_inodes.contains(inode)) continue;
      add_suspect(DamageKind::kOrphanInode, {locate_inode(inode)},
                  "inode {} has no links but is not queued for reclamation", inode);
    }
    CO_RETURN_IF_ERROR(co_await context_.scan_table<InodeId>(
        shard, Table::kLink, 2, [&](std::string_view key, InodeId directory) {
          unmatched_link_rows_[{parse_inode(key), LinkId(Key::parse_integer(key, 1))}] = directory;
        }));
    co_return co_await context_.scan_table<metadata::LayoutRow>(
        shard, Table::kLayout, 1, [&](std::string_view key, const metadata::LayoutRow& layout) {
          if (index_.find_directory(parse_inode(key)) == nullptr) return;
          layouts_[parse_inode(key)] = layout;
          for (const metadata::LayoutEntry& entry : layout)
            unfound_partitions_[parse_inode(key)].push_back(entry.shard);
        });
  }

  Task<Status> scan_partitions(ShardId shard) {
    PartitionScans partitions;
    CO_RETURN_IF_ERROR(co_await context_.scan_table<metadata::PartitionRow>(
        shard, Table::kPartition, 1, [&](std::string_view key, const metadata::PartitionRow& row) {
          partitions[parse_inode(key)] = {
              .has_partition_row = true, .start = row.start, .end = row.end};
          check_partition(shard, parse_inode(key), row);
        }));
    CO_RETURN_IF_ERROR(co_await context_.scan_table<metadata::PartitionCounters>(
        shard, Table::kPartitionCounters, 1,
        [&](std::string_view key, const metadata::PartitionCounters& row) {
          PartitionScan& partition = partitions[parse_inode(key)];
          partition.has_counters_row = true;
          partition.entry_balance = static_cast<int64_t>(row.entry_count);
          partition.subdirectory_balance = static_cast<int64_t>(row.subdirectory_count);
        }));
    CO_RETURN_IF_ERROR(co_await scan_entries(shard, partitions));
    for (const auto& [directory, partition] : partitions)
      check_counters(shard, directory, partition);
    co_return Status();
  }

  Task<Status> scan_entries(ShardId shard, PartitionScans& partitions) {
    const auto check_bucket = [&](std::string_view key, const metadata::BucketRow& bucket) {
      for (const metadata::BucketEntry& entry : bucket) {
        check_entry_position(shard, key, entry, partitions[parse_inode(key)]);
        check_entry_target(parse_inode(key), entry);
        collect_entry(shard, key, entry);
      }
    };
    const std::string table_end(Key(Table::kBucket).get_prefix_end());
    std::string end(Key{Table::kBucket});
    if (!context_.can_use_summaries()) {
      record_coverage("fsck.whole_entries_read");
      co_return co_await context_.scan_range<metadata::BucketRow>(shard, end, table_end, 2,
                                                                  check_bucket);
    }
    while (end != table_end) {
      CO_ASSIGN_OR_RETURN(
          std::vector<server::EntrySummary> summaries,
          co_await context_.call_shard(shard, server::SummarizeEntriesRequest{end}));
      for (server::EntrySummary& summary : summaries) {
        const std::string begin = std::exchange(end, summary.next_key.value_or(table_end));
        if (try_count_plain_entries(summary.plain_entries, partitions)) {
          context_.count_rows(summary.other_rows.size());
          co_await context_.visit_page<metadata::BucketRow>(shard, std::move(summary.other_rows), 2,
                                                            check_bucket);
          continue;
        }
        record_coverage("fsck.whole_entries_read");
        CO_RETURN_IF_ERROR(
            co_await context_.scan_range<metadata::BucketRow>(shard, begin, end, 2, check_bucket));
      }
    }
    co_return Status();
  }

  // Counts none and returns false if the name or the link id of any entry is needed.
  bool try_count_plain_entries(const std::vector<server::PlainEntries>& groups,
                               PartitionScans& partitions) {
    for (const server::PlainEntries& group : groups) {
      const PartitionScan& partition = partitions[group.directory];
      if (group.first_hash < partition.start || group.last_hash >= partition.end) return false;
    }
    if (!index_.try_count_entries(groups, detailed_inodes_)) return false;
    for (const server::PlainEntries& group : groups) {
      context_.count_rows(group.target_increments.size());
      result_.entry_count += group.target_increments.size();
      partitions[group.directory].entry_balance -= std::ssize(group.target_increments);
    }
    return true;
  }

  void collect_entry(ShardId shard, std::string_view key, const metadata::BucketEntry& entry) {
    const auto entries = collected_entries_.find(entry.target.inode);
    if (entries == collected_entries_.end()) return;
    metadata::repair::StoredEntry stored{
        shard, {parse_inode(key), metadata::parse_bucket_hash(key), entry.name}, entry.target};
    if (std::ranges::count(entries->second, stored) == 0) {
      entries->second.push_back(std::move(stored));
    }
  }

  [[nodiscard]] metadata::LayoutRow get_layout(InodeId directory) const {
    const auto layout = layouts_.find(directory);
    return layout != layouts_.end() ? layout->second
                                    : metadata::LayoutRow{{.shard = get_home_shard(directory)}};
  }

  // With check_partition_count, this shows that the partitions cover each hash once.
  void check_partition(ShardId shard, InodeId id, const metadata::PartitionRow& row) {
    std::vector<RowAddress> witnesses = {locate_inode(id), {shard, Table::kPartition, id}};
    InodeIndex::Directory* directory = index_.find_directory(id);
    const metadata::LayoutRow layout = get_layout(id);
    const auto entry = std::ranges::find(layout, shard, &metadata::LayoutEntry::shard);
    if (directory == nullptr || entry == layout.end()) {
      add_suspect(DamageKind::kWrongPartitionRanges, std::move(witnesses),
                  "shard {} has a partition of directory {}, which {}", shard, id,
                  directory == nullptr ? "does not exist" : "does not list it");
      return;
    }
    ++directory->found_partition_count;
    if (layouts_.contains(id)) std::erase(unfound_partitions_[id], shard);
    const NameHash start = entry == layout.begin() ? NameHash() : entry->start;
    const NameHash end = entry + 1 == layout.end() ? kNameHashEnd : (entry + 1)->start;
    if (row.start != start || row.end != end || entry->start != start || start >= end) {
      add_suspect(DamageKind::kWrongPartitionRanges, std::move(witnesses),
                  "the partition of directory {} on shard {} covers [{}, {}), but the layout needs "
                  "[{}, {})",
                  id, shard, row.start, row.end, start, end);
    } else if (hash_permissions(row.permissions) != directory->permissions_hash) {
      add_suspect(
          DamageKind::kWrongPartitionPermissions, std::move(witnesses),
          "the partition of directory {} on shard {} has other permissions than the directory", id,
          shard);
    }
  }

  void check_partition_count(const InodeIndex::Directory& directory) {
    const size_t expected_count = std::max<size_t>(get_layout(directory.id).size(), 1);
    if (directory.is_unlinked || directory.found_partition_count == expected_count) return;
    std::vector<RowAddress> witnesses = {locate_inode(directory.id)};
    for (const ShardId shard : unfound_partitions_[directory.id])
      witnesses.push_back({shard, Table::kPartition, directory.id});
    add_suspect(DamageKind::kWrongPartitionRanges, std::move(witnesses),
                "directory {} has {} of its {} partitions", directory.id,
                directory.found_partition_count, expected_count);
  }

  void check_counters(ShardId shard, InodeId directory, const PartitionScan& partition) {
    if (partition.has_partition_row == partition.has_counters_row && partition.entry_balance == 0 &&
        partition.subdirectory_balance == 0) {
      return;
    }
    add_suspect(DamageKind::kWrongPartitionCounters,
                {{shard, Table::kPartitionCounters, directory}},
                "the counters of directory {} on shard {} are {}, and off by {} entries and {} "
                "subdirectories",
                directory, shard, partition.has_counters_row ? "present" : "missing",
                partition.entry_balance, partition.subdirectory_balance);
  }

  void check_entry_position(ShardId shard, std::string_view key, const metadata::BucketEntry& entry,
                            PartitionScan& partition) {
    ++result_.entry_count;
    --partition.entry_balance;
    if (entry.target.type == FileType::kDirectory) --partition.subdirectory_balance;
    const NameHash hash = compute_name_hash(*map_, entry.name);
    if (hash == metadata::parse_bucket_hash(key) && partition.start <= hash && hash < partition.end)
      return;
    add_suspect(DamageKind::kMisplacedEntry, {locate_inode(entry.target.inode)},
                "{} has hash {}, but is under hash {} on shard {}, which covers [{}, {})",
                describe_entry(parse_inode(key), entry), hash, metadata::parse_bucket_hash(key),
                shard, partition.start, partition.end);
  }

  void check_entry_target(InodeId directory, const metadata::BucketEntry& entry) {
    const InodeId target = entry.target.inode;
    const std::optional<FileType> type = index_.count_entry(target);
    if (!type) {
      handle_unknown_target(directory, entry);
      return;
    }
    if (*type != FileType::kDirectory) match_link(directory, entry.target);
    if (*type != entry.target.type) {
      add_suspect(DamageKind::kWrongEntryType, {}, "{} has type {}, but inode {} has type {}",
                  describe_entry(directory, entry), static_cast<int>(entry.target.type), target,
                  static_cast<int>(*type));
    } else if (*type == FileType::kDirectory) {
      const InodeIndex::Directory* child = index_.find_directory(target);
      if (child == nullptr || child->parent == directory) return;
      add_suspect(DamageKind::kWrongParent, {locate_inode(target)},
                  "{} is directory {}, whose parent is {}", describe_entry(directory, entry),
                  target, child->parent);
    }
  }

  void match_link(InodeId directory, const metadata::EntryTarget& target) {
    const auto row =
        unmatched_link_rows_.find({target.inode, assign_replacement_flag(target.link, false)});
    if (row != unmatched_link_rows_.end() && row->second == directory) {
      unmatched_link_rows_.erase(row);
    } else {
      index_.count_link_directory(target.inode, directory);
    }
  }

  // Under load, most unknown targets were created after their shard's inodes were read. Once they
  // are too many to recheck, each shard keeps only the lowest one, which is the oldest.
  void handle_unknown_target(InodeId directory, const metadata::BucketEntry& entry) {
    const InodeId target = entry.target.inode;
    if (!index_.is_above_known_inodes(target) || collected_entries_.contains(target) ||
        ++new_target_count_ <= context_.get_options().maximum_new_target_count) {
      suspect_dangling_entry(directory, entry);
      return;
    }
    result_.has_omitted_new_targets = true;
    const auto lowest =
        lowest_new_entries_.try_emplace(get_home_shard(target), directory, entry).first;
    if (target < lowest->second.second.target.inode) lowest->second = {directory, entry};
  }

  void suspect_dangling_entry(InodeId directory, const metadata::BucketEntry& entry) {
    add_suspect(DamageKind::kDanglingEntry, {locate_inode(entry.target.inode)},
                "{} names inode {}, which does not exist", describe_entry(directory, entry),
                entry.target.inode);
  }

  static std::string describe_entry(InodeId directory, const metadata::BucketEntry& entry) {
    return fmt::format("entry '{}' of directory {}", absl::CHexEscape(entry.name), directory);
  }

  // The root has one link and no entry.
  void check_root() {
    InodeIndex::Directory* root = index_.find_directory(kRootInode);
    if (root == nullptr) {
      add_suspect(DamageKind::kDanglingEntry, {locate_inode(kRootInode)},
                  "the root directory does not exist");
      return;
    }
    index_.count_entry(kRootInode);
    root->is_visited = true;
    if (root->parent == kRootInode) return;
    add_suspect(DamageKind::kWrongParent, {locate_inode(kRootInode)},
                "the parent of the root directory is {}", root->parent);
  }

  void check_link_counts(ShardId shard) {
    index_.visit_inodes(shard, [this](InodeId id, FileType type, InodeIndex::Counts counts,
                                      InodeIndex::LinkDirectoryState state) {
      const auto [link_count, entry_count] = counts;
      if (link_count == entry_count && (link_count <= 1 || type != FileType::kDirectory)) {
        check_link_directory(id, state);
        return;
      }
      add_suspect(entry_count == 0 ? DamageKind::kOrphanInode : DamageKind::kWrongLinkCount,
                  {locate_inode(id)}, "inode {} has link count {} and {} entries", id, link_count,
                  entry_count);
      if (entry_count > link_count) result_.inodes_with_surplus_names.insert(id);
      if (entry_count < link_count) result_.inodes_with_missing_names.insert(id);
    });
  }

  void check_link_directory(InodeId inode, InodeIndex::LinkDirectoryState state) {
    using enum InodeIndex::LinkDirectoryState;
    if (state == kCorrect || (state == kUnknown && !map_->has_link_directories)) return;
    add_suspect(DamageKind::kWrongLinkDirectory, {locate_inode(inode)},
                "inode {} does not list the directories of its entries", inode);
  }

  // Visits each directory once. A missing parent is reported for the entry or the link count.
  void check_ancestors(InodeIndex::Directory& start) {
    std::vector<InodeIndex::Directory*> path;
    InodeIndex::Directory* directory = &start;
    for (; directory != nullptr && !directory->is_visited;
         directory = index_.find_directory(directory->parent)) {
      directory->is_visited = true;
      directory->is_on_path = true;
      path.push_back(directory);
    }
    if (directory != nullptr && directory->is_on_path) {
      std::vector<InodeId> loop;
      std::vector<RowAddress> witnesses;
      for (auto member = std::ranges::find(path, directory); member != path.end(); ++member) {
        loop.push_back((*member)->id);
        witnesses.push_back(locate_inode((*member)->id));
      }
      add_suspect(DamageKind::kDirectoryLoop, std::move(witnesses),
                  "directories {} are their own ancestors", fmt::join(loop, ", "));
    }
    for (InodeIndex::Directory* member : path) member->is_on_path = false;
  }

  Context& context_;
  EntriesByInode& collected_entries_;
  std::shared_ptr<const ClusterMap> map_;
  InodeIndex index_;
  std::map<InodeId, metadata::LayoutRow> layouts_;
  // The directory of each link row whose entry the scan has not found yet.
  absl::btree_map<std::pair<InodeId, LinkId>, InodeId> unmatched_link_rows_;
  // The inodes whose entries are collected, or must be matched with link rows.
  absl::flat_hash_set<InodeId> detailed_inodes_;
  // The shards of each layout on which the scan has not found a partition yet.
  std::map<InodeId, std::vector<ShardId>> unfound_partitions_;
  // See handle_unknown_target. The key is the shard of the target.
  std::map<ShardId, std::pair<InodeId, metadata::BucketEntry>> lowest_new_entries_;
  size_t new_target_count_ = 0;
  TreeScan result_;
};

}  // namespace

Task<Result<TreeScan>> scan_tree(Context& context, EntriesByInode& collected_entries) {
  TreeScanner scanner(context, collected_entries);
  co_return co_await scanner.scan_shards();
}

}  // namespace reelfs::admin::fsck
