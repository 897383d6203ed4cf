#include <algorithm>

#include "metadata/directory/partition_manager.h"
#include "metadata/session/leader_state.h"
#include "metadata/shard_leader.h"
#include "metadata/transaction/steps.h"
#include "runtime/test_hooks.h"

namespace reelfs::metadata {
namespace {

// Adds `increment`, which is 1 or -1, to the counts that include `target`.
void count_entry(PartitionCounters& counters, const EntryTarget& target, int increment) {
  counters.entry_count += increment;
  if (target.type == FileType::kDirectory) counters.subdirectory_count += increment;
}

void set_modification_time(PartitionCounters& counters, std::optional<WallTime> time,
                           WallTime now) {
  counters.update_time = std::max(now, counters.update_time + Duration(1));
  counters.modification_time = time.value_or(counters.update_time);
}

class EffectWriter {
 public:
  EffectWriter(ShardLeader& leader, storage::View& view, WallTime now, Status& status)
      : leader_(leader), view_(view), now_(now), status_(status) {}

  void operator()(const SetEntry& effect) const {
    const auto& [directory, hash, name] = effect.entry;
    BucketRow bucket = load_bucket(view_, directory, hash);
    const std::optional<EntryTarget> old_target = find_target(bucket, name);
    update_bucket(bucket, name, effect.target);
    if (bucket.empty()) {
      view_.erase_row(make_bucket_key(directory, hash));
    } else {
      view_.put_row(make_bucket_key(directory, hash), bucket);
    }
    update_row<PartitionCounters>(make_counters_key(directory), [&](PartitionCounters& counters) {
      if (old_target) count_entry(counters, *old_target, -1);
      if (effect.target) count_entry(counters, *effect.target, 1);
      ++counters.change_counter;
      set_modification_time(counters, std::nullopt, now_);
      leader_.get_partitions().record_change(effect.entry, counters.entry_count);
    });
    if (leader_.get_shard_id() != get_home_shard(directory)) set_idle(directory, false);
  }

  void operator()(const CreateInode& effect) const {
    const InodeRow& row = effect.row;
    view_.insert_row(make_inode_key(effect.inode), row);
    if (row.type != FileType::kDirectory) return;
    view_.insert_row(make_partition_key(effect.inode),
                     PartitionRow{.permissions = row.permissions});
    view_.insert_row(make_counters_key(effect.inode),
                     PartitionCounters{.modification_time = row.modification_time,
                                       .update_time = row.change_time});
  }

  void operator()(const AddToLinkCount& effect) const {
    update_inode(effect.inode, [&](InodeRow& row) {
      row.link_count += effect.increment;
      if (row.link_count > 0) return;
      view_.insert_row(Key(Table::kOrphan, effect.inode.value), rpc::Empty());
      leader_.get_sessions().notify_orphan_added();
    });
  }

  void operator()(const SetParent& effect) const {
    update_inode(effect.directory, [&](InodeRow& row) { row.parent = effect.parent; });
  }

  void operator()(const RemovePartition& effect) const {
    view_.erase_row(make_partition_key(effect.directory));
    view_.erase_row(make_counters_key(effect.directory));
    if (leader_.get_shard_id() != get_home_shard(effect.directory)) {
      view_.erase_row(make_activity_key(effect.directory));
    }
  }

  void operator()(const SetPartitionPermissions& effect) const {
    update_row<PartitionRow>(make_partition_key(effect.directory),
                             [&](PartitionRow& row) { row.permissions = effect.permissions; });
  }

  void operator()(const SetDirectoryAttributes& effect) const {
    update_inode(effect.directory, [&](InodeRow& row) {
      row.permissions = effect.permissions;
      row.access_time = effect.access_time.value_or(row.access_time);
    });
    if (!effect.modification_time) return;
    update_row<PartitionCounters>(make_counters_key(effect.directory), [&](auto& counters) {
      set_modification_time(counters, effect.modification_time, now_);
    });
  }

  void operator()(const MarkPartitionIdle& effect) const { set_idle(effect.directory, true); }

  void operator()(const SetIdleCounters& effect) const {
    update_row<LayoutRow>(make_layout_key(effect.directory), [&](LayoutRow& layout) {
      for (LayoutEntry& entry : layout) {
        if (entry.shard == effect.partition_shard) entry.idle_counters = effect.counters;
      }
    });
  }

  void operator()(const ShrinkPartition& effect) const {
    const InodeId directory = effect.directory;
    update_row<PartitionRow>(make_partition_key(directory),
                             [&](PartitionRow& row) { row.end = effect.end; });
    update_row<PartitionCounters>(make_counters_key(directory), [&](PartitionCounters& counters) {
      for (const storage::Row& row :
           view_.scan_rows(make_bucket_key(directory, effect.end),
                           make_bucket_key(directory, kNameHashEnd), kNoRowLimit)) {
        for (const BucketEntry& entry : storage::decode_row<BucketRow>(row.value)) {
          count_entry(counters, entry.target, -1);
        }
        view_.erase_row(row.key);
      }
    });
  }

  void operator()(const AdoptPartition& effect) const {
    PartitionRow partition = effect.partition;
    partition.adoption = load_adoption_counter(view_).get_next();
    view_.put_row(Key(Table::kAdoptionCounter), partition.adoption);
    PartitionCounters counters;
    for (const auto& [hash, bucket] : effect.buckets) {
      for (const BucketEntry& entry : bucket) count_entry(counters, entry.target, 1);
      view_.insert_row(make_bucket_key(effect.directory, hash), bucket);
    }
    view_.insert_row(make_partition_key(effect.directory), partition);
    view_.insert_row(make_counters_key(effect.directory), counters);
    view_.insert_row(make_activity_key(effect.directory), rpc::Empty());
  }

  void operator()(const ExtendLayout& effect) const {
    LayoutRow layout = load_layout(view_, effect.directory);
    layout.insert(layout.end(), effect.new_entries.begin(), effect.new_entries.end());
    std::ranges::sort(layout, {}, &LayoutEntry::start);
    view_.put_row(make_layout_key(effect.directory), layout);
    update_row<InodeRow>(make_inode_key(effect.directory),
                         [](InodeRow& row) { row.layout_version = row.layout_version.get_next(); });
  }

 private:
  template <typename Row>
  [[nodiscard]] Row load_existing_row(const Key& key) const {
    std::optional<Row> row = view_.get_row<Row>(key);
    if (row) return std::move(*row);
    record_coverage("metadata.effect_on_missing_row");
    status_ = make_error(ErrorCode::kConflict, "shard {} lacks the row of table {} for inode {}",
                         leader_.get_shard_id(), int{std::string_view(key)[0]},
                         Key::parse_integer(key, 0));
    return {};
  }

  template <typename Row, typename Function>
  void update_row(const Key& key, Function update) const {
    Row row = load_existing_row<Row>(key);
    update(row);
    view_.put_row(key, row);
  }

  template <typename Function>
  void update_inode(InodeId inode, Function update) const {
    update_row<InodeRow>(make_inode_key(inode), [&](InodeRow& row) {
      record_inode_change(row, now_);
      update(row);
    });
  }

  void set_idle(InodeId directory, bool is_idle) const {
    auto partition = load_existing_row<PartitionRow>(make_partition_key(directory));
    if (partition.is_idle == is_idle) return;
    partition.is_idle = is_idle;
    view_.put_row(make_partition_key(directory), partition);
    if (is_idle) {
      view_.erase_row(make_activity_key(directory));
    } else {
      view_.put_row(make_activity_key(directory), rpc::Empty());
    }
  }

  ShardLeader& leader_;
  storage::View& view_;
  WallTime now_;
  Status& status_;
};

}  // namespace

Status apply_effects(ShardLeader& leader, storage::View& view, const ShardSteps& steps,
                     WallTime commit_time) {
  Status status;
  const EffectWriter writer(leader, view, commit_time, status);
  for (const Effect& effect : steps.effects) std::visit(writer, effect);
  return status;
}

}  // namespace reelfs::metadata
