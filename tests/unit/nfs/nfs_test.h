// A simulated cluster with one NFS client and one native client.
#pragma once

#include <gmock/gmock.h>

#include "client/file/open_file.h"
#include "client/path.h"
#include "simulation/scenarios/file_system_test.h"
#include "unit/nfs/nfs_client.h"

namespace reelfs::nfs {

class NfsTest : public SimulatedTest {
 protected:
  explicit NfsTest(simulation::ClusterOptions options = {})
      : cluster_(simulator_, complete_cluster_options(std::move(options))) {}

  void SetUp() override {
    ASSERT_TRUE(is_ok(cluster_.wait_until_healthy()));
    nfs_.connect_to(NodeId(0));
    nfs_.start_session();
  }

  void TearDown() override {
    restart_dead_nodes();
    const admin::FsckReport report = cluster_.run_fsck();
    EXPECT_TRUE(report.is_clean()) << admin::format_fsck_text(report);
  }

  void restart_dead_nodes() {
    for (NodeId node; node.value < cluster_.get_node_count(); node = node.get_next()) {
      if (cluster_.get_host(node).get_process() == nullptr) cluster_.start_node(node);
    }
    ASSERT_TRUE(is_ok(cluster_.wait_until_healthy()));
  }

  // Sends `call`, and returns when the node that serves it has died at `crash_point`.
  template <typename... Operations>
  void crash_during_call(const Call<Operations...>& call, std::string_view crash_point) {
    const uint64_t crash_count = get_coverage(crash_point);
    simulator_.get_hooks().arm_crash_point(crash_point);
    nfs_.send_record(call.record);
    EXPECT_FALSE(nfs_.receive_record());
    EXPECT_EQ(get_coverage(crash_point), crash_count + 1);
  }

  std::unique_ptr<client::OpenFile>& open_natively(const std::string& path) {
    const client::OpenOptions options{.access_mask = kAccessRead | kAccessWrite};
    return native_.get_process().create_object<std::unique_ptr<client::OpenFile>>(
        native_.run_task(client::open_path(session_, {}, path, options)).value());
  }
  void write_natively(const std::string& name, const std::string& content) {
    native_.create_file(kRootInode, name);
    const auto& file = open_natively("/" + name);
    EXPECT_TRUE(is_ok(native_.run_task(file->write_at(0, Bytes(content)))));
    EXPECT_TRUE(is_ok(native_.run_task(file->close_file())));
  }
  void rename_natively(const EntryName& source, const EntryName& destination) {
    EXPECT_TRUE(is_ok(native_.run_task(session_.rename_entry({}, source, destination))));
  }
  void remove_natively(const std::string& name) {
    EXPECT_TRUE(
        is_ok(native_.run_task(session_.remove_entry({}, {kRootInode, name}, RemoveKind::kAny))));
  }
  std::optional<FileLock> find_lock_natively(const OpenedFile& file) {
    return native_.send_copy(TestLockRequest{file.state.inode, {.type = LockType::kExclusive}})
        .value();
  }
  template <typename... Operations>
  auto run_on_second_slot(const Operations&... operations) {
    return nfs_.send_call(nfs_.make_raw_call(
        SequenceOperation{nfs_.session, ++second_slot_sequence_, 1, 1}, operations...));
  }
  uint64_t get_coverage(std::string_view name) {
    return simulator_.get_hooks().get_coverage_count(name);
  }

  simulation::ClusterOptions complete_cluster_options(simulation::ClusterOptions options) {
    options.node.look_up_groups = [this](UserId user) {
      return user == kRootUser && !root_groups_.empty() ? root_groups_ : name_service_answer_;
    };
    options.node.look_up_owner = [this](OwnerKind kind,
                                        const std::string& name) -> Result<uint32_t> {
      const auto answer = owner_ids_.find({kind, name});
      if (answer == owner_ids_.end()) return make_error(ErrorCode::kNotFound);
      return answer->second;
    };
    options.specification.exports = {make_loopback_export()};
    return options;
  }

  Result<std::vector<GroupId>> name_service_answer_;
  std::vector<GroupId> root_groups_;
  std::map<std::pair<OwnerKind, std::string>, Result<uint32_t>> owner_ids_;
  simulation::SimulatedCluster cluster_;
  simulation::TestClient native_{cluster_, {.metadata_cache_bytes = 0}};
  client::Session& session_ = native_.get_session();
  NfsClient nfs_{cluster_, "127.0.0.9"};
  uint32_t second_slot_sequence_ = 0;
};

// The cluster has feature version 3 until finish_upgrade, because one of its nodes is down.
class NfsUpgradeTest : public NfsTest {
 protected:
  explicit NfsUpgradeTest(FeatureVersion version = kFeatureVersion3)
      : NfsTest(make_cluster_options(version)), old_version_(version) {}

  void SetUp() override {
    NfsTest::SetUp();
    cluster_.get_host(NodeId(2)).kill_process();
    simulator_.run_for(10s);
    ASSERT_EQ(cluster_.collect_status().value().map->feature_version, old_version_);
  }

  void finish_upgrade() {
    restart_dead_nodes();
    simulator_.run_for(10s);
    ASSERT_EQ(cluster_.collect_status().value().map->feature_version, kNewestFeatureVersion);
  }

 private:
  static simulation::ClusterOptions make_cluster_options(FeatureVersion version) {
    simulation::ClusterOptions options;
    options.specification.feature_version = version;
    return options;
  }

  FeatureVersion old_version_;
};

}  // namespace reelfs::nfs
