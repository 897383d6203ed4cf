// The recorded directories of links, compared with a model while links change.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "admin/maintenance.h"
#include "admin/map_change.h"
#include "admin/snapshots.h"
#include "controller/requests.h"
#include "metadata/links/link_rows.h"
#include "server/requests.h"
#include "support/cluster_test.h"

namespace reelfs::server {
namespace {

// The cluster has feature version 3 until its last node starts.
class LinkDirectoryTest : public ClusterTest, public testing::WithParamInterface<uint64_t> {
 protected:
  using Name = std::pair<InodeId, std::string>;
  static constexpr NodeId kLastNode{2};

  LinkDirectoryTest() : ClusterTest(GetParam()) {
    simulation::ClusterOptions options = make_options(3);
    options.specification.feature_version = kFeatureVersion3;
    options.node.metadata.splits.entry_threshold = 24;
    start_cluster(options);
    cluster_->get_host(kLastNode).kill_process();
    for (int index = 0; index < 8; ++index) {
      const EntryName name{kRootInode, std::to_string(index)};
      directories_.push_back(run_client(session_->create_directory({}, name)).value().inode);
    }
  }

  Name choose_name() {
    Random& random = simulator_.get_random();
    return {directories_[random.generate_between(0, directories_.size() - 1)],
            std::to_string(random.generate_between(0, 60))};
  }
  std::pair<Name, InodeId> choose_entry() {
    const auto entry = entries_.lower_bound(choose_name());
    return entry == entries_.end() ? *entries_.begin() : *entry;
  }

  Task<Status> change_links(int change_count) {
    Random& random = simulator_.get_random();
    for (int index = 0; index < change_count; ++index) {
      const Name name = choose_name();
      const EntryName entry{name.first, name.second};
      const bool is_free = !entries_.contains(name);
      if (is_free && (entries_.empty() || random.generate_bool(0.3))) {
        const FileType type = random.choose_value({FileType::kRegular, FileType::kFifo});
        CO_ASSIGN_OR_RETURN(const Attributes file,
                            co_await session_->create_entry({.entry = entry, .type = type}));
        entries_[name] = file.inode;
      } else if (random.generate_bool(0.5)) {
        CO_RETURN_IF_ERROR(co_await move_link(name, !is_free && random.generate_bool(0.5)));
      } else if (is_free) {
        const InodeId inode = choose_entry().second;
        CO_RETURN_IF_ERROR(co_await session_->link_inode({}, inode, entry));
        entries_[name] = inode;
      } else {
        CO_RETURN_IF_ERROR(co_await session_->remove_entry({}, entry));
        entries_.erase(name);
      }
    }
    co_return Status();
  }
  Task<Status> move_link(Name destination, bool is_exchange) {
    const auto [source, inode] = choose_entry();
    CO_RETURN_IF_ERROR(co_await session_->rename_entry(
        {}, {source.first, source.second}, {destination.first, destination.second},
        is_exchange ? RenameMode::kExchange : RenameMode::kReplace));
    std::swap(entries_[source], entries_[destination]);
    if (!is_exchange && entries_[source] != inode) entries_.erase(source);
    co_return Status();
  }

  std::vector<storage::Row> scan_rows(metadata::Table table, InodeId inode) {
    const metadata::Key key(table, inode.value);
    const ScanRowsRequest request{std::string(key), std::string(key.get_prefix_end())};
    ShardRouter& router = cluster_->get_admin_connection().get_router();
    return simulator_.run_task(router.call_leader(get_home_shard(inode), request)).value().rows;
  }

  void expect_recorded_links() {
    const admin::FsckReport report = cluster_->run_fsck();
    EXPECT_TRUE(report.is_clean()) << admin::format_fsck_text(report);
    std::map<InodeId, std::multiset<InodeId>> expected;
    for (const auto& [name, inode] : entries_) expected[inode].insert(name.first);
    for (const auto& [inode, directories] : expected) {
      const auto row = storage::decode_row<metadata::InodeRow>(
          scan_rows(metadata::Table::kInode, inode).at(0).value);
      ASSERT_LT(row.link_row_count, row.link_count);
      std::vector actual(row.link_count - row.link_row_count, row.link_directory);
      for (const storage::Row& link : scan_rows(metadata::Table::kLink, inode))
        actual.push_back(storage::decode_row<InodeId>(link.value));
      EXPECT_THAT(actual, testing::UnorderedElementsAreArray(directories)) << inode.value;
    }
  }
  bool wait_for_backfill_start() {
    const auto has_started = [this] {
      return simulator_.get_hooks().get_coverage_count("metadata.links_backfilled") >
             GetParam() % 8;
    };
    return simulator_.run_until(has_started, 1min);
  }
  bool wait_for_backfill() {
    return wait_for_status([](const auto& status) { return status.map->has_link_directories; });
  }

  std::vector<InodeId> directories_;
  std::map<Name, InodeId> entries_;
};

TEST_P(LinkDirectoryTest, UpgradeRecordsOlderLinksBesideChangesSplitsAndACrash) {
  ASSERT_TRUE(is_ok(run_client(change_links(400))));
  cluster_->start_node(kLastNode);
  ASSERT_TRUE(wait_for_backfill_start());
  ASSERT_TRUE(is_ok(run_client(change_links(10))));
  const NodeId crashed_node(GetParam() % 3);
  cluster_->get_host(crashed_node).kill_process();
  cluster_->start_node(crashed_node);
  ASSERT_TRUE(is_ok(run_client(change_links(100))));
  ASSERT_TRUE(wait_for_backfill());
  expect_recorded_links();
  ASSERT_TRUE(is_ok(run_client(change_links(400))));
  expect_recorded_links();
}

TEST_P(LinkDirectoryTest, KnownIssueScanWaitsForAReplicaThatCanLeadWithAnOlderMap) {
  ASSERT_TRUE(is_ok(run_client(change_links(10))));
  const auto get_feature_version = [&](NodeId node) {
    return cluster_->get_node(node).get_map()->feature_version;
  };
  // A node stores a map before it uses it.
  cluster_->get_host(kLastNode).set_disk_latency(5ms);
  cluster_->start_node(kLastNode);
  ASSERT_TRUE(simulator_.run_until(
      [&] { return get_feature_version(NodeId(0)) > kFeatureVersion3; }, 1min));
  ASSERT_EQ(get_feature_version(kLastNode), kFeatureVersion3);
  cluster_->get_host(kLastNode).cut_power();
  simulator_.run_for(30s);
  const bool is_complete = cluster_->get_node(NodeId(0)).get_map()->has_link_directories;
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_complete), "is_complete");
  cluster_->start_node(kLastNode);
  ASSERT_TRUE(wait_for_backfill());
  expect_recorded_links();
}

TEST_P(LinkDirectoryTest, UpgradeChangesNoAttributeOfAFileOrItsSnapshot) {
  ASSERT_TRUE(is_ok(run_client(change_links(40))));
  admin::ClusterConnection& connection = cluster_->get_admin_connection();
  ASSERT_TRUE(is_ok(simulator_.run_task(admin::create_snapshot(connection, "daily"))));
  const SnapshotTag tag = connection.get_map().snapshot_catalog.last_tag;
  const auto read_attributes = [&] {
    std::vector<Attributes> attributes;
    for (const auto& [name, inode] : entries_) {
      for (const InodeId version : {inode, assign_snapshot_tag(inode, tag)})
        attributes.push_back(run_client(session_->call(GetAttributesRequest{version})).value());
    }
    return encode_value(attributes);
  };
  const auto expected = read_attributes();
  cluster_->start_node(kLastNode);
  ASSERT_TRUE(wait_for_backfill());
  EXPECT_EQ(read_attributes(), expected);
  expect_recorded_links();
}

TEST_P(LinkDirectoryTest, ForcedRecoveryRepeatsTheDiscardedPartOfTheScan) {
  ASSERT_TRUE(is_ok(run_client(change_links(200))));
  cluster_->start_node(kLastNode);
  ASSERT_TRUE(wait_for_backfill_start());
  const NodeId survivor(0);
  cluster_->get_host(survivor).kill_process();
  ASSERT_TRUE(wait_for_backfill());
  const std::vector lost_nodes{NodeId(1), kLastNode};
  for (const NodeId node : lost_nodes) {
    cluster_->get_host(node).cut_power();
    cluster_->get_host(node).get_data_disk().wipe_content();
    cluster_->start_node(node);
  }
  cluster_->start_node(survivor);
  simulator_.run_for(5s);
  const auto plans = admin::plan_recovery(collect_status(), lost_nodes).value();
  for (const admin::RecoveryPlan& plan : plans)
    ASSERT_TRUE(
        is_ok(simulator_.run_task(admin::recover_shard(cluster_->get_admin_connection(), plan))));
  ASSERT_TRUE(is_ok(cluster_->finish_recovery()));
  ASSERT_TRUE(is_ok(cluster_->wait_until_healthy()));
  ASSERT_TRUE(wait_for_backfill());
  expect_recorded_links();
}

// The controller and a directory's shard may keep their state while an inode's shard loses its.
TEST_P(LinkDirectoryTest, AnnouncedRecoveryRepeatsACompletedScan) {
  ASSERT_TRUE(is_ok(run_client(change_links(40))));
  cluster_->start_node(kLastNode);
  ASSERT_TRUE(wait_for_backfill());
  const auto count_pages = [this] {
    return simulator_.get_hooks().get_coverage_count("metadata.link_page_scanned");
  };
  const uint64_t expected_count = count_pages() + directories_.size() + 1;
  ASSERT_TRUE(is_ok(simulator_.run_task(admin::change_cluster_map(
      cluster_->get_admin_connection(), controller::AnnounceRecoveryRequest()))));
  ASSERT_TRUE(simulator_.run_until([&] { return count_pages() >= expected_count; }, 1min));
  ASSERT_TRUE(is_ok(cluster_->finish_recovery()));
  expect_recorded_links();
}

INSTANTIATE_TEST_SUITE_P(Seeds, LinkDirectoryTest, testing::Range<uint64_t>(1, 5));

}  // namespace
}  // namespace reelfs::server
