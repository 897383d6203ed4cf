#include <gtest/gtest-spi.h>

#include "nfs/back_channels.h"
#include "nfs/wire/callback_operations.h"
#include "unit/nfs/nfs_test.h"

namespace reelfs::nfs {
namespace {

class NfsCallback : public NfsTest {
 protected:
  NfsCallback() { nfs_.session_flags |= kSessionBackChannel; }

  // Returns the flags of SEQUENCE in the reply that denies the lock.
  uint32_t wait_behind_native_lock(uint64_t offset = 0) {
    file_ = nfs_.open_file("file");
    holder_ = open_natively("/file").get();
    set_native_lock(LockType::kExclusive);
    return request_blocking_lock(nfs_, offset);
  }
  uint32_t request_blocking_lock(NfsClient& client, uint64_t offset) {
    LockOperation lock = NfsClient::make_first_lock(file_, offset, 1);
    lock.type = RangeLockType::kBlockingWrite;
    const auto reply = client.run_compound(PutHandleOperation{file_.handle}, lock);
    EXPECT_EQ(reply.status, NfsStatus::kDenied);
    return reply.get_result<2>().status_flags;
  }
  void set_native_lock(LockType type) {
    EXPECT_FALSE(native_.run_task(holder_->set_lock({.type = type})).value());
  }

  // Returns the sequence of the callback. Answers it if `status` is set.
  uint32_t receive_notification(std::optional<NfsStatus> status) {
    const Bytes record = nfs_.receive_record().value_or(Bytes());
    XdrDecoder decoder(record.get_view());
    const auto header = decoder.read_value<CallHeader>();
    const auto prefix = decoder.read_value<CallbackPrefix>();
    const auto notification = decoder.read_value<NotifyLockOperation>();
    EXPECT_EQ(header.program, NfsClient::kCallbackProgram);
    EXPECT_EQ(prefix.sequence.session, nfs_.session);
    EXPECT_EQ(notification.file_handle, file_.handle);
    EXPECT_EQ(notification.owner.name, NfsClient::make_first_lock(file_, 0, 1).owner.name);
    if (status)
      nfs_.send_record(encode_xdr(CallbackReply{
          .header = {header.transaction_id}, .status = *status, .sequence_status = *status}));
    return prefix.sequence.sequence;
  }

  OpenedFile file_;
  client::OpenFile* holder_ = nullptr;
};

TEST_F(NfsCallback, EachReleaseIsNotifiedWithTheNextSequence) {
  for (uint32_t sequence = 1; sequence <= 3; ++sequence) {
    EXPECT_EQ(wait_behind_native_lock(), 0);
    simulator_.run_for(10s);
    // An early callback would arrive in place of this reply.
    EXPECT_EQ(nfs_.run_compound().get_result().session, nfs_.session);
    set_native_lock(LockType::kUnlock);
    EXPECT_EQ(receive_notification(NfsStatus::kOk), sequence);
  }
}

TEST_F(NfsCallback, AnotherNodeAsksForAChannelAndFindsTheUnloggedSequence) {
  wait_behind_native_lock();
  set_native_lock(LockType::kUnlock);
  EXPECT_EQ(receive_notification(std::nullopt), 1);

  nfs_.connect_to(NodeId(1));
  EXPECT_EQ(wait_behind_native_lock(), SequenceOperation::kBackChannelIsDown);
  constexpr auto kBoth = BindConnectionOperation::Direction::kForeOrBoth;
  EXPECT_EQ(nfs_.send_call(nfs_.make_raw_call(BindConnectionOperation{nfs_.session, kBoth}))
                .get_result()
                .direction,
            kBoth);
  set_native_lock(LockType::kUnlock);
  EXPECT_EQ(receive_notification(NfsStatus::kUncachedReply), 1);
  EXPECT_EQ(receive_notification(NfsStatus::kOk), 2);
}

// Linux refuses callbacks while it recovers an open, as for each size refresh.
TEST_F(NfsCallback, NotificationIsRepeatedWhileTheClientDelaysIt) {
  wait_behind_native_lock();
  set_native_lock(LockType::kUnlock);
  const Duration start_time = simulator_.get_time();
  int attempt_count = 0;
  for (; simulator_.get_time() - start_time < 5s; ++attempt_count)
    ASSERT_EQ(receive_notification(NfsStatus::kDelay), 1);
  EXPECT_LT(attempt_count, 50);
  EXPECT_EQ(receive_notification(NfsStatus::kOk), 1);
}

// Linux undoes a late grant to a killed waiter with a LOCKU, which can release a later lock.
TEST_F(NfsCallback, BlockingLockIsDeniedWithoutAWait) {
  const Duration start_time = simulator_.get_time();
  wait_behind_native_lock();
  EXPECT_LT(simulator_.get_time() - start_time, 200ms);
}

class NfsLockReservation : public NfsCallback {
 protected:
  void SetUp() override {
    NfsCallback::SetUp();
    wait_behind_native_lock();
    simulator_.run_for(100ms);
    set_native_lock(LockType::kUnlock);
    receive_notification(NfsStatus::kOk);
  }
};

TEST_F(NfsLockReservation, NotifiedWaiterPrecedesANativeRequest) {
  // The lookups make the LOCK reach the inode's shard after the native request.
  const PutRootHandleOperation root;
  const LookupOperation lookup{"file"};
  nfs_.send_record(
      nfs_.make_call(root, lookup, root, lookup, NfsClient::make_first_lock(file_, 0, 1)).record);
  EXPECT_TRUE(native_.run_task(holder_->set_lock({.type = LockType::kExclusive})).value());
}

TEST_F(NfsLockReservation, KilledWaiterCausesNoConflict) {
  const Duration start_time = simulator_.get_time();
  EXPECT_FALSE(find_lock_natively(file_));
  set_native_lock(LockType::kExclusive);
  EXPECT_LT(simulator_.get_time() - start_time, 200ms);
}

// The check is expected to fail, because a reservation ends after 100 ms.
TEST_F(NfsLockReservation, KnownIssueDistantWaiterGetsTheLock) {
  constexpr Duration kRoundTripTime = 150ms;
  LockOperation lock = NfsClient::make_first_lock(file_, 0, 1);
  lock.type = RangeLockType::kBlockingWrite;
  bool is_granted = false;
  for (int round = 0; round < 10; ++round) {
    const Duration arrival_time = simulator_.get_time() + kRoundTripTime;
    static_cast<void>(native_.run_task(holder_->set_lock({.type = LockType::kExclusive})));
    simulator_.run_for(std::max(Duration(), arrival_time - simulator_.get_time()));
    is_granted = nfs_.run_compound(PutHandleOperation{file_.handle}, lock).status == NfsStatus::kOk;
    if (is_granted) break;
    simulator_.run_for(100ms);
    set_native_lock(LockType::kUnlock);
    receive_notification(NfsStatus::kOk);
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_granted), "is_granted");
}

TEST_F(NfsCallback, WaitForAnotherRangeKeepsTheFirstNotification) {
  wait_behind_native_lock();
  wait_behind_native_lock(/*offset=*/10);
  simulator_.run_for(3s);
  EXPECT_FALSE(native_.run_task(holder_->set_lock({.last_byte = 0})).value());
  EXPECT_EQ(receive_notification(NfsStatus::kOk), 1);
}

TEST_F(NfsCallback, NotificationReachesTheBackChannelOnAnotherNode) {
  file_ = nfs_.open_file("file");
  holder_ = open_natively("/file").get();
  set_native_lock(LockType::kExclusive);
  NfsClient second_connection(cluster_, "127.0.0.10");
  second_connection.connect_to(NodeId(1));
  second_connection.session = nfs_.session;
  second_connection.sequence = nfs_.sequence;
  request_blocking_lock(second_connection, 0);
  set_native_lock(LockType::kUnlock);
  EXPECT_EQ(receive_notification(NfsStatus::kOk), 1);
}

TEST(BackChannelDirectory, KeepsTheChannelThatReplacedAClosedOne) {
  BackChannelDirectory directory;
  const BackChannelDirectory::ChannelId old_channel{nullptr, ConnectionId(1)};
  const BackChannelDirectory::ChannelId new_channel{nullptr, ConnectionId(2)};
  for (const auto& channel : {old_channel, new_channel})
    directory.add_channel({}, channel, [](const std::string& /*operation*/) {});
  directory.remove_channel({}, old_channel);
  EXPECT_TRUE(directory.find_sender({}));
  directory.remove_channel({}, new_channel);
  EXPECT_FALSE(directory.find_sender({}));
}

}  // namespace
}  // namespace reelfs::nfs
