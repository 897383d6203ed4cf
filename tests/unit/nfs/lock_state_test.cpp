// The agreement of lock states with the locks at the inode's shard, and the identity of holders.
#include <gtest/gtest-spi.h>

#include "unit/nfs/nfs_test.h"

namespace reelfs::nfs {
namespace {

class NfsLockState : public NfsTest {
 protected:
  void SetUp() override {
    NfsTest::SetUp();
    file_ = nfs_.open_file("file");
    handle_ = {file_.handle};
    state_ = nfs_.run_compound(handle_, NfsClient::make_first_lock(file_, 0, 10)).get_result();
  }

  // Runs `second` completely while `first` has changed only the inode's shard. Like Linux, repeats
  // `first` after NFS4ERR_OLD_STATEID. In the end, `first` has the highest sequence.
  template <typename First, typename Second>
  void interleave_changes(First first, Second second) {
    first.state = second.state = state_;
    const auto call = nfs_.make_call(handle_, first);
    crash_during_call(call, "nfs.lock_changed");
    first.state = run_on_second_slot(handle_, second).get_result();
    auto reply = nfs_.send_call(call);
    if (reply.status == NfsStatus::kOldStateId) reply = nfs_.run_compound(handle_, first);
    ASSERT_EQ(reply.status, NfsStatus::kOk);
    state_ = reply.get_result();
    ASSERT_GT(state_.sequence, first.state.sequence);
  }

  void expect_first_machine_keeps_lock(NfsClient& clone) {
    simulator_.run_for(3s);
    const OpenedFile file = clone.open_file("file");
    EXPECT_EQ(clone.run_compound(handle_, NfsClient::make_first_lock(file, 0, 10)).status,
              NfsStatus::kDenied);
  }

  OpenedFile file_;
  PutHandleOperation handle_;
  NfsStateId state_;
};

TEST_F(NfsLockState, CloseKeepsTheLockOfAnotherOpenWithTheSameLockOwner) {
  nfs_.run_compound(handle_, UnlockOperation{.state = state_});
  OpenOperation open = NfsClient::make_open("file");
  open.owner.name = "second user";
  const OpenedFile second{file_.handle,
                          nfs_.run_compound(PutRootHandleOperation(), open).get_result().state};
  const LockOperation lock = NfsClient::make_first_lock(second, 0, 10);
  ASSERT_EQ(nfs_.run_compound(handle_, lock).status, NfsStatus::kOk);
  nfs_.close_file(file_);

  EXPECT_TRUE(find_lock_natively(file_));
  EXPECT_EQ(nfs_.run_compound(handle_, TestLockOperation{.owner = lock.owner}).status,
            NfsStatus::kOk);
  EXPECT_EQ(nfs_.run_compound(handle_, TestLockOperation{.owner = open.owner}).status,
            NfsStatus::kDenied);
}

TEST_F(NfsLockState, LockWithTheHighestSequenceIsHeld) {
  interleave_changes(LockOperation{.is_new_owner = false}, UnlockOperation());
  EXPECT_TRUE(find_lock_natively(file_));
}

TEST_F(NfsLockState, UnlockWithTheHighestSequenceLeavesNoLock) {
  interleave_changes(UnlockOperation(), LockOperation{.is_new_owner = false});
  EXPECT_EQ(nfs_.run_compound(FreeStateIdOperation{state_}).status, NfsStatus::kOk);
  EXPECT_FALSE(find_lock_natively(file_));
}

// Linux neither repeats the LOCK of a killed thread nor undoes one that has failed.
TEST_F(NfsLockState, OvertakenLockSucceedsWithoutARepetitionByTheClient) {
  const auto call = nfs_.make_call(handle_, LockOperation{.is_new_owner = false, .state = state_});
  crash_during_call(call, "nfs.lock_changed");
  state_ = run_on_second_slot(handle_, UnlockOperation{.state = state_}).get_result();
  for (int send_count = 0; send_count < 2; ++send_count) {
    const auto reply = nfs_.send_call(call);
    ASSERT_EQ(reply.status, NfsStatus::kOk);
    EXPECT_EQ(reply.get_result().sequence, state_.sequence + 1);
    EXPECT_TRUE(find_lock_natively(file_));
    nfs_.connect_to(NodeId(2));
  }
}

TEST_F(NfsLockState, ChangesOfDisjointRangesDoNotOvertakeEachOther) {
  LockOperation lock{.offset = 1000, .length = 1, .is_new_owner = false, .state = state_};
  const auto call = nfs_.make_call(handle_, lock);
  crash_during_call(call, "nfs.lock_changed");
  for (lock.offset = 100; lock.offset < 200; lock.offset += 2)
    lock.state = run_on_second_slot(handle_, lock).get_result();
  EXPECT_EQ(nfs_.send_call(call).status, NfsStatus::kOk);
  EXPECT_EQ(get_coverage("nfs.lock_change_overtaken"), 0);
}

// A LOCK of bytes 0 to 29 is overtaken by an unlock of 20 to 29, which another client then locks.
class NfsDeniedLockRepetition : public NfsLockState {
 protected:
  void SetUp() override {
    NfsLockState::SetUp();
    other_.connect_to(NodeId(2));
    other_.start_session();
    const OpenedFile other_file = other_.open_file("file");
    call_ = nfs_.make_call(handle_,
                           LockOperation{.length = 30, .is_new_owner = false, .state = state_});
    crash_during_call(call_, "nfs.lock_changed");
    state_ =
        run_on_second_slot(handle_, UnlockOperation{.state = state_, .offset = 20}).get_result();
    ASSERT_EQ(other_.run_compound(handle_, NfsClient::make_first_lock(other_file, 20, 10)).status,
              NfsStatus::kOk);
  }

  bool is_locked(uint64_t offset) {
    return other_.run_compound(handle_, TestLockOperation{.offset = offset, .length = 1}).status ==
           NfsStatus::kDenied;
  }

  NfsClient other_{cluster_, "127.0.0.10"};
  Call<SequenceOperation, PutHandleOperation, LockOperation> call_;
};

TEST_F(NfsDeniedLockRepetition, LeavesOnlyTheEarlierLocksOfItsOwner) {
  for (int send_count = 0; send_count < 2; ++send_count) {
    ASSERT_EQ(nfs_.send_call(call_).status, NfsStatus::kDenied);
    for (const uint64_t offset : {0, 9, 10, 19})
      EXPECT_EQ(is_locked(offset), offset < 10) << offset;
    nfs_.connect_to(NodeId(2));
  }
}

TEST_F(NfsDeniedLockRepetition, UndoDoesNotReleaseAConcurrentLockOfItsOwner) {
  restart_dead_nodes();
  crash_during_call(call_, "nfs.lock_undo_started");
  const LockOperation lock{.offset = 10, .length = 5, .is_new_owner = false, .state = state_};
  ASSERT_EQ(run_on_second_slot(handle_, lock).status, NfsStatus::kDelay);
  ASSERT_EQ(nfs_.send_call(call_).status, NfsStatus::kDenied);
  EXPECT_FALSE(is_locked(10));
  ASSERT_EQ(run_on_second_slot(handle_, lock).status, NfsStatus::kOk);
  nfs_.connect_to(NodeId(0));
  ASSERT_EQ(nfs_.send_call(call_).status, NfsStatus::kDenied);
  EXPECT_TRUE(is_locked(10));
}

// The check is expected to fail. Linux resends the LOCK, also of a killed caller, on a hard mount.
TEST_F(NfsDeniedLockRepetition, KnownIssueUndoThatIsNeverResentDelaysNoLaterLock) {
  restart_dead_nodes();
  crash_during_call(call_, "nfs.lock_undo_started");
  simulator_.run_for(20s);
  const LockOperation lock{.offset = 10, .length = 5, .is_new_owner = false, .state = state_};
  const NfsStatus status = run_on_second_slot(handle_, lock).status;
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(status, NfsStatus::kOk), "status");
}

TEST_F(NfsLockState, DeniedRepetitionRestoresMoreRangesThanOneRequestSlotHasIndexes) {
  constexpr uint64_t kEnd = 1200;
  LockOperation lock{.length = 1, .is_new_owner = false};
  for (lock.offset = 12; lock.offset < kEnd; lock.offset += 2) {
    lock.state = state_;
    state_ = nfs_.run_compound(handle_, lock).get_result();
  }
  NfsClient other(cluster_, "127.0.0.10");
  other.connect_to(NodeId(2));
  other.start_session();
  const OpenedFile other_file = other.open_file("file");
  const auto call = nfs_.make_call(handle_, LockOperation{.is_new_owner = false, .state = state_});
  crash_during_call(call, "nfs.lock_changed");
  run_on_second_slot(handle_, UnlockOperation{.state = state_, .offset = kEnd});
  ASSERT_EQ(other.run_compound(handle_, NfsClient::make_first_lock(other_file, kEnd, 1)).status,
            NfsStatus::kOk);
  for (int send_count = 0; send_count < 2; ++send_count) {
    ASSERT_EQ(nfs_.send_call(call).status, NfsStatus::kDenied);
    for (const uint64_t offset : {uint64_t{12}, uint64_t{13}, kEnd - 2, kEnd - 1}) {
      EXPECT_EQ(
          other.run_compound(handle_, TestLockOperation{.offset = offset, .length = 1}).status,
          offset % 2 == 0 ? NfsStatus::kDenied : NfsStatus::kOk)
          << offset;
    }
    nfs_.connect_to(NodeId(2));
  }
}

// The check is expected to fail, because one row has all lock states of a client on a file.
TEST_F(NfsLockState, KnownIssueOneClientHasMoreThan1024LockOwners) {
  NfsStatus status = NfsStatus::kOk;
  for (uint64_t index = 0; index < 1024; ++index) {
    ASSERT_EQ(status, NfsStatus::kOk);
    const std::string name = std::to_string(index);
    LockOperation lock = NfsClient::make_first_lock(file_, 10 + index, 1);
    lock.owner.name = name;
    status = nfs_.run_compound(handle_, lock).status;
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(status, NfsStatus::kOk), "status");
}

TEST_F(NfsLockState, MachineWithTheSameNameAtAnotherAddressIsAnotherClient) {
  NfsClient clone(cluster_, "127.0.0.10");
  clone.owner = nfs_.owner;
  clone.start_session(2);
  expect_first_machine_keeps_lock(clone);
  nfs_.write_file(file_, 0, "pixels");
}

TEST_F(NfsLockState, MachineWithTheSameNameAndAddressIsAnotherClientWhileTheFirstRenews) {
  const NfsSessionId first_session = nfs_.session;
  uint32_t first_sequence = nfs_.sequence;
  const auto renew_first_lease = [&] {
    return nfs_.send_call(nfs_.make_raw_call(SequenceOperation{first_session, ++first_sequence}))
        .status;
  };
  nfs_.on_delay = renew_first_lease;
  const Duration start_time = simulator_.get_time();
  nfs_.start_session(2);
  EXPECT_LE(simulator_.get_time() - start_time, kNfsLeaseDuration);
  expect_first_machine_keeps_lock(nfs_);
  EXPECT_EQ(renew_first_lease(), NfsStatus::kOk);
}

TEST_F(NfsLockState, WaitingCloneSurvivesTheMountOfAnother) {
  const auto renewal = nfs_.make_call();
  bool has_second_clone = false;
  nfs_.on_delay = [&] {
    if (!std::exchange(has_second_clone, true)) {
      const ExchangeIdOperation exchange{.verifier = 3, .owner = nfs_.owner};
      EXPECT_EQ(nfs_.send_call(nfs_.make_raw_call(exchange)).status, NfsStatus::kOk);
    }
    nfs_.send_call(renewal);
  };
  ASSERT_NO_FATAL_FAILURE(nfs_.start_session(2));
  expect_first_machine_keeps_lock(nfs_);
}

// Linux renews its lease every 20 s, and may then be disconnected for 60 s.
TEST_F(NfsLockState, DisconnectedMachineKeepsItsLockBesideACloneAtItsAddress) {
  const auto renewal = nfs_.make_call();
  const Duration reconnection_time = simulator_.get_time() + 80s;
  std::optional<NfsStatus> renewal_status;
  nfs_.on_delay = [&] {
    if (!renewal_status && simulator_.get_time() >= reconnection_time)
      renewal_status = nfs_.send_call(renewal).status;
  };
  nfs_.start_session(2);
  EXPECT_EQ(renewal_status, NfsStatus::kOk);
  expect_first_machine_keeps_lock(nfs_);
}

TEST_F(NfsLockState, LeaderChangeDoesNotProlongTheWaitAfterAReboot) {
  const auto client =
      nfs_.send_call(nfs_.make_raw_call(ExchangeIdOperation{.verifier = 2, .owner = nfs_.owner}))
          .get_result();
  const NfsChannelAttributes channel{0, 8192, 8192, 4096, 16, 8};
  const auto creation = nfs_.make_raw_call(
      CreateSessionOperation{client.client, client.sequence, 0, channel, channel});
  simulator_.run_for(20s);
  ASSERT_EQ(nfs_.send_call(creation).status, NfsStatus::kDelay);
  for (NodeId node; node.value < cluster_.get_node_count(); node = node.get_next()) {
    cluster_.get_host(node).kill_process();
    restart_dead_nodes();
  }
  ASSERT_EQ(nfs_.send_call(creation).status, NfsStatus::kDelay);
  simulator_.run_for(66s);
  EXPECT_EQ(nfs_.send_call(creation).status, NfsStatus::kOk);
}

// The check is expected to fail: the server cannot distinguish this from a reboot.
TEST_F(NfsLockState, KnownIssueSilentMachineKeepsItsLockBesideACloneAtItsAddress) {
  nfs_.start_session(2);
  simulator_.run_for(3s);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(find_lock_natively(file_)), "find_lock_natively");
}

// The check is expected to fail: the server cannot distinguish this from a second machine.
TEST_F(NfsLockState, KnownIssueRebootWithAnotherAddressReleasesTheLock) {
  NfsClient rebooted(cluster_, "127.0.0.10");
  rebooted.owner = nfs_.owner;
  rebooted.start_session(2);
  simulator_.run_for(2 * kNfsLeaseDuration);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(find_lock_natively(file_)), "find_lock_natively");
}

}  // namespace
}  // namespace reelfs::nfs
