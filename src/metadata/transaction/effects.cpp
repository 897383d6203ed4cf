#include "metadata/transaction/effects.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>

#include "metadata/damage.h"
#include "metadata/links/link_rows.h"
#include "metadata/orphan_row.h"
#include "metadata/repair/link_changes.h"
#include "metadata/request_records.h"
#include "runtime/test_hooks.h"

namespace reelfs::metadata {
namespace {

// The new change_counter fails a concurrent transaction that copies the counters to the home shard.
void override_partition_time(PartitionCounters& counters) {
  counters.is_time_overridden = true;
  ++counters.change_counter;
}

class EffectWriter {
 public:
  EffectWriter(LeaderContext& leader, storage::View& view, WallTime now)
      : leader_(leader),
        view_(view),
        context_{now, leader.get_router().get_map().feature_version,
                 get_minimum_change_counter(leader.get_leadership().get_term())} {}

  // Any read can restart the step, so the effects change only rows until this is called.
  Status finish_effects(EffectObserver& observer) {
    view_.end_reads();
    for (const EntryChange& change : changed_entries_) observer.record_entry_change(change);
    if (has_added_orphan_) observer.record_orphan();
    return std::move(status_);
  }

  void operator()(const SetEntry& effect) {
    const InodeId directory = effect.entry.directory;
    const std::optional<EntryTarget> old_target = store_entry(effect.entry, effect.target);
    update_row<PartitionCounters>(make_counters_key(directory), [&](PartitionCounters& counters) {
      if (old_target && counters.entry_count == 0) {
        report_damage(fmt::format("directory {} had an entry on shard {}, but entry_count 0",
                                  directory, leader_.get_shard_id()));
      }
      if (old_target) counters.subtract_entry(*old_target);
      if (effect.target) counters.add_entry(*effect.target);
      context_.advance_change_counter(counters.change_counter);
      set_modification_time(directory, counters, std::nullopt);
      changed_entries_.push_back(
          {effect.entry, counters.entry_count, (effect.target ? 1 : 0) - (old_target ? 1 : 0)});
    });
    if (leader_.get_shard_id() != get_home_shard(directory)) set_idle(directory, false);
  }

  void operator()(const CreateInode& effect) {
    const InodeRow& row = effect.row;
    view_.insert_row(make_inode_key(effect.inode), row);
    if (row.link_count == 0) add_orphan(effect.inode);
    if (row.type != FileType::kDirectory) return;
    view_.insert_row(make_partition_key(effect.inode),
                     PartitionRow{.permissions = row.permissions});
    view_.insert_row(make_counters_key(effect.inode),
                     PartitionCounters{.modification_time = row.modification_time,
                                       .update_time = row.change_time});
  }

  void operator()(const AddToLinkCount& effect) {
    // A dangling entry can be removed.
    if (effect.increment < 0 && !view_.get_value(make_inode_key(effect.inode))) return;
    repair::count_link_change(view_, leader_.get_router().get_map(), effect.inode);
    update_inode(effect.inode, [&](InodeRow& row) {
      if (row.link_count == 0 && effect.increment <= 0) {
        report_damage(fmt::format("inode {} had an entry, but link_count 0", effect.inode));
        return;
      }
      if (row.link_count == 0 && row.anonymous_state != AnonymousState::kNeverAnonymous) {
        row.anonymous_state = AnonymousState::kWasLinked;
        view_.erase_row(Key(Table::kOrphan, effect.inode.value));
      }
      take_from_trash(row);
      row.link_count += effect.increment;
      if (row.link_count == 0) record_last_removal(effect, row);
      if (effect.increment == 0 && effect.removal)
        row.name_before_silly_rename = effect.removal->name;
      if (row.type != FileType::kDirectory) update_link_directories(effect, row);
    });
  }

  void operator()(const RecordLink& effect) {
    Result<InodeRow> row = load_inode(view_, effect.inode);
    if (!row.has_value() || row->type == FileType::kDirectory) return;
    record_link(view_, effect.inode, *row, effect.link, effect.link_directory);
    view_.put_row(make_inode_key(effect.inode), *row);
  }

  void operator()(const SetParent& effect) {
    repair::count_link_change(view_, leader_.get_router().get_map(), effect.directory);
    update_inode(effect.directory, [&](InodeRow& row) { row.parent = effect.parent; });
  }

  void operator()(const RemovePartition& effect) {
    const auto partition = view_.get_row<PartitionRow>(make_partition_key(effect.directory));
    // Only a split lowers the end.
    if (partition && partition->end != kNameHashEnd) {
      const Key prefix(Table::kMovedEntries, effect.directory.value);
      for (const storage::Row& row : view_.scan_rows(prefix, prefix.get_prefix_end(), kNoRowLimit))
        view_.erase_row(row.key);
      for (uint64_t index = 0; index < partition->moved_slice_count; ++index)
        view_.erase_row(make_moved_slice_key(effect.directory, index));
    }
    view_.erase_row(make_partition_key(effect.directory));
    view_.erase_row(make_counters_key(effect.directory));
    if (leader_.get_shard_id() != get_home_shard(effect.directory)) {
      view_.erase_row(make_activity_key(effect.directory));
    }
  }

  void operator()(const SetPartitionPermissions& effect) {
    update_row<PartitionRow>(make_partition_key(effect.directory), [&](PartitionRow& row) {
      const Permissions previous = std::exchange(row.permissions, effect.permissions);
      if (is_bug_planted("acl.partition_keeps_acls")) row.permissions.acls = previous.acls;
    });
    if (!effect.overrides_time) return;
    update_row<PartitionCounters>(make_counters_key(effect.directory), override_partition_time);
    if (leader_.get_shard_id() != get_home_shard(effect.directory)) return;
    update_row<LayoutRow>(make_layout_key(effect.directory), [](LayoutRow& layout) {
      for (LayoutEntry& entry : layout) {
        if (entry.idle_counters) override_partition_time(*entry.idle_counters);
      }
    });
  }

  void operator()(const SetDirectoryAttributes& effect) {
    update_inode(effect.directory, [&](InodeRow& row) {
      row.permissions = effect.permissions;
      row.access_time = effect.access_time.value_or(row.access_time);
    });
    if (!effect.modification_time) return;
    update_row<PartitionCounters>(make_counters_key(effect.directory), [&](auto& counters) {
      set_modification_time(effect.directory, counters,
                            effect.uses_commit_time ? std::nullopt : effect.modification_time);
    });
  }

  void operator()(const MarkPartitionIdle& effect) { set_idle(effect.directory, true); }

  void operator()(const SetIdleCounters& effect) {
    update_row<LayoutRow>(make_layout_key(effect.directory), [&](LayoutRow& layout) {
      for (LayoutEntry& entry : layout) {
        if (entry.shard == effect.partition_shard) entry.idle_counters = effect.counters;
      }
    });
  }

  void operator()(const ShrinkPartition& effect) {
    const InodeId directory = effect.directory;
    NameHash old_end;
    update_row<PartitionRow>(make_partition_key(directory), [&](PartitionRow& row) {
      old_end = std::exchange(row.end, effect.end);
    });
    uint64_t erased_entry_count = 0;
    update_row<PartitionCounters>(make_counters_key(directory), [&](PartitionCounters& counters) {
      // Misplaced entries from old_end on stay, for fsck to reconnect.
      for (const storage::Row& row :
           scan_buckets(view_, directory, effect.end, old_end, kNoRowLimit)) {
        for (const BucketEntry& entry : storage::decode_row<BucketRow>(row.value)) {
          counters.subtract_entry(entry.target);
          ++erased_entry_count;
        }
        view_.erase_row(row.key);
      }
    });
    if (status_.has_value() && erased_entry_count != effect.erased_entry_count) {
      status_ = report_damage(fmt::format(
          "a split of directory {} on shard {} would erase {} entries, but moves {}", directory,
          leader_.get_shard_id(), erased_entry_count, effect.erased_entry_count));
    }
  }

  void operator()(const AdoptPartition& effect) {
    const InodeId directory = effect.directory;
    const auto extended = view_.get_row<PartitionRow>(make_partition_key(directory));
    PartitionRow partition = extended.value_or(effect.partition);
    partition.start = effect.partition.start;
    for (const ShardId owner : effect.partition.previous_owners) {
      if (std::ranges::count(partition.previous_owners, owner) == 0)
        partition.previous_owners.push_back(owner);
    }
    partition.adoption = load_adoption_counter(view_).get_next();
    view_.put_row(Key(Table::kAdoptionCounter), partition.adoption);
    PartitionCounters counters;
    if (extended) counters = view_.get_row<PartitionCounters>(make_counters_key(directory)).value();
    for (const auto& [hash, bucket] : effect.buckets) {
      for (const BucketEntry& entry : bucket) counters.add_entry(entry.target);
      view_.insert_row(make_bucket_key(directory, hash), bucket);
    }
    view_.put_row(make_partition_key(directory), partition);
    view_.put_row(make_counters_key(directory), counters);
    if (!extended) view_.insert_row(make_activity_key(directory), rpc::Empty());
  }

  void operator()(const ExtendLayout& effect) {
    LayoutRow layout = load_layout(view_, effect.directory);
    for (const LayoutEntry& new_entry : effect.new_entries) {
      const auto entry = std::ranges::find(layout, new_entry.shard, &LayoutEntry::shard);
      if (entry == layout.end()) {
        layout.push_back(new_entry);
      } else {
        entry->start = new_entry.start;
      }
    }
    std::ranges::sort(layout, {}, &LayoutEntry::start);
    view_.put_row(make_layout_key(effect.directory), layout);
    update_row<InodeRow>(make_inode_key(effect.directory),
                         [](InodeRow& row) { row.layout_version = row.layout_version.get_next(); });
  }

  void operator()(const EraseMisplacedEntry& effect) {
    const std::optional<EntryTarget> target = store_entry(effect.entry, std::nullopt);
    const Key key = make_counters_key(effect.entry.directory);
    if (!target || !view_.get_value(key)) return;
    update_row<PartitionCounters>(key, [&](auto& counters) { counters.subtract_entry(*target); });
  }

  void operator()(const SetLinkCount& effect) {
    if (!view_.get_value(make_inode_key(effect.inode))) {
      InodeRow missing_row;
      erase_link_directories(view_, effect.inode, missing_row);
      return;
    }
    repair::count_link_change(view_, leader_.get_router().get_map(), effect.inode);
    update_inode(effect.inode, [&](InodeRow& row) {
      row.link_count = effect.link_count;
      take_from_trash(row);
      erase_link_directories(view_, effect.inode, row);
    });
    const Key orphan_key(Table::kOrphan, effect.inode.value);
    if (effect.link_count > 0) {
      view_.erase_row(orphan_key);
    } else {
      view_.put_row(orphan_key, OrphanRow());
      has_added_orphan_ = true;
    }
  }

  void operator()(const SetEntryCounts& effect) {
    update_row<PartitionCounters>(make_counters_key(effect.directory), [&](auto& counters) {
      counters.entry_count = effect.entry_count;
      counters.subdirectory_count = effect.subdirectory_count;
    });
  }

 private:
  void update_link_directories(const AddToLinkCount& effect, InodeRow& row) {
    if (effect.link && effect.increment < 0) {
      erase_link(view_, effect.inode, row, *effect.link);
    } else if (effect.link) {
      record_link(view_, effect.inode, row, *effect.link, effect.link_directory);
    } else {
      // The coordinator has feature version 3, although other shards may already have the next.
      if (row.link_row_count > 0) erase_link_directories(view_, effect.inode, row);
      if (effect.increment >= 0 && row.link_directory != effect.link_directory) {
        const bool is_known = row.link_count == 1 && row.type == FileType::kRegular;
        row.link_directory = is_known ? effect.link_directory : InodeId();
      }
    }
  }

  void record_last_removal(const AddToLinkCount& effect, InodeRow& row) {
    if (effect.removal &&
        !trash::expires_all_rows(leader_.get_router().get_trash_pressure(), row.type)) {
      trash::add_to_trash(view_, row,
                          {.inode = effect.inode,
                           .removal = *effect.removal,
                           .removal_time = context_.now,
                           .remover = effect.remover});
    } else if (effect.removal) {
      record_coverage("trash.retention_shortened");
    }
    if (row.trash_sequence == TrashSequence()) add_orphan(effect.inode, {effect.remover});
  }

  void take_from_trash(InodeRow& row) {
    if (row.trash_sequence != TrashSequence())
      trash::erase_trash_row(view_, std::exchange(row.trash_sequence, {}));
  }

  void add_orphan(InodeId inode, const OrphanRow& row = {}) {
    view_.insert_row(Key(Table::kOrphan, inode.value), row);
    has_added_orphan_ = true;
  }

  // Returns the previous target.
  std::optional<EntryTarget> store_entry(const HashedName& entry,
                                         const std::optional<EntryTarget>& target) {
    const auto& [directory, hash, name] = entry;
    BucketRow bucket = load_bucket(view_, directory, hash);
    const std::optional<EntryTarget> old_target = find_target(bucket, name);
    update_bucket(bucket, name, target);
    if (old_target && target) {
      std::ranges::find(bucket, name, &BucketEntry::name)->replaced_target = old_target;
    }
    if (bucket.empty()) {
      view_.erase_row(make_bucket_key(directory, hash));
    } else {
      view_.put_row(make_bucket_key(directory, hash), bucket);
    }
    return old_target;
  }

  template <typename Row>
  std::optional<Row> load_existing_row(const Key& key) {
    std::optional<Row> row = view_.get_row<Row>(key);
    if (row) return row;
    record_coverage("metadata.effect_on_missing_row");
    status_ = make_error(ErrorCode::kConflict, "shard {} lacks the row of table {} for inode {}",
                         leader_.get_shard_id(), int{std::string_view(key)[0]},
                         Key::parse_integer(key, 0));
    return row;
  }

  template <typename Row, typename Function>
  void update_row(const Key& key, Function update) {
    std::optional<Row> row = load_existing_row<Row>(key);
    if (!row) return;
    update(*row);
    view_.put_row(key, *row);
  }

  template <typename Function>
  void update_inode(InodeId inode, Function update) {
    update_row<InodeRow>(make_inode_key(inode), [&](InodeRow& row) {
      record_inode_change(row, context_);
      update(row);
    });
  }

  void set_modification_time(InodeId directory, PartitionCounters& counters,
                             std::optional<FileTime> explicit_time) const {
    std::optional<InodeRow> row;
    if (leader_.get_shard_id() == get_home_shard(directory)) {
      row = view_.get_row<InodeRow>(make_inode_key(directory));
    }
    if (row) counters.update_time = std::max(counters.update_time, row->change_time);
    counters.update_time = std::max(context_.now, counters.update_time + Duration(1));
    counters.modification_time = explicit_time.value_or(counters.update_time);
    counters.is_time_overridden = false;
    const bool is_split = !row || row->layout_version != LayoutVersion();
    if (is_split) ++counters.time_increment;
  }

  void set_idle(InodeId directory, bool is_idle) {
    auto partition = load_existing_row<PartitionRow>(make_partition_key(directory));
    if (!partition || partition->is_idle == is_idle) return;
    partition->is_idle = is_idle;
    view_.put_row(make_partition_key(directory), *partition);
    if (is_idle) {
      view_.erase_row(make_activity_key(directory));
    } else {
      view_.put_row(make_activity_key(directory), rpc::Empty());
    }
  }

  LeaderContext& leader_;
  storage::View& view_;
  ChangeContext context_;
  Status status_;
  absl::InlinedVector<EntryChange, 2> changed_entries_;
  bool has_added_orphan_ = false;
};

}  // namespace

Status apply_effects(LeaderContext& leader, EffectObserver& observer, storage::View& view,
                     const ParticipantPlan& steps, WallTime commit_time) {
  EffectWriter writer(leader, view, commit_time);
  for (const Effect& effect : steps.effects) std::visit(writer, effect);
  return writer.finish_effects(observer);
}

}  // namespace reelfs::metadata
