#include "metadata/lease/changed_leases.h"

#include "runtime/test_hooks.h"

namespace reelfs::metadata {
namespace {

// True if a check of `steps` shows that `entry` is no subdirectory before the change.
bool excludes_subdirectory(const ParticipantPlan& steps, const HashedName& entry) {
  const CheckEntry* check = find_entry_check(steps, entry);
  return check != nullptr &&
         (!check->expected.target || check->expected.target->type != FileType::kDirectory);
}

LeaseKey make_content_key(InodeId inode, const InodeRow& row) {
  return make_inode_lease_key({.inode = inode, .type = row.type, .parent = row.parent},
                              LeaseScope::kContent);
}

void add_permission_keys(InodeId directory, LeaseKeyList& keys) {
  keys.push_back({directory, LeaseScope::kPath});
  keys.push_back({directory, LeaseScope::kAbsence});
}

struct ChangedLeaseCollector {
  void operator()(const SetEntry& effect) const {
    keys.push_back({effect.entry.directory, LeaseScope::kContent});
    if (effect.target && !is_bug_planted("lease.create_keeps_absence"))
      keys.push_back({effect.entry.directory, LeaseScope::kAbsence, effect.entry.name});
    if (!excludes_subdirectory(steps, effect.entry) && !is_bug_planted("lease.move_keeps_path")) {
      keys.push_back({effect.entry.directory, LeaseScope::kPath, effect.entry.name});
    }
  }
  void operator()(const AddToLinkCount& effect) const {
    if (const Result<InodeRow> row = load_inode(view, effect.inode)) {
      keys.push_back(make_content_key(effect.inode, *row));
    }
  }
  void operator()(const SetLinkCount& effect) const { (*this)(AddToLinkCount{effect.inode}); }
  void operator()(const SetParent& effect) const {
    keys.push_back({effect.directory, LeaseScope::kContent});
  }
  // Nobody has the key of a new directory, but it is about to be filled.
  void operator()(const CreateInode& effect) const {
    if (effect.row.type == FileType::kDirectory)
      keys.push_back({effect.inode, LeaseScope::kContent});
  }
  // The home shard grants the times of a split directory while all other partitions are idle.
  void operator()(const SetIdleCounters& effect) const {
    if (!effect.counters) keys.push_back({effect.directory, LeaseScope::kContent});
  }
  // A change of only the times keeps the names of subdirectories leased.
  void operator()(const SetDirectoryAttributes& effect) const {
    keys.push_back({effect.directory, LeaseScope::kContent});
    if (load_inode(view, effect.directory).map(&InodeRow::permissions) != effect.permissions)
      add_permission_keys(effect.directory, keys);
  }
  void operator()(const SetPartitionPermissions& effect) const {
    keys.push_back({effect.directory, LeaseScope::kContent});
    const auto partition = view.get_row<PartitionRow>(make_partition_key(effect.directory));
    if (!partition || partition->permissions != effect.permissions)
      add_permission_keys(effect.directory, keys);
  }
  // These change nothing that a client can have read.
  void operator()(const EraseMisplacedEntry& /*effect*/) const {}
  void operator()(const MarkPartitionIdle& /*effect*/) const {}
  void operator()(const RecordLink& /*effect*/) const {}
  void operator()(const auto& effect) const {
    keys.push_back({effect.directory, LeaseScope::kContent});
    add_permission_keys(effect.directory, keys);
  }

  storage::View& view;
  const ParticipantPlan& steps;
  LeaseKeyList& keys;
};

}  // namespace

LeaseKeyList list_changed_leases(storage::View& view, const ParticipantPlan& steps) {
  LeaseKeyList keys;
  for (const Effect& effect : steps.effects) {
    std::visit(ChangedLeaseCollector{view, steps, keys}, effect);
  }
  // A move checks the parents of exactly the directories whose subtree it enters or leaves.
  for (const Check& check : steps.checks) {
    const auto* parent_check = std::get_if<CheckParent>(&check);
    if (parent_check != nullptr && !is_bug_planted("export_cache.move_skips_recall"))
      keys.push_back({parent_check->directory, LeaseScope::kSubtree});
  }
  return keys;
}

LeaseKeyList list_changed_leases(storage::View& view, InodeId inode) {
  const Result<InodeRow> row = load_inode(view, inode);
  if (!row.has_value()) return {};
  LeaseKeyList keys = {make_content_key(inode, *row)};
  if (row->type == FileType::kDirectory) add_permission_keys(inode, keys);
  return keys;
}

LeaseKeyList list_split_leases(const ParticipantPlan& steps) {
  LeaseKeyList keys;
  for (const Effect& effect : steps.effects) {
    if (const auto* shrink = std::get_if<ShrinkPartition>(&effect))
      add_permission_keys(shrink->directory, keys);
    if (const auto* extension = std::get_if<ExtendLayout>(&effect))
      add_permission_keys(extension->directory, keys);
  }
  return keys;
}

}  // namespace reelfs::metadata
