#include "metadata/damage.h"
#include "metadata/transaction/steps.h"
#include "runtime/test_hooks.h"

namespace reelfs::metadata {
namespace {

struct CheckEvaluator {
  bool operator()(const CheckEntry& check) const {
    return load_entry_state(view, shard, check.entry) == check.expected;
  }
  bool operator()(const CheckInode& check) const {
    return load_inode(view, check.inode).map(make_inode_state) == check.expected;
  }
  bool operator()(const CheckParent& check) const {
    const Result<InodeRow> row = load_inode(view, check.directory);
    return row.has_value() && row->link_count > 0 && row->parent == check.expected &&
           check.change_counter.value_or(row->change_counter) == row->change_counter;
  }
  bool operator()(const CheckLossMark& check) const {
    const Result<InodeRow> row = load_inode(view, check.inode);
    return (row.has_value() && !row->lost_range.is_empty()) == check.expected;
  }
  bool operator()(const CheckModificationTime& check) const {
    const Result<InodeRow> row = load_inode(view, check.inode);
    return row.has_value() && row->modification_time == check.expected;
  }
  bool operator()(const CheckEmptiness& check) const {
    const auto counters = view.get_row<PartitionCounters>(make_counters_key(check.directory));
    return counters && (counters->entry_count == 0) == check.expected;
  }
  bool operator()(const CheckPartitionUnchanged& check) const {
    const auto partition = view.get_row<PartitionRow>(make_partition_key(check.directory));
    const auto counters = view.get_row<PartitionCounters>(make_counters_key(check.directory));
    return partition && counters && !partition->is_idle && partition->end == check.end &&
           partition->permissions == check.permissions &&
           counters->change_counter == check.change_counter;
  }
  bool operator()(const CheckMisplacedEntry& check) const {
    const auto& [directory, hash, name] = check.entry;
    const std::optional<EntryTarget> target = find_target(load_bucket(view, directory, hash), name);
    return target && target->inode == check.inode;
  }

  storage::View& view;
  ShardId shard;
};

uint64_t get_failure_detail(const Check& check) {
  if (const auto* parent = std::get_if<CheckParent>(&check)) return parent->directory.value;
  if (const auto* mark = std::get_if<CheckLossMark>(&check)) return mark->inode.value;
  return 0;
}

// An entry count of 0 that is wrong would let rmdir detach the entries.
Status verify_emptiness(storage::View& view, ShardId shard, InodeId directory) {
  if (scan_buckets(view, directory, NameHash(), kNameHashEnd, 1).empty()) return {};
  return report_damage(
      fmt::format("directory {} has entries on shard {}, but entry_count 0", directory, shard));
}

// A split inserts its buckets as new rows, and counts only them. A repair, whose partition has no
// previous owner, adopts the stored ones.
Status verify_unused_range(storage::View& view, ShardId shard, const AdoptPartition& adoption) {
  const PartitionRow& partition = adoption.partition;
  if (partition.previous_owners.empty() ||
      scan_buckets(view, adoption.directory, partition.start, partition.end, 1).empty()) {
    return {};
  }
  return report_damage(
      fmt::format("directory {} has misplaced entries on shard {}", adoption.directory, shard));
}

}  // namespace

Result<EntryState> load_entry_state(storage::View& view, ShardId shard, const HashedName& entry) {
  ASSIGN_OR_RETURN(const PartitionRow partition,
                   load_partition(view, shard, entry.directory, entry.hash));
  return make_entry_state(partition, load_bucket(view, entry.directory, entry.hash), entry.name);
}

EntryState make_entry_state(const PartitionRow& partition, const BucketRow& bucket,
                            std::string_view name) {
  return {.directory_permissions = partition.permissions,
          .target = find_target(bucket, name),
          .is_partition_idle = partition.is_idle,
          .is_bucket_full = bucket.size() == kBucketCapacity};
}

InodeState make_inode_state(const InodeRow& row) {
  return {.permissions = row.permissions,
          .is_unlinked = row.link_count == 0,
          .has_maximum_link_count = row.link_count >= kMaximumLinkCount,
          .layout_version = row.layout_version,
          .trash_sequence = row.trash_sequence};
}

const CheckEntry* find_entry_check(const ParticipantPlan& steps, const HashedName& entry) {
  for (const Check& step : steps.checks) {
    const auto* check = std::get_if<CheckEntry>(&step);
    if (check != nullptr && check->entry == entry) return check;
  }
  return nullptr;
}

Status validate_checks(storage::View& view, const ParticipantPlan& steps) {
  for (const Check& check : steps.checks) {
    if (!std::visit(CheckEvaluator{view, steps.shard}, check)) {
      record_coverage("metadata.check_failed");
      // Only another scan can find where the entry is now.
      if (std::holds_alternative<CheckMisplacedEntry>(check))
        return make_error(ErrorCode::kStaleInode, "an entry has moved since its check");
      return make_error(Error{.code = ErrorCode::kConflict, .detail = get_failure_detail(check)});
    }
    if (const auto* emptiness = std::get_if<CheckEmptiness>(&check);
        emptiness != nullptr && emptiness->expected) {
      RETURN_IF_ERROR(verify_emptiness(view, steps.shard, emptiness->directory));
    }
  }
  // A shard has at most one partition of a directory.
  for (const Effect& effect : steps.effects) {
    const auto* adoption = std::get_if<AdoptPartition>(&effect);
    if (adoption == nullptr) continue;
    const auto partition = view.get_row<PartitionRow>(make_partition_key(adoption->directory));
    if (partition && partition->start != adoption->partition.end)
      return make_error(ErrorCode::kConflict);
    RETURN_IF_ERROR(verify_unused_range(view, steps.shard, *adoption));
  }
  return {};
}

}  // namespace reelfs::metadata
