// What a machine can reclaim after its client has expired or was evicted.
#include <gtest/gtest-spi.h>

#include <bitset>

#include "metadata/keys.h"
#include "server/requests.h"
#include "unit/nfs/nfs_test.h"

namespace reelfs::nfs {
namespace {

class NfsReclaim : public NfsTest {
 protected:
  static constexpr Duration kReclaimTimeout = 5min;
  static constexpr size_t kLimitPerClient = 100;
  static constexpr size_t kLimitPerShard = 150;

  NfsReclaim() : NfsTest(make_cluster_options()) {}

  void evict_client() { ASSERT_TRUE(is_ok(call_home_shard(CloseSessionRequest{nfs_.client}))); }
  NfsStateId lock_file(const OpenedFile& file) {
    const auto reply =
        nfs_.run_compound(PutHandleOperation{file.handle}, NfsClient::make_first_lock(file, 0, 1));
    EXPECT_EQ(reply.status, NfsStatus::kOk);
    return reply.get_result();
  }
  // Updates file.state.
  NfsStatus reclaim_file(OpenedFile& file, uint32_t share_access = kNfsShareBoth,
                         std::string_view owner = "open owner") {
    const auto reply = nfs_.run_compound(PutHandleOperation{file.handle},
                                         OpenOperation{.share_access = share_access,
                                                       .owner = {.name = owner},
                                                       .claim = OpenOperation::Claim::kReclaim});
    file.state = reply.get_result().state;
    return reply.status;
  }
  size_t count_rows() {
    const metadata::Key table(metadata::Table::kNfsReclaimableOpen);
    return call_home_shard(
               server::ScanRowsRequest{std::string(table), std::string(table.get_prefix_end())})
        .value()
        .rows.size();
  }
  void restart_all_nodes() {
    for (NodeId node; node.value < cluster_.get_node_count(); node = node.get_next())
      cluster_.get_host(node).kill_process();
    restart_dead_nodes();
  }

 private:
  static simulation::ClusterOptions make_cluster_options() {
    simulation::ClusterOptions options;
    options.node.metadata.sessions.nfs_reclaim_timeout = kReclaimTimeout;
    options.node.metadata.sessions.nfs_reclaim_limit_per_client = kLimitPerClient;
    options.node.metadata.sessions.nfs_reclaim_limit_per_shard = kLimitPerShard;
    return options;
  }
  template <typename Request>
  Result<typename Request::Response> call_home_shard(Request request) {
    return simulator_.run_task(cluster_.get_admin_connection().get_router().call_leader(
        get_home_shard(nfs_.client), std::move(request)));
  }
};

TEST_F(NfsReclaim, ExpiredMachineWritesOnlyTheFilesThatItHadNotLocked) {
  OpenedFile locked = nfs_.open_file("locked");
  OpenedFile unlocked = nfs_.open_file("unlocked");
  lock_file(locked);
  ASSERT_EQ(nfs_.run_compound(PutHandleOperation{unlocked.handle},
                              UnlockOperation{.state = lock_file(unlocked), .length = 1})
                .status,
            NfsStatus::kOk);
  simulator_.run_for(130s);
  ASSERT_EQ(nfs_.run_compound().status, NfsStatus::kBadSession);
  restart_all_nodes();

  nfs_.start_reclaim();
  EXPECT_EQ(reclaim_file(locked), NfsStatus::kIoError);
  EXPECT_EQ(reclaim_file(locked, kNfsShareWrite, "other user"), NfsStatus::kIoError);
  EXPECT_EQ(reclaim_file(locked, kNfsShareRead), NfsStatus::kOk);
  ASSERT_EQ(reclaim_file(unlocked), NfsStatus::kOk);
  ASSERT_EQ(nfs_.run_compound(ReclaimCompleteOperation()).status, NfsStatus::kOk);
  nfs_.write_file(unlocked, 0, "buffered");
  EXPECT_EQ(reclaim_file(locked), NfsStatus::kIoError);
  nfs_.close_file(unlocked);
  simulator_.run_for(kReclaimTimeout + 1min);
  EXPECT_EQ(count_rows(), 0);
}

// Each mount of another address sends RECLAIM_COMPLETE for the client that the mounts share.
TEST_F(NfsReclaim, ReclaimOfAnotherMountDoesNotEndThatOfTheFirst) {
  OpenedFile locked = nfs_.open_file("locked");
  OpenedFile unlocked = nfs_.open_file("unlocked");
  lock_file(locked);
  evict_client();
  nfs_.start_session();
  nfs_.start_reclaim();
  EXPECT_EQ(reclaim_file(locked), NfsStatus::kIoError);
  ASSERT_EQ(reclaim_file(unlocked), NfsStatus::kOk);
  LockOperation lock = NfsClient::make_first_lock(unlocked, 0, 1);
  lock.is_reclaim = true;
  EXPECT_EQ(nfs_.run_compound(PutHandleOperation{unlocked.handle}, lock).status,
            NfsStatus::kBadReclaim);
}

TEST_F(NfsReclaim, TemporaryMountKeepsTheUnlockedFilesReclaimable) {
  OpenedFile file = nfs_.open_file("file");
  evict_client();
  nfs_.start_session();
  evict_client();
  nfs_.start_reclaim();
  EXPECT_EQ(reclaim_file(file), NfsStatus::kOk);
}

TEST_F(NfsReclaim, ModeOfAnOpenFileDoesNotPreventItsReclaim) {
  constexpr uint32_t kOwner = 1000;
  const auto set_mode = [&](std::string_view handle, uint32_t mode) {
    const std::string value = encode_xdr(mode);
    EXPECT_EQ(nfs_.run_compound(PutHandleOperation{handle},
                                SetAttributesOperation{.attributes = {{Attribute::kMode}, value}})
                  .status,
              NfsStatus::kOk);
  };
  set_mode(nfs_.run_compound(PutRootHandleOperation(), GetHandleOperation()).get_result(), 0777);
  nfs_.user = kOwner;
  OpenedFile file = nfs_.open_file("file");
  set_mode(file.handle, 0);
  evict_client();
  nfs_.start_reclaim();
  ASSERT_EQ(reclaim_file(file), NfsStatus::kOk);
  nfs_.write_file(file, 0, "buffered");
  EXPECT_EQ(reclaim_file(file, kNfsShareRead), NfsStatus::kOk);

  // Nothing proves that the machine could read the file.
  nfs_.user = kOwner + 1;
  EXPECT_EQ(reclaim_file(file, kNfsShareBoth, "other user"), NfsStatus::kAccessDenied);
  EXPECT_EQ(reclaim_file(file, kNfsShareRead, "other user"), NfsStatus::kAccessDenied);
  EXPECT_EQ(reclaim_file(file, kNfsShareWrite, "other user"), NfsStatus::kOk);
}

// Linux keeps the old state id of an open whose reclaim has timed out, and opens the file anew
// after NFS4ERR_BAD_STATEID.
TEST_F(NfsReclaim, OldStateIdOfALockedFileCannotBeRecovered) {
  const OpenedFile locked = nfs_.open_file("locked");
  const OpenedFile unlocked = nfs_.open_file("unlocked");
  lock_file(locked);
  evict_client();
  nfs_.start_session();
  restart_all_nodes();
  for (const auto& [file, expected] :
       {std::pair(locked, NfsStatus::kIoError), std::pair(unlocked, NfsStatus::kBadStateId)}) {
    const PutHandleOperation handle{file.handle};
    EXPECT_EQ(nfs_.run_compound(handle, WriteOperation{file.state}).status, expected);
    EXPECT_EQ(nfs_.run_compound(handle, ReadOperation{file.state}).status, expected);
    EXPECT_EQ(nfs_.run_compound(handle, NfsClient::make_first_lock(file, 0, 1)).status, expected);
    EXPECT_EQ(nfs_.run_compound(handle, WriteOperation{kAnonymousStateId}).status,
              expected == NfsStatus::kIoError ? expected : NfsStatus::kOk);
    EXPECT_EQ(nfs_.run_compound(TestStateIdsOperation{{file.state}}).get_result().at(0),
              NfsStatus::kBadStateId);
  }
  const OpenedFile reopened = nfs_.open_file("locked");
  nfs_.write_file(reopened, 0, "new open");
  nfs_.close_file(reopened);
  EXPECT_EQ(
      nfs_.run_compound(PutHandleOperation{locked.handle}, WriteOperation{reopened.state}).status,
      NfsStatus::kBadStateId);
}

TEST_F(NfsReclaim, RowsOfFinishedReclaimsDoNotDisplaceNewOnes) {
  for (uint64_t boot_verifier = 1; boot_verifier <= 2; ++boot_verifier) {
    if (boot_verifier > 1) nfs_.start_session(boot_verifier);
    std::vector<OpenedFile> files;
    for (size_t index = 0; index < kLimitPerClient; ++index)
      files.push_back(nfs_.open_file(std::to_string(index)));
    evict_client();
    nfs_.start_session(boot_verifier);
    for (OpenedFile& file : files) {
      ASSERT_EQ(reclaim_file(file), NfsStatus::kOk);
      nfs_.close_file(file);
    }
  }
}

TEST_F(NfsReclaim, LaterEvictionsDoNotProlongARow) {
  nfs_.open_file("first");
  evict_client();
  simulator_.run_for(kReclaimTimeout - 1min);
  nfs_.start_session();
  OpenedFile second = nfs_.open_file("second");
  evict_client();
  simulator_.run_for(2min);
  EXPECT_EQ(count_rows(), 1);
  nfs_.start_reclaim();
  EXPECT_EQ(reclaim_file(second), NfsStatus::kOk);
}

// The check is expected to fail: the requests equal those of an unrelated process of the machine.
TEST_F(NfsReclaim, KnownIssueFormerHolderCannotWriteThroughANewOpen) {
  lock_file(nfs_.open_file("file"));
  evict_client();
  nfs_.start_session();
  const OpenedFile file = nfs_.open_file("file");
  const NfsStatus status =
      nfs_.run_compound(PutHandleOperation{file.handle}, WriteOperation{file.state}).status;
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(status, NfsStatus::kOk), "status");
}

// The check is expected to fail, because only an open holds a removed file.
TEST_F(NfsReclaim, KnownIssueRemovedOpenFileOutlastsAnExpiry) {
  OpenedFile file = nfs_.open_file("file");
  remove_natively("file");
  evict_client();
  simulator_.run_for(2min);
  nfs_.start_reclaim();
  const NfsStatus status = reclaim_file(file);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(status, NfsStatus::kOk), "status");
}

// Covers each combination of two evictions, a lock before either, and a restart after either.
TEST_F(NfsReclaim, LockIsRememberedThroughRepeatedEvictionsAndLeaderChanges) {
  for (uint32_t combination = 0; combination < 16; ++combination) {
    SCOPED_TRACE(combination);
    const std::bitset<4> choices(combination);
    OpenedFile file = nfs_.open_file(std::to_string(combination));
    bool was_locked = false;
    for (size_t round = 0; round < 2; ++round) {
      if (choices[2 * round] && !std::exchange(was_locked, true)) lock_file(file);
      evict_client();
      if (choices[(2 * round) + 1]) restart_all_nodes();
      nfs_.start_reclaim();
      EXPECT_EQ(reclaim_file(file), was_locked ? NfsStatus::kIoError : NfsStatus::kOk);
    }
    ASSERT_EQ(nfs_.run_compound(ReclaimCompleteOperation()).status, NfsStatus::kOk);
  }
}

TEST_F(NfsReclaim, RefusalOfALockDoesNotEndTheReclaim) {
  OpenedFile file = nfs_.open_file("file");
  evict_client();
  nfs_.start_reclaim();
  ASSERT_EQ(reclaim_file(file), NfsStatus::kOk);
  LockOperation lock = NfsClient::make_first_lock(file, 0, 1);
  lock.is_reclaim = true;
  EXPECT_EQ(nfs_.run_compound(PutHandleOperation{file.handle}, lock).status,
            NfsStatus::kBadReclaim);
}

TEST_F(NfsReclaim, AnotherBootNeitherUsesNorErasesTheRows) {
  OpenedFile file = nfs_.open_file("file");
  evict_client();
  nfs_.start_reclaim(/*boot_verifier=*/2);
  EXPECT_EQ(reclaim_file(file), NfsStatus::kIoError);
  ASSERT_EQ(nfs_.run_compound(ReclaimCompleteOperation()).status, NfsStatus::kOk);
  nfs_.start_reclaim();
  EXPECT_EQ(reclaim_file(file), NfsStatus::kOk);
}

TEST_F(NfsReclaim, RowsAreBoundedInNumberAndInTime) {
  OpenedFile file;
  uint64_t boot_verifier = 0;
  for (const size_t expected_row_count : {kLimitPerClient, kLimitPerShard}) {
    if (++boot_verifier > 1) nfs_.start_session(boot_verifier);
    for (size_t index = 0; index <= kLimitPerClient; ++index)
      file = nfs_.open_file(std::to_string(index));
    evict_client();
    simulator_.run_for(5s);
    restart_all_nodes();
    EXPECT_EQ(count_rows(), expected_row_count);
  }
  simulator_.run_for(kReclaimTimeout);
  EXPECT_EQ(count_rows(), 0);
  nfs_.start_reclaim();
  EXPECT_EQ(reclaim_file(file), NfsStatus::kIoError);
  EXPECT_EQ(reclaim_file(file, kNfsShareRead), NfsStatus::kOk);
}

TEST_F(NfsUpgradeTest, ReclaimsAndPreservedFilesStartWithTheUpgrade) {
  const auto get_preservation_flag = [&] {
    return nfs_.run_compound(PutRootHandleOperation(), NfsClient::make_open("file"))
               .get_result()
               .flags &
           OpenOperation::kPreservesUnlinked;
  };
  const OpenedFile file = nfs_.open_file("file");
  NfsClient other(cluster_, "127.0.0.10");
  other.start_reclaim();
  const auto reclaim_file = [&] {
    return other
        .run_compound(PutHandleOperation{file.handle},
                      OpenOperation{.claim = OpenOperation::Claim::kReclaim})
        .status;
  };
  EXPECT_EQ(get_preservation_flag(), 0);
  EXPECT_EQ(reclaim_file(), NfsStatus::kNoGrace);
  finish_upgrade();
  EXPECT_NE(get_preservation_flag(), 0);
  EXPECT_EQ(reclaim_file(), NfsStatus::kOk);
}

}  // namespace
}  // namespace reelfs::nfs
