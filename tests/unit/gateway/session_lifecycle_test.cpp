#include "file_cluster_test.h"
#include "metadata/session/messages.h"
#include "runtime/wait_for_all.h"
#include "storage/view.h"

namespace reelfs::gateway {
namespace {

using metadata::Table;

class SessionLifecycleTest : public FileClusterTest {
 protected:
  // Returns whether the lock was granted.
  Task<Result<bool>> set_lock(SessionId session, InodeId inode, FileLock lock = kExclusiveLock) {
    lock.session = session;
    const auto reply = co_await send_request(SetLockRequest{make_request_id(session), inode, lock});
    co_return reply.map([](const auto& conflict) { return !conflict.has_value(); });
  }

  Task<Result<ReportRound>> send_keep_alive(SessionId session, ReportRound round = {},
                                            std::vector<InodeId> held_inodes = {}) {
    return send_request(KeepAliveRequest{session, round, std::move(held_inodes)});
  }

  // Reports each new round, once per second.
  Task<> report_rounds(SessionId session, std::vector<InodeId> held_inodes, Duration duration) {
    ReportRound round;
    for (Duration elapsed{}; elapsed < duration; elapsed += 1s) {
      CO_ASSERT_OK_AND_ASSIGN(round, co_await send_keep_alive(session, round, held_inodes));
      co_await sleep_for(1s);
    }
  }

  // Each change takes 2 s, and is followed by `interval`.
  Task<> change_home_leader(SessionId session, int change_count, Duration interval) {
    for (int change = 0; change < change_count; ++change) {
      co_await restart_leader(get_home_shard(session));
      co_await sleep_for(interval);
    }
  }

  Task<bool> is_reclaimed(InodeId inode) {
    co_return has_error(co_await session_->get_attributes(inode), ErrorCode::kStaleInode);
  }

  Task<InodeId> create_orphan() {
    const InodeId inode = co_await create_file();
    EXPECT_TRUE(is_ok(co_await session_->remove_entry({}, {kRootInode, "file"})));
    co_return inode;
  }

  static constexpr FileLock kExclusiveLock{.type = LockType::kExclusive};
};

CO_TEST_F(SessionLifecycleTest, ClientAwayFor59SecondsKeepsItsLock) {
  const InodeId inode = co_await create_file();
  const SessionId holder = co_await create_silent_session();
  EXPECT_EQ(co_await set_lock(holder, inode), true);
  co_await sleep_for(metadata::session::Options().keep_alive_interval + 59s);
  EXPECT_EQ(co_await set_lock(co_await create_silent_session(), inode), false);
  CO_ASSERT_OK(co_await send_keep_alive(holder));
}

CO_TEST_F(SessionLifecycleTest, ExpiredSessionIsFencedBeforeItsLockIsGranted) {
  const InodeId inode = co_await create_file();
  const SessionId holder = co_await create_silent_session();
  EXPECT_EQ(co_await set_lock(holder, inode), true);
  FileLock lock = kExclusiveLock;
  lock.session = session_->get_id();
  while ((co_await session_->call(SetLockRequest{.inode = inode, .lock = lock})).value()) {
    CO_ASSERT_OK(co_await send_request(TestLockRequest{inode, lock, 1s}));
  }
  const WriteRequest late_write{
      .id = make_request_id(holder), .inode = inode, .data = Bytes(std::string("late"))};
  EXPECT_TRUE(is_error(co_await send_request(late_write), ErrorCode::kSessionExpired));
  co_await restart_leader(kRootShard);
  EXPECT_TRUE(is_error(co_await send_request(late_write), ErrorCode::kSessionExpired));
  EXPECT_TRUE(is_error(co_await send_keep_alive(holder), ErrorCode::kSessionExpired));
  EXPECT_TRUE((co_await scan_rows({Table::kRequestRecord, holder.value})).empty());
}

CO_TEST_F(SessionLifecycleTest, SessionThatNeverUsedAShardIsFencedThereAcrossALeaderChange) {
  const InodeId inode = co_await create_file();
  std::vector<SessionId> sessions;
  for (int index = 0; index < 8; ++index) {
    sessions.push_back(co_await create_silent_session());
    CO_ASSERT_OK(co_await send_request(CloseSessionRequest{sessions.back()}));
  }
  co_await sleep_for(3s);
  // The next leader must need no answer of the home shard.
  for (const SessionId session : sessions) {
    const auto rows = co_await scan_rows({Table::kExpiredSessions, get_home_shard(session).value});
    EXPECT_TRUE(rows.size() == 1 &&
                contains_value(storage::decode_row<metadata::session::IntervalSet>(rows[0].value),
                               session.value));
  }
  co_await restart_leader(kRootShard);
  for (const SessionId session : sessions)
    EXPECT_TRUE(is_error(co_await set_lock(session, inode), ErrorCode::kSessionExpired));
}

CO_TEST_F(SessionLifecycleTest, FrequentLeaderChangesDoNotPreventExpiry) {
  const InodeId inode = co_await create_file();
  const SessionId holder = co_await create_silent_session();
  EXPECT_EQ(co_await set_lock(holder, inode), true);
  co_await change_home_leader(holder, 3, 18s);
  EXPECT_EQ(co_await set_lock(co_await create_silent_session(), inode), false);
  co_await change_home_leader(holder, 2, 18s);
  EXPECT_EQ(co_await set_lock(co_await create_silent_session(), inode), true);
}

CO_TEST_F(SessionLifecycleTest, TermsBelowTheContactTimeoutNeitherPreventNorHastenExpiry) {
  const InodeId inode = co_await create_file();
  const SessionId holder = co_await create_silent_session();
  EXPECT_EQ(co_await set_lock(holder, inode), true);
  co_await change_home_leader(holder, 14, 3s);
  CO_ASSERT_OK(co_await send_keep_alive(holder));
  co_await change_home_leader(holder, 14, 3s);
  EXPECT_EQ(co_await set_lock(co_await create_silent_session(), inode), false);
  co_await change_home_leader(holder, 20, 3s);
  EXPECT_EQ(co_await set_lock(co_await create_silent_session(), inode), true);
}

CO_TEST_F(SessionLifecycleTest, KeepAliveJustBeforeLeaderChangeRestartsTimer) {
  const SessionId session = co_await create_silent_session();
  for (int absence = 0; absence < 2; ++absence) {
    co_await sleep_for(60s);
    CO_ASSERT_OK(co_await send_keep_alive(session));
    co_await restart_leader(get_home_shard(session));
  }
}

CO_TEST_F(SessionLifecycleTest, NewLeaderWaitsForReturningClient) {
  const SessionId session = co_await create_silent_session();
  co_await sleep_for(69s);
  co_await change_home_leader(session, 1, 7s);
  CO_ASSERT_OK(co_await send_keep_alive(session));
}

CO_TEST_F(SessionLifecycleTest, OutageOfClusterDoesNotCountTowardExpiry) {
  const SessionId session = co_await create_silent_session();
  for (uint32_t node = 0; node < cluster_.get_node_count(); ++node) {
    simulator_.get_network().isolate_host(cluster_.get_host(NodeId(node)));
  }
  co_await sleep_for(100s);
  simulator_.get_network().heal_partitions();
  co_await sleep_for(55s);
  CO_ASSERT_OK(co_await send_keep_alive(session));
}

CO_TEST_F(SessionLifecycleTest, CloseReachesOtherShardsAfterHomeLeaderCrash) {
  const InodeId inode = co_await create_file();
  const SessionId holder = co_await create_silent_session();
  EXPECT_EQ(co_await set_lock(holder, inode), true);
  CO_ASSERT_OK(co_await send_request(CloseSessionRequest{holder}));
  co_await restart_leader(get_home_shard(holder));
  co_await sleep_for(3s);
  EXPECT_EQ(co_await set_lock(co_await create_silent_session(), inode), true);
  CO_ASSERT_OK(co_await send_request(CloseSessionRequest{holder}));
}

CO_TEST_F(SessionLifecycleTest, ClosingManySessionsPurgesOnlyTheirRecords) {
  const InodeId inode = co_await create_file();
  std::vector<Task<Result<rpc::Empty>>> closes;
  for (int index = 0; index < 2000; ++index) {
    const SessionId session = co_await create_silent_session();
    CO_ASSERT_OK(co_await set_lock(session, inode, {.type = LockType::kUnlock}));
    if (index % 20 != 0) closes.push_back(send_request(CloseSessionRequest{session}));
  }
  co_await wait_for_all(std::move(closes));
  co_await sleep_for(3s);
  // The fixture's session has one record too.
  EXPECT_EQ(co_await count_rows(Table::kRequestRecord), 101);
  size_t listed_count = 0;
  for (uint32_t home = 0; home < get_router().get_map().session_shard_count; ++home) {
    const auto page =
        co_await get_router().call_leader(ShardId(home), metadata::session::ListSessionsRequest());
    listed_count += page.value().size();
  }
  EXPECT_EQ(listed_count, 101);
}

CO_TEST_F(SessionLifecycleTest, HedgedSessionCreationDoesNotDelayReclamation) {
  simulator_.get_hooks().set_path_probability("client.hedge_early", 1);
  CO_ASSERT_OK_AND_ASSIGN(const auto session,
                          co_await client::Session::create_session(session_->get_client()));
  EXPECT_GT(simulator_.get_hooks().get_coverage_count("client.hedged_request"), 0);
  simulator_.get_hooks().set_path_probability("client.hedge_early", 0);
  const InodeId inode = co_await create_file("removed");
  CO_ASSERT_OK(co_await session_->remove_entry({}, {kRootInode, "removed"}));
  co_await sleep_for(15s);
  EXPECT_TRUE(co_await is_reclaimed(inode));
}

CO_TEST_F(SessionLifecycleTest, HeldInodeSurvivesLeaderChangesUntilReleased) {
  const InodeId held = co_await create_file("held");
  const InodeId unheld = co_await create_file("unheld");
  const SessionId holder = co_await create_silent_session();
  for (const char* name : {"held", "unheld"}) {
    CO_ASSERT_OK(co_await session_->remove_entry({}, {kRootInode, name}));
  }
  co_await report_rounds(holder, {held}, 15s);
  EXPECT_TRUE(co_await is_reclaimed(unheld));
  co_await restart_leader(get_home_shard(holder));
  co_await sleep_for(15s);
  co_await restart_leader(kRootShard);
  co_await report_rounds(holder, {held}, 15s);
  CO_ASSERT_OK(co_await write_data(held, 0, "still usable"));
  EXPECT_TRUE(is_error(co_await send_request(OpenRequest{.inode = held}), ErrorCode::kStaleInode));
  co_await report_rounds(holder, {}, 20s);
  EXPECT_TRUE(co_await is_reclaimed(held));
}

CO_TEST_F(SessionLifecycleTest, HeldSnapshotFileDoesNotHideAHeldOrphan) {
  InodeId directory = kRootInode;
  for (int index = 0; get_home_shard(directory) == kRootShard; ++index) {
    directory =
        (co_await session_->create_directory({}, {kRootInode, std::to_string(index)}))->inode;
  }
  const SessionId holder = co_await create_silent_session();
  const InodeId orphan = (co_await session_->create_entry({.entry = {directory, "file"}}))->inode;
  CO_ASSERT_OK(co_await session_->remove_entry({}, {directory, "file"}));
  // From 64 on, a tag has bits above those of the shard.
  const InodeId snapshot_file = assign_snapshot_tag(co_await create_file(), SnapshotTag(64));
  co_await report_rounds(holder, {orphan, snapshot_file}, 20s);
  EXPECT_FALSE(co_await is_reclaimed(orphan));
  co_await report_rounds(holder, {snapshot_file}, 20s);
  EXPECT_TRUE(co_await is_reclaimed(orphan));
}

CO_TEST_F(SessionLifecycleTest, ReportOfRoundBeforeUnlinkReleasesNothing) {
  const InodeId inode = co_await create_file();
  const SessionId session = co_await create_silent_session();
  CO_ASSERT_OK_AND_ASSIGN(const ReportRound early_round, co_await send_keep_alive(session));
  CO_ASSERT_OK(co_await session_->remove_entry({}, {kRootInode, "file"}));
  for (int second = 0; second < 30; ++second) {
    if (second == 10) co_await restart_leader(get_home_shard(session));
    CO_ASSERT_OK(co_await send_keep_alive(session, early_round));
    CO_ASSERT_OK(co_await send_keep_alive(session, ReportRound(UINT64_MAX)));
    co_await sleep_for(1s);
  }
  EXPECT_FALSE(co_await is_reclaimed(inode));
  co_await sleep_for(80s);
  EXPECT_TRUE(co_await is_reclaimed(inode));
}

CO_TEST_F(SessionLifecycleTest, ReportsOutliveLeadersAndReleaseOnlyWhatTheyCover) {
  const SessionId holder = co_await create_silent_session();
  const SessionId absent = co_await create_silent_session();
  co_await sleep_for(5s);
  const InodeId held = co_await create_orphan();
  const InodeId unheld = co_await create_orphan();
  co_await report_rounds(holder, {held}, 10s);
  const InodeId unreported = co_await create_orphan();
  for (const ShardId shard : {kRootShard, get_home_shard(holder), kRootShard}) {
    co_await restart_leader(shard);
    co_await sleep_for(8s);
  }
  EXPECT_FALSE(co_await is_reclaimed(unheld));
  CO_ASSERT_OK(co_await send_request(CloseSessionRequest{absent}));
  co_await sleep_for(10s);
  EXPECT_TRUE(co_await is_reclaimed(unheld));
  EXPECT_FALSE(co_await is_reclaimed(held));
  EXPECT_FALSE(co_await is_reclaimed(unreported));
}

CO_TEST_F(SessionLifecycleTest, InheritedCycleOfSeveralPagesOmitsHeldInodes) {
  const SessionId holder = co_await create_silent_session();
  // Until `holder` reports, this orphan's cycle keeps the others for one later cycle.
  co_await create_orphan();
  co_await sleep_for(5s);
  const SessionId absent = co_await create_silent_session();
  std::vector<InodeId> held;
  for (int index = 0; index < 2100; ++index) {
    const InodeId inode = co_await create_orphan();
    if (index % 10 == 0) held.push_back(inode);
  }
  co_await report_rounds(holder, held, 15s);
  co_await restart_leader(kRootShard);
  EXPECT_EQ(co_await count_rows(Table::kOrphanPage), 3);
  CO_ASSERT_OK(co_await send_request(CloseSessionRequest{absent}));
  co_await sleep_for(15s);
  EXPECT_EQ(co_await count_rows(Table::kOrphan), held.size());
  co_await report_rounds(holder, held, 20s);
  EXPECT_EQ(co_await count_rows(Table::kOrphanPage), 0);
  EXPECT_EQ(co_await count_rows(Table::kReclamationCycle), 0);
}

CO_TEST_F(SessionLifecycleTest, WaitingTestReturnsWhenLockIsReleased) {
  const InodeId inode = co_await create_file();
  const SessionId holder = co_await create_silent_session();
  EXPECT_EQ(co_await set_lock(holder, inode), true);
  const auto waiting = start_on_loop(simulator_.get_test_process().get_main_loop(),
                                     send_request(TestLockRequest{inode, kExclusiveLock, 1s}));
  EXPECT_FALSE(co_await waiting.wait_for(200ms));
  EXPECT_EQ(co_await set_lock(holder, inode, {.type = LockType::kUnlock}), true);
  EXPECT_FALSE((co_await waiting.get_value()).value().has_value());
}

CO_TEST_F(SessionLifecycleTest, LockCountIsBoundedAndRangesAreValidated) {
  const InodeId inode = co_await create_file();
  const SessionId session = co_await create_silent_session();
  const auto lock_byte = [&](uint64_t byte) {
    return set_lock(session, inode,
                    {.type = LockType::kShared, .first_byte = byte, .last_byte = byte});
  };
  for (uint64_t byte = 0; byte < 16; byte += 2) EXPECT_EQ(co_await lock_byte(byte), true);
  EXPECT_TRUE(is_error(co_await lock_byte(16), ErrorCode::kTooManyLocks));
  EXPECT_EQ(co_await lock_byte(1), true);
  EXPECT_TRUE(is_error(co_await set_lock(session, inode, {.first_byte = 2, .last_byte = 1}),
                       ErrorCode::kInvalidArgument));
}

}  // namespace
}  // namespace reelfs::gateway
