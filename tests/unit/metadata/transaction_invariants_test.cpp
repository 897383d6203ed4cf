#include <gtest/gtest.h>

#include "metadata/transaction/invariants.h"

namespace reelfs::metadata {
namespace {

// Each test starts from valid steps, and changes one of them.
class TransactionInvariantsDeathTest : public testing::Test {
 protected:
  void plan_rename() {
    const HashedName source{kDirectory, NameHash(10), "frame.tmp"};
    const HashedName destination{kDirectory, NameHash(20), "frame"};
    const EntryTarget target{kFile};
    local_ = {ShardId(0),
              {CheckEntry{destination}},
              {SetEntry{destination, target}, AddToLinkCount{kFile, 0}}};
    remote_ = {ShardId(1), {CheckEntry{source, {.target = target}}}, {SetEntry{source}}};
    check_steps();
  }

  void plan_split() {
    const NameHash point(100);
    const BucketRow bucket{{"frame", {kFile}}};
    local_ = {
        ShardId(0),
        {CheckPartitionUnchanged{.directory = kDirectory, .end = kNameHashEnd}},
        {ShrinkPartition{kDirectory, point, 1}, ExtendLayout{kDirectory, {{point, ShardId(1)}}}}};
    remote_ = {ShardId(1), {}, {AdoptPartition{kDirectory, {.start = point}, {{point, bucket}}}}};
    check_steps();
  }

  void check_steps() const { check_transaction_invariants(local_, {&remote_, 1}, intents_); }
  AdoptPartition& get_adoption() { return std::get<AdoptPartition>(remote_.effects.front()); }

  static constexpr InodeId kDirectory{1};
  static constexpr InodeId kFile{2};
  ParticipantPlan local_;
  ParticipantPlan remote_;
  std::vector<IntentId> intents_{IntentId{{ShardId(1)}}};
};

TEST_F(TransactionInvariantsDeathTest, ParticipantHasNoIntent) {
  plan_rename();
  intents_.clear();
  EXPECT_DEATH(check_steps(), "names 0 intents for the effects on shard 1");
}

TEST_F(TransactionInvariantsDeathTest, EntryChangesWithoutACheck) {
  plan_rename();
  remote_.checks.clear();
  EXPECT_DEATH(check_steps(), "changes without a check");
}

TEST_F(TransactionInvariantsDeathTest, RenameKeepsItsSource) {
  plan_rename();
  remote_.effects.clear();
  EXPECT_DEATH(check_steps(), "adds 0 to the link count of inode 2, but 1 to its entries");
}

TEST_F(TransactionInvariantsDeathTest, SplitDropsAnEntry) {
  plan_split();
  get_adoption().buckets.clear();
  EXPECT_DEATH(check_steps(), "erases 1 entries, but moves 0");
}

TEST_F(TransactionInvariantsDeathTest, SplitMisplacesAnEntry) {
  plan_split();
  get_adoption().buckets.front().first = NameHash(99);
  EXPECT_DEATH(check_steps(), "moves hash 99 outside the range of shard 1");
}

TEST_F(TransactionInvariantsDeathTest, SplitLeavesHashesWithoutAPartition) {
  plan_split();
  get_adoption().partition.end = NameHash(200);
  EXPECT_DEATH(check_steps(), "covers the hashes below 200");
}

TEST_F(TransactionInvariantsDeathTest, LayoutNamesAnotherShard) {
  plan_split();
  remote_.shard = intents_.front().id.shard = ShardId(2);
  EXPECT_DEATH(check_steps(), "gives shard 1 no range that starts at hash 100");
}

TEST_F(TransactionInvariantsDeathTest, SplitKeepsTheLayout) {
  plan_split();
  local_.effects.pop_back();
  EXPECT_DEATH(check_steps(), "lacks CheckPartitionUnchanged or ExtendLayout");
}

}  // namespace
}  // namespace reelfs::metadata
