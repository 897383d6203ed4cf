// Shows that the random simulation detects each planted bug.
#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "simulation/seed_runner.h"

namespace reelfs::simulation {
namespace {

// The faults and workloads only shorten the search. Any change to the system changes what a seed
// does, so the test searches instead of naming a seed.
struct PlantedBug {
  std::string name;
  std::vector<std::string> workload_names;
  std::vector<std::string> fault_names;
  double absence_probability = 0;
  double nfs_probability = 0;
};

void PrintTo(const PlantedBug& bug,
             std::ostream* stream) {  // NOLINT(readability-identifier-naming)
  *stream << bug.name;
}

std::vector<PlantedBug> list_planted_bugs() {
  return {
      {"acl.partition_keeps_acls", {"lease"}, {"restart_node"}},
      {"acl.previous_release_gets_lease", {"lease"}, {"restart_node"}},
      {"chunk.acknowledge_before_sync", {"frame"}, {"cut_all_power"}},
      {"chunk.decode_ignores_offset", {"content", "append"}, {"kill_node"}},
      {"chunk.replace_copies_by_partial_stripe", {"frame"}, {"fill_disks"}},
      {"chunk.restart_forgets_new_chunks", {"frame"}, {"cut_all_power"}},
      {"chunk.skip_checksum", {"frame"}, {"corrupt_chunks"}},
      {"client.drop_refused_uploads", {"frame", "lock"}, {"degrade_network"}},
      {"client.new_identity_on_resend", {"append"}, {"block_client_links"}},
      {"client.omit_held_inodes", {"frame"}, {"shift_wall_clock"}},
      {"file.accept_stale_epoch",
       {"frame"},
       {"partition_cluster", "stall_disk", "degrade_network"}},
      {"file.erasure_skips_tail", {"content"}, {"shift_wall_clock"}},
      {"file.ignore_lock_conflict", {"lock"}, {"shift_wall_clock"}},
      {"file.rewrite_replaces_changed_extent", {"content"}, {"slow_disk"}},
      {"lease.change_skips_recall", {"lease"}, {"isolate_client"}},
      {"lease.client_ignores_expiry", {"lease"}, {"isolate_client"}},
      {"lease.client_keeps_overtaken_grant", {"lease"}, {"degrade_network"}},
      {"lease.create_keeps_absence", {"lease"}, {"degrade_network"}},
      {"lease.fence_backdates_countdown", {"lease"}, {"kill_node", "isolate_node"}},
      {"lease.fence_skips_wait", {"lease"}, {"isolate_node", "pause_node"}},
      {"lease.fenced_broker_resumes", {"lease"}, {"block_random_links", "partition_cluster"}},
      {"lease.gateway_keeps_overtaken_grant", {"lease"}, {"degrade_network"}},
      {"lease.gateway_skips_wait", {"lease"}, {"isolate_client"}},
      {"lease.grant_during_recall", {"lease"}, {"isolate_client"}},
      {"lease.keys_outlast_leader", {"lease"}, {"restart_node"}},
      {"lease.move_keeps_path", {"path_lease"}, {"isolate_client"}},
      {"lease.new_leader_skips_wait", {"lease"}, {"kill_all_nodes"}},
      {"lease.release_covers_all_holders", {"lease"}, {"kill_node_and_isolate_client"}},
      {"lease.release_skips_wait", {"lease"}, {"shut_down_node_and_isolate_client"}},
      {"lease.renewal_omits_recalls", {"lease"}, {"reset_connections", "isolate_client"}},
      {"lease.renewal_skips_confirmation", {"lease"}, {"partition_with_stopped_clock"}},
      {"lease.timed_from_reply", {"lease"}, {"degrade_network", "pause_client"}},
      {"lease.values_outlast_epoch", {"lease"}, {"restart_node"}},
      {"metadata.drop_request_record", {"append"}, {"block_client_links"}},
      {"metadata.move_keeps_link_directory", {"namespace"}, {"shift_wall_clock"}},
      {"metadata.participant_aborts_on_timeout", {"move"}, {"isolate_node", "pause_node"}},
      {"metadata.reader_ignores_intent", {"hot_directory", "move"}, {"slow_disk"}},
      {"metadata.resolve_before_commit",
       {"move"},
       {"change_partitions_repeatedly", "slow_disk", "cut_all_power"}},
      {"metadata.rmdir_skips_emptiness_check", {"move"}, {"shift_wall_clock"}},
      {"metadata.skip_ancestor_intent", {"move"}, {"shift_wall_clock"}},
      {"metadata.split_forgets_records", {"namespace", "move"}, {"lose_replies_during_split"}},
      {"metadata.truncate_partition_scan", {"hot_directory"}, {"shift_wall_clock"}},
      {"metadata.truncate_range_scan", {"hot_directory"}, {"shift_wall_clock"}},
      {"nfs.list_renamed_entry_again", {"hot_directory"}, {"shift_wall_clock"}, 0, 1.0},
      {"nfs.new_identity_on_resend", {"hot_directory"}, {"block_client_links"}, 0, 1.0},
      {"raft.acknowledge_before_sync", {"append"}, {"cut_all_power", "slow_disk"}},
      {"raft.await_every_voter", {"append"}, {"shift_wall_clock"}},
      {"raft.commit_without_majority", {"append"}, {"isolate_node"}},
      {"raft.skip_read_index", {"namespace"}, {"partition_with_stopped_clock"}},
      {"raft.trust_joint_votes", {"append"}, {"resume_candidate_after_rollback"}},
      {"raft.trust_restored_disk", {"append"}, {"roll_back_majority_member"}},
      {"server.disks_share_index", {"frame"}, {"replace_data_disks", "add_data_disk"}},
      {"session.reclaim_held_inode", {"frame"}, {"shift_wall_clock"}},
      {"session.skip_fencing", {"lock"}, {"shift_wall_clock"}, 1.0},
      {"snapshot.collect_retained_chunk", {"content"}, {"shift_wall_clock"}},
      {"snapshot.ignore_intents", {"move"}, {"slow_disk"}},
      {"snapshot.reuse_earlier_epoch", {"namespace"}, {"restart_node"}},
      {"trash.expiry_ignores_clock", {"namespace"}, {"restart_node"}},
      {"usage.leader_forgets_deltas", {"namespace"}, {"kill_all_nodes"}},
      {"usage.move_is_not_reported", {"move"}, {"shift_wall_clock"}},
  };
}

// Returns the lowest failing seed among those that ran.
std::optional<uint64_t> find_failing_seed(const ScenarioOptions& options, uint64_t seed_count) {
  constexpr size_t kJobCount = 2;
  std::optional<uint64_t> failing_seed;
  run_seeds(options, seed_count, kJobCount, [&](uint64_t seed, const ScenarioReport& report) {
    if (!report.violations.empty()) failing_seed = std::min(seed, failing_seed.value_or(seed));
    return !failing_seed;
  });
  return failing_seed;
}

using PlantedBugTest = testing::TestWithParam<PlantedBug>;

TEST_P(PlantedBugTest, FailsSeedThatPassesWithoutBug) {
  constexpr uint64_t kMaximumSeedCount = 400;
  spdlog::set_level(spdlog::level::off);
  const PlantedBug& bug = GetParam();
  ScenarioOptions options{1,
                          bug.name,
                          bug.fault_names,
                          bug.workload_names,
                          bug.absence_probability,
                          bug.nfs_probability};
  // That phase has an open bug, whose failure would be taken for the planted one.
  options.may_fill_small_disks = false;
  const std::optional<uint64_t> seed = find_failing_seed(options, kMaximumSeedCount);
  ASSERT_TRUE(seed.has_value());
  options.seed = seed.value_or(0);
  options.planted_bug.clear();
  EXPECT_EQ(find_failing_seed(options, 1), std::nullopt);
}

INSTANTIATE_TEST_SUITE_P(, PlantedBugTest, testing::ValuesIn(list_planted_bugs()),
                         [](const testing::TestParamInfo<PlantedBug>& parameter) {
                           std::string name = parameter.param.name;
                           std::ranges::replace(name, '.', '_');
                           return name;
                         });

}  // namespace
}  // namespace reelfs::simulation
