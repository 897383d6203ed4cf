#include "metadata/transaction/invariants.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>

#include "base/check.h"

namespace reelfs::metadata {
namespace {

using TransactionSteps = absl::InlinedVector<const ParticipantPlan*, 8>;

template <typename Step, typename Variant>
const Step* find_step(const std::vector<Variant>& steps) {
  for (const Variant& step : steps) {
    if (const auto* match = std::get_if<Step>(&step)) return match;
  }
  return nullptr;
}

template <typename Step>
const Step* find_effect_on_shard(const TransactionSteps& transaction, ShardId shard) {
  const auto steps = std::ranges::find(transaction, shard, &ParticipantPlan::shard);
  return steps == transaction.end() ? nullptr : find_step<Step>((*steps)->effects);
}

// What a transaction adds to the link count of an inode, and to the number of its entries.
struct LinkChange {
  InodeId inode;
  int64_t link_increment = 0;
  int64_t entry_increment = 0;
  bool is_repair = false;
};

class LinkChangeCollector {
 public:
  void add_effect(const ParticipantPlan& steps, const SetEntry& effect) {
    const CheckEntry* check = find_entry_check(steps, effect.entry);
    REELFS_CHECK(check != nullptr, "an entry of directory {} on shard {} changes without a check",
                 effect.entry.directory, steps.shard);
    if (check->expected.target) --get_change(check->expected.target->inode).entry_increment;
    if (effect.target) ++get_change(effect.target->inode).entry_increment;
  }
  void add_effect(const ParticipantPlan& /*steps*/, const CreateInode& effect) {
    get_change(effect.inode).link_increment += effect.row.link_count;
  }
  void add_effect(const ParticipantPlan& /*steps*/, const AddToLinkCount& effect) {
    get_change(effect.inode).link_increment += effect.increment;
  }
  void add_effect(const ParticipantPlan& /*steps*/, const SetLinkCount& effect) {
    get_change(effect.inode).is_repair = true;
  }
  void add_effect(const ParticipantPlan& /*steps*/, const auto& /*effect*/) {}

  [[nodiscard]] std::span<const LinkChange> get_changes() const { return changes_; }

 private:
  LinkChange& get_change(InodeId inode) {
    auto* const change = std::ranges::find(changes_, inode, &LinkChange::inode);
    return change != changes_.end() ? *change : changes_.emplace_back(LinkChange{inode});
  }

  absl::InlinedVector<LinkChange, 2> changes_;
};

void check_link_counts(const TransactionSteps& transaction) {
  LinkChangeCollector collector;
  for (const ParticipantPlan* steps : transaction) {
    for (const Effect& effect : steps->effects) {
      std::visit([&](const auto& step) { collector.add_effect(*steps, step); }, effect);
    }
  }
  for (const LinkChange& change : collector.get_changes()) {
    REELFS_CHECK(change.is_repair || change.link_increment == change.entry_increment,
                 "a transaction adds {} to the link count of inode {}, but {} to its entries",
                 change.link_increment, change.inode, change.entry_increment);
  }
}

void check_split(const TransactionSteps& transaction, const ParticipantPlan& source,
                 const ShrinkPartition& shrink) {
  const InodeId directory = shrink.directory;
  const auto* old_partition = find_step<CheckPartitionUnchanged>(source.checks);
  const auto* layout = find_effect_on_shard<ExtendLayout>(transaction, get_home_shard(directory));
  REELFS_CHECK(old_partition != nullptr && layout != nullptr,
               "a split of directory {} lacks CheckPartitionUnchanged or ExtendLayout", directory);
  NameHash covered_end = shrink.end;
  uint64_t adopted_entry_count = 0;
  for (const LayoutEntry& entry : layout->new_entries) {
    const auto* adoption = find_effect_on_shard<AdoptPartition>(transaction, entry.shard);
    REELFS_CHECK(adoption != nullptr && entry.shard != source.shard && entry.start == covered_end &&
                     adoption->partition.start == covered_end &&
                     adoption->partition.end > covered_end,
                 "a split of directory {} gives shard {} no range that starts at hash {}",
                 directory, entry.shard, covered_end);
    for (const auto& [hash, bucket] : adoption->buckets) {
      REELFS_CHECK(adoption->partition.contains_hash(hash),
                   "a split of directory {} moves hash {} outside the range of shard {}", directory,
                   hash, entry.shard);
      adopted_entry_count += bucket.size();
    }
    covered_end = adoption->partition.end;
  }
  REELFS_CHECK(covered_end == old_partition->end,
               "a split of directory {} covers the hashes below {}, expected {}", directory,
               covered_end, old_partition->end);
  REELFS_CHECK(adopted_entry_count == shrink.erased_entry_count,
               "a split of directory {} erases {} entries, but moves {}", directory,
               shrink.erased_entry_count, adopted_entry_count);
}

}  // namespace

void check_transaction_invariants(const ParticipantPlan& local_steps,
                                  std::span<const ParticipantPlan> remote_steps,
                                  std::span<const IntentId> intents) {
  TransactionSteps transaction{&local_steps};
  for (const ParticipantPlan& steps : remote_steps) {
    const auto intent_count = std::ranges::count(
        intents, steps.shard, [](const IntentId& intent) { return intent.id.shard; });
    REELFS_CHECK(steps.effects.empty() || intent_count == 1,
                 "a commit names {} intents for the effects on shard {}", intent_count,
                 steps.shard);
    transaction.push_back(&steps);
  }
  check_link_counts(transaction);
  if (const auto* shrink = find_step<ShrinkPartition>(local_steps.effects)) {
    check_split(transaction, local_steps, *shrink);
  }
}

}  // namespace reelfs::metadata
