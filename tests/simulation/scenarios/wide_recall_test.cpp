// The cost of recalls and leader changes beside many leased keys.
#include "simulation/scenarios/file_system_test.h"

namespace reelfs::simulation {
namespace {

class WideRecallTest : public SimulatedTest {
 protected:
  static constexpr int kSubdirectoryCount = 600;
  static constexpr size_t kNodeCount = 3;

  void SetUp() override {
    for (int index = 0; index < kSubdirectoryCount; ++index)
      writer_.create_directory(directory_, std::to_string(index));
    simulator_.run_for(2s);
    while (readers_.size() < 4) {
      const std::string address = cluster_.get_address(NodeId(readers_.size() % kNodeCount));
      readers_.push_back(std::make_unique<TestClient>(
          cluster_, client::ClientOptions{.preferred_address = address}));
      EXPECT_EQ(count_lookups(*readers_.back()), kSubdirectoryCount);
    }
    const uint64_t hit_count = get_coverage("lease.lookup_from_cache");
    for (const auto& reader : readers_) count_lookups(*reader);
    ASSERT_GT(get_coverage("lease.lookup_from_cache") - hit_count, 3 * kSubdirectoryCount);
  }

  // Returns the number of subdirectories that an ordinary user finds.
  int count_lookups(TestClient& reader) const {
    int count = 0;
    for (int index = 0; index < kSubdirectoryCount; ++index) {
      if (reader.run_task(reader.get_session().lookup_entry(
              {UserId(7), GroupId(7)}, {directory_, std::to_string(index)},
              client::LookupDetail::kDirectoryIdentity))) {
        ++count;
      }
    }
    return count;
  }
  uint64_t get_coverage(std::string_view name) {
    return simulator_.get_hooks().get_coverage_count(name);
  }

  SimulatedCluster cluster_{simulator_, {.node_count = kNodeCount}};
  TestClient writer_{cluster_, {.metadata_cache_bytes = 0}};
  InodeId directory_ = writer_.create_directory(kRootInode, "assets");
  std::vector<std::unique_ptr<TestClient>> readers_;
};

TEST_F(WideRecallTest, ChmodRecallsAllNamesWithFewMessages) {
  const uint64_t request_count = get_coverage("lease.recalled");
  const uint64_t message_count = get_coverage("lease.recall_batch_sent");
  ASSERT_TRUE(is_ok(
      writer_.run_task(writer_.get_session().set_attributes({.inode = directory_, .mode = 0700}))));
  EXPECT_LE(get_coverage("lease.recalled") - request_count, 3 * readers_.size());
  EXPECT_LE(get_coverage("lease.recall_batch_sent") - message_count, 5 * readers_.size());
  for (const auto& reader : readers_) EXPECT_EQ(count_lookups(*reader), 0);
}

TEST_F(WideRecallTest, NewLeaderMakesBrokersVisitOnlyTheKeysOfItsShard) {
  const uint64_t visit_count = get_coverage("lease.held_key_visited");
  const uint64_t adoption_count = get_coverage("lease.key_adopted");
  cluster_.get_host(NodeId(0)).kill_process();
  simulator_.run_for(5s);
  EXPECT_GT(get_coverage("lease.key_adopted"), adoption_count);
  EXPECT_LE(get_coverage("lease.held_key_visited") - visit_count,
            2 * (get_coverage("lease.key_adopted") - adoption_count));
}

}  // namespace
}  // namespace reelfs::simulation
