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
  static constexpr size_t kEndedBootLimit = 4;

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
  NfsStatus reclaim_lock(const OpenedFile& file) {
    LockOperation lock = NfsClient::make_first_lock(file, 0, 1);
    lock.is_reclaim = true;
    return nfs_.run_compound(PutHandleOperation{file.handle}, lock).status;
  }
  NfsStatus try_write(const OpenedFile& file) {
    return nfs_
        .run_compound(PutHandleOperation{file.handle},
                      WriteOperation{.state = file.state, .data = "c"})
        .status;
  }
  // The reclaim must succeed.
  NfsStatus reclaim_and_write(OpenedFile& file, uint32_t share_access = kNfsShareBoth,
                              std::string_view owner = "open owner") {
    EXPECT_EQ(reclaim_file(file, share_access, owner), NfsStatus::kOk);
    return try_write(file);
  }
  OpenedFile create_temporary_file() {
    OpenedFile file = nfs_.open_file("temporary");
    EXPECT_EQ(nfs_.run_compound(PutRootHandleOperation(), RemoveOperation{"temporary"}).status,
              NfsStatus::kOk);
    nfs_.write_file(file, 0, "synced");
    return file;
  }
  bool has_inode(const OpenedFile& file) {
    return native_.send_copy(GetAttributesRequest{file.state.inode}).has_value();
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
    options.node.metadata.sessions.nfs_ended_boot_limit = kEndedBootLimit;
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
  EXPECT_EQ(reclaim_and_write(locked), NfsStatus::kIoError);
  OpenedFile other = locked;
  EXPECT_EQ(reclaim_and_write(other, kNfsShareWrite, "other user"), NfsStatus::kIoError);
  EXPECT_EQ(reclaim_file(locked, kNfsShareRead), NfsStatus::kOk);
  ASSERT_EQ(reclaim_file(unlocked), NfsStatus::kOk);
  ASSERT_EQ(nfs_.run_compound(ReclaimCompleteOperation()).status, NfsStatus::kOk);
  nfs_.write_file(unlocked, 0, "buffered");
  EXPECT_EQ(reclaim_and_write(locked), NfsStatus::kIoError);
  for (const OpenedFile& file : {locked, other, unlocked}) nfs_.close_file(file);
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
  EXPECT_EQ(reclaim_and_write(locked), NfsStatus::kIoError);
  ASSERT_EQ(reclaim_file(unlocked), NfsStatus::kOk);
  EXPECT_EQ(reclaim_lock(unlocked), NfsStatus::kBadReclaim);
}

TEST_F(NfsReclaim, TemporaryMountKeepsTheUnlockedFilesReclaimable) {
  OpenedFile file = nfs_.open_file("file");
  evict_client();
  nfs_.start_session();
  evict_client();
  EXPECT_EQ(count_rows(), 1);
  nfs_.start_reclaim();
  // Only a row lets this user write.
  nfs_.user = 1000;
  EXPECT_EQ(reclaim_file(file, kNfsShareWrite), NfsStatus::kOk);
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
  OpenedFile file = nfs_.open_file("file", kNfsShareWrite);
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

// Linux reclaims each access mode separately, and fails all descriptors if one is refused.
TEST_F(NfsReclaim, OpenForReadingAndWritingOutlastsAChangeOfMode) {
  OpenedFile file = nfs_.open_file("file");
  ASSERT_TRUE(
      is_ok(native_.run_task(session_.set_attributes({.inode = file.state.inode, .mode = 0600}))));
  evict_client();
  nfs_.start_reclaim();
  restart_all_nodes();
  nfs_.user = 1000;
  EXPECT_EQ(reclaim_and_write(file), NfsStatus::kOk);
  EXPECT_EQ(reclaim_file(file, kNfsShareRead), NfsStatus::kOk);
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
    // Only a row lets this user write.
    nfs_.user = 1000;
    for (OpenedFile& file : files) {
      ASSERT_EQ(reclaim_file(file, kNfsShareWrite), NfsStatus::kOk);
      nfs_.close_file(file);
    }
    nfs_.user = 0;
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
  // Only a row lets this user write.
  nfs_.user = 1000;
  EXPECT_EQ(reclaim_file(second, kNfsShareWrite), NfsStatus::kOk);
}

TEST_F(NfsReclaim, FormerHolderCannotWriteThroughANewOpen) {
  OpenedFile file = nfs_.open_file("file");
  nfs_.write_file(file, 0, "content");
  lock_file(file);
  evict_client();
  nfs_.start_session();
  ASSERT_EQ(reclaim_file(file), NfsStatus::kOk);
  restart_all_nodes();

  const std::string zero_size = encode_xdr(uint64_t{0});
  const AttributeList truncation{{Attribute::kSize}, zero_size};
  OpenOperation open = NfsClient::make_open("file");
  open.owner.name = "other user";
  const OpenedFile reopened{file.handle,
                            nfs_.run_compound(PutRootHandleOperation(), open).get_result().state};
  const PutHandleOperation handle{file.handle};
  for (const NfsStateId& state : {file.state, reopened.state, kAnonymousStateId}) {
    EXPECT_EQ(try_write({file.handle, state}), NfsStatus::kIoError);
    EXPECT_EQ(nfs_.run_compound(handle, SetAttributesOperation{state, truncation}).status,
              NfsStatus::kIoError);
  }
  open.attributes = truncation;
  EXPECT_EQ(nfs_.run_compound(PutRootHandleOperation(), open).status, NfsStatus::kIoError);
  EXPECT_EQ(nfs_.read_file(reopened), "content");

  // The inode's shard releases the evicted client's lock meanwhile.
  simulator_.run_for(10s);
  const NfsStateId lock = lock_file(reopened);
  EXPECT_EQ(try_write({file.handle, lock}), NfsStatus::kOk);
  EXPECT_EQ(try_write(file), NfsStatus::kIoError);
  const auto unlocked = nfs_.run_compound(handle, UnlockOperation{.state = lock, .length = 1});
  EXPECT_EQ(try_write({file.handle, unlocked.get_result()}), NfsStatus::kIoError);

  nfs_.close_file(file);
  EXPECT_EQ(try_write(reopened), NfsStatus::kOk);
  EXPECT_EQ(nfs_.run_compound(handle, SetAttributesOperation{kAnonymousStateId, truncation}).status,
            NfsStatus::kOk);
}

TEST_F(NfsReclaim, FenceEndsWithTheLastOldOpenForWriting) {
  OpenedFile first = nfs_.open_file("file");
  OpenedFile second = first;
  lock_file(first);
  evict_client();
  nfs_.start_session();
  ASSERT_EQ(reclaim_file(first), NfsStatus::kOk);
  ASSERT_EQ(reclaim_file(second, kNfsShareBoth, "other user"), NfsStatus::kOk);
  nfs_.close_file(first);
  EXPECT_EQ(try_write(second), NfsStatus::kIoError);
  const OpenedFile reopened = nfs_.open_file("file");
  EXPECT_EQ(try_write(reopened), NfsStatus::kIoError);
  ASSERT_EQ(nfs_.run_compound(
                    PutHandleOperation{second.handle},
                    DowngradeOpenOperation{.state = second.state, .share_access = kNfsShareRead})
                .status,
            NfsStatus::kOk);
  EXPECT_EQ(try_write(reopened), NfsStatus::kOk);
}

// The other user's open is reclaimed before the lock, and the third user's after it.
TEST_F(NfsReclaim, ReclaimOfALockFencesAFileWithoutARow) {
  OpenedFile locked = nfs_.open_file("locked");
  OpenedFile unlocked = nfs_.open_file("unlocked");
  lock_file(locked);
  evict_client();
  simulator_.run_for(kReclaimTimeout + 1min);
  ASSERT_EQ(count_rows(), 0);
  nfs_.start_reclaim();
  OpenedFile other = locked;
  ASSERT_EQ(reclaim_file(other, kNfsShareWrite, "other user"), NfsStatus::kOk);
  ASSERT_EQ(reclaim_file(locked), NfsStatus::kOk);
  ASSERT_EQ(reclaim_lock(locked), NfsStatus::kBadReclaim);
  OpenedFile third = locked;
  ASSERT_EQ(reclaim_file(third, kNfsShareWrite, "third user"), NfsStatus::kOk);
  for (const OpenedFile& file : {locked, other, third}) {
    EXPECT_EQ(try_write(file), NfsStatus::kIoError);
    nfs_.close_file(file);
  }
  EXPECT_EQ(reclaim_and_write(unlocked), NfsStatus::kOk);
}

// Linux reclaims no lock of a killed holder, but writes its buffered data.
TEST_F(NfsReclaim, LockThatIsNotReclaimedFencesItsFileAfterTheTimeout) {
  OpenedFile locked = nfs_.open_file("locked");
  OpenedFile unlocked = nfs_.open_file("unlocked");
  lock_file(locked);
  evict_client();
  simulator_.run_for(kReclaimTimeout + 1min);
  restart_all_nodes();
  ASSERT_EQ(count_rows(), 0);
  nfs_.start_reclaim();
  EXPECT_EQ(reclaim_and_write(locked), NfsStatus::kIoError);
  EXPECT_EQ(reclaim_and_write(unlocked), NfsStatus::kOk);
}

TEST_F(NfsReclaim, LocksBeyondTheRowLimitsFenceTheirFiles) {
  OpenedFile unlocked = nfs_.open_file("unlocked");
  std::vector<OpenedFile> files;
  for (size_t index = 0; index <= kLimitPerClient; ++index)
    lock_file(files.emplace_back(nfs_.open_file(std::to_string(index))));
  evict_client();
  nfs_.start_reclaim();
  for (OpenedFile& file : files) ASSERT_EQ(reclaim_and_write(file), NfsStatus::kIoError);
  EXPECT_EQ(reclaim_and_write(unlocked), NfsStatus::kOk);
}

// The check is expected to fail, because no row tells this file from the locked ones.
TEST_F(NfsReclaim, KnownIssueMachineWithManyLocksKeepsAnUnlockedFileAfterTheTimeout) {
  OpenedFile unlocked = nfs_.open_file("unlocked");
  for (size_t index = 0; index < 65; ++index) lock_file(nfs_.open_file(std::to_string(index)));
  evict_client();
  simulator_.run_for(kReclaimTimeout + 1min);
  nfs_.start_reclaim();
  const NfsStatus status = reclaim_and_write(unlocked);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(status, NfsStatus::kOk), "status");
}

TEST_F(NfsReclaim, ForgottenMachineIsFenced) {
  OpenedFile locked = nfs_.open_file("locked");
  lock_file(locked);
  for (uint64_t boot_verifier = 2; boot_verifier <= kEndedBootLimit + 1; ++boot_verifier) {
    evict_client();
    nfs_.start_session(boot_verifier);
    nfs_.open_file("frame");
  }
  evict_client();
  simulator_.run_for(kReclaimTimeout + 1min);
  nfs_.start_reclaim();
  EXPECT_EQ(reclaim_and_write(locked), NfsStatus::kIoError);
}

TEST_F(NfsReclaim, UnlockedOpenOfAnotherMountDoesNotUnfenceTheFirst) {
  OpenedFile file = nfs_.open_file("file");
  lock_file(file);
  evict_client();
  nfs_.start_session();
  nfs_.open_file("file");
  evict_client();
  nfs_.start_reclaim();
  ASSERT_EQ(reclaim_file(file), NfsStatus::kOk);
  ASSERT_EQ(reclaim_lock(file), NfsStatus::kBadReclaim);
  EXPECT_EQ(try_write(file), NfsStatus::kIoError);
}

TEST_F(NfsReclaim, ReclaimWithoutARowNeedsWritePermission) {
  OpenedFile file = nfs_.open_file("file");
  nfs_.close_file(file);
  evict_client();
  nfs_.start_reclaim();
  nfs_.user = 1000;
  EXPECT_EQ(reclaim_file(file, kNfsShareWrite), NfsStatus::kAccessDenied);
}

TEST_F(NfsReclaim, MachineThatNeverExpiredCannotReclaimAfterItsCompletion) {
  OpenedFile file = nfs_.open_file("file");
  EXPECT_EQ(reclaim_file(file), NfsStatus::kNoGrace);
}

// The check is expected to fail: nothing shows that the first mount still has the file open.
TEST_F(NfsReclaim, KnownIssueFormerHolderCannotWriteBeforeItsReclaim) {
  lock_file(nfs_.open_file("file"));
  evict_client();
  nfs_.start_session();
  const NfsStatus status = try_write(nfs_.open_file("file"));
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(status, NfsStatus::kOk), "status");
}

// The check is expected to fail, because only an open holds a file that another machine removed.
TEST_F(NfsReclaim, KnownIssueFileRemovedByAnotherMachineOutlastsAnExpiry) {
  OpenedFile file = nfs_.open_file("file");
  remove_natively("file");
  evict_client();
  simulator_.run_for(2min);
  nfs_.start_reclaim();
  const NfsStatus status = reclaim_file(file);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(status, NfsStatus::kOk), "status");
}

TEST_F(NfsReclaim, RemovedOpenFileOutlastsAnExpiry) {
  OpenedFile file = create_temporary_file();
  for (int round = 0; round < 2; ++round) {
    evict_client();
    simulator_.run_for(1min);
    restart_all_nodes();
    simulator_.run_for(1min);
    nfs_.start_reclaim();
    ASSERT_EQ(reclaim_file(file), NfsStatus::kOk);
    EXPECT_EQ(nfs_.read_file(file), "synced");
  }
  nfs_.close_file(file);
  simulator_.run_for(2min);
  EXPECT_FALSE(has_inode(file));
}

TEST_F(NfsReclaim, FileRemovedBetweenTwoExpiriesOutlastsTheSecond) {
  OpenedFile file = nfs_.open_file("temporary");
  nfs_.write_file(file, 0, "synced");
  evict_client();
  nfs_.start_session();
  ASSERT_EQ(reclaim_file(file), NfsStatus::kOk);
  ASSERT_EQ(nfs_.run_compound(PutRootHandleOperation(), RemoveOperation{"temporary"}).status,
            NfsStatus::kOk);
  evict_client();
  simulator_.run_for(2min);
  nfs_.start_reclaim();
  ASSERT_EQ(reclaim_file(file), NfsStatus::kOk);
  EXPECT_EQ(nfs_.read_file(file), "synced");
}

TEST_F(NfsReclaim, OnlyATemporaryFileIsKeptAndOnlyUntilTheTimeout) {
  const OpenedFile temporary = create_temporary_file();
  const OpenedFile frame = nfs_.open_file("frame");
  evict_client();
  remove_natively("frame");
  simulator_.run_for(2min);
  EXPECT_TRUE(has_inode(temporary));
  EXPECT_FALSE(has_inode(frame));
  simulator_.run_for(kReclaimTimeout);
  EXPECT_FALSE(has_inode(temporary));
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
      EXPECT_EQ(reclaim_and_write(file), was_locked ? NfsStatus::kIoError : NfsStatus::kOk);
    }
    ASSERT_EQ(nfs_.run_compound(ReclaimCompleteOperation()).status, NfsStatus::kOk);
  }
}

TEST_F(NfsReclaim, RefusalOfALockDoesNotEndTheReclaim) {
  OpenedFile file = nfs_.open_file("file");
  evict_client();
  nfs_.start_reclaim();
  ASSERT_EQ(reclaim_file(file), NfsStatus::kOk);
  EXPECT_EQ(reclaim_lock(file), NfsStatus::kBadReclaim);
}

TEST_F(NfsReclaim, AnotherBootNeitherUsesNorErasesTheRows) {
  OpenedFile file = nfs_.open_file("file");
  evict_client();
  // Only a row lets this user write.
  nfs_.user = 1000;
  nfs_.start_reclaim(/*boot_verifier=*/2);
  EXPECT_EQ(reclaim_file(file, kNfsShareWrite), NfsStatus::kAccessDenied);
  ASSERT_EQ(nfs_.run_compound(ReclaimCompleteOperation()).status, NfsStatus::kOk);
  nfs_.start_reclaim();
  EXPECT_EQ(reclaim_file(file, kNfsShareWrite), NfsStatus::kOk);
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
  EXPECT_EQ(reclaim_and_write(file), NfsStatus::kOk);
}

class NfsExpiryAtVersion4 : public NfsUpgradeTest {
 protected:
  NfsExpiryAtVersion4() : NfsUpgradeTest(kFeatureVersion4) {}

  // Returns the status of a write after the upgrade, by a machine that does not reclaim its lock.
  NfsStatus write_locked_file_after_expiry() {
    const OpenedFile file = nfs_.open_file("locked");
    const PutHandleOperation handle{file.handle};
    nfs_.run_compound(handle, NfsClient::make_first_lock(file, 0, 1));
    simulator_.run_for(130s);
    finish_upgrade();
    nfs_.start_reclaim();
    const auto reclaim = nfs_.run_compound(
        handle,
        OpenOperation{.share_access = kNfsShareBoth, .claim = OpenOperation::Claim::kReclaim});
    EXPECT_EQ(reclaim.status, NfsStatus::kOk);
    return nfs_.run_compound(handle, WriteOperation{.state = reclaim.get_result().state}).status;
  }
};

TEST_F(NfsExpiryAtVersion4, LockedFileIsFencedBesideAnUnlockedOne) {
  nfs_.open_file("unlocked");
  EXPECT_EQ(write_locked_file_after_expiry(), NfsStatus::kIoError);
}

// The check is expected to fail: this leaves no row, like an unlocked file at feature version 3.
TEST_F(NfsExpiryAtVersion4, KnownIssueOnlyOpenFileIsFenced) {
  const NfsStatus status = write_locked_file_after_expiry();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(status, NfsStatus::kIoError), "status");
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
