#include "metadata/lease/changed_leases.h"

#include "metadata/shard_leader.h"
#include "runtime/test_hooks.h"

namespace reelfs::metadata {
namespace {

// True if a check of `steps` shows that `entry` is no subdirectory before the change.
bool excludes_subdirectory(const ShardSteps& steps, const HashedName& entry) {
  const CheckEntry* check = find_entry_check(steps, entry);
  return check != nullptr &&
         (!check->expected.target || check->expected.target->type != FileType::kDirectory);
}

struct ChangedLeaseCollector {
  void operator()(const SetEntry& effect) const {
    keys.push_back({effect.entry.directory, LeaseScope::kContent});
    if (!excludes_subdirectory(steps, effect.entry) && !is_bug_planted("lease.move_keeps_path")) {
      keys.push_back({effect.entry.directory, LeaseScope::kPath});
    }
  }
  void operator()(const AddToLinkCount& effect) const {
    if (const Result<InodeRow> row = load_inode(view, effect.inode)) {
      keys.push_back(
          {get_lease_directory(effect.inode, row->type, row->parent), LeaseScope::kContent});
    }
  }
  void operator()(const SetLinkCount& effect) const { (*this)(AddToLinkCount{effect.inode}); }
  void operator()(const SetParent& effect) const {
    keys.push_back({effect.directory, LeaseScope::kContent});
  }
  // These change nothing that a client can have read.
  void operator()(const CreateInode& /*effect*/) const {}
  void operator()(const EraseMisplacedEntry& /*effect*/) const {}
  void operator()(const MarkPartitionIdle& /*effect*/) const {}
  void operator()(const SetIdleCounters& /*effect*/) const {}
  void operator()(const auto& effect) const {
    keys.push_back({effect.directory, LeaseScope::kContent});
    keys.push_back({effect.directory, LeaseScope::kPath});
  }

  storage::View& view;
  const ShardSteps& steps;
  LeaseKeyList& keys;
};

}  // namespace

LeaseKeyList list_changed_leases(storage::View& view, const ShardSteps& steps) {
  LeaseKeyList keys;
  for (const Effect& effect : steps.effects) {
    std::visit(ChangedLeaseCollector{view, steps, keys}, effect);
  }
  return keys;
}

LeaseKeyList list_changed_leases(storage::View& view, InodeId inode) {
  const Result<InodeRow> row = load_inode(view, inode);
  if (!row.has_value()) return {};
  LeaseKeyList keys = {{get_lease_directory(inode, row->type, row->parent), LeaseScope::kContent}};
  if (row->type == FileType::kDirectory) keys.push_back({inode, LeaseScope::kPath});
  return keys;
}

}  // namespace reelfs::metadata
