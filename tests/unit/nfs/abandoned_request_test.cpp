// Requests whose callers were killed. The client neither resends them nor waits for their replies.
#include <gtest/gtest-spi.h>

#include "unit/nfs/nfs_test.h"

namespace reelfs::nfs {
namespace {

class NfsAbandonedRequest : public NfsTest {
 protected:
  void SetUp() override {
    NfsTest::SetUp();
    frame_ = nfs_.open_file("frame");
    nfs_.write_file(frame_, 0, "pixels");
  }

  void send_destructive_requests() {
    const std::string zero_size = encode_xdr(uint64_t{0});
    send_abandoned(PutRootHandleOperation(), RemoveOperation{"frame"});
    send_abandoned(PutRootHandleOperation(), SaveHandleOperation(),
                   RenameOperation{"frame", "moved"});
    send_abandoned(PutHandleOperation{frame_.handle},
                   SetAttributesOperation{.attributes = {{Attribute::kSize}, zero_size}});
  }
  template <typename... Operations>
  void send_abandoned(const Operations&... operations) {
    ++last_slot_;
    nfs_.send_record(nfs_.make_raw_call(SequenceOperation{nfs_.session, 1, last_slot_, last_slot_},
                                        operations...)
                         .record);
  }
  void set_first_node_paused(bool is_paused) {
    cluster_.get_host(NodeId(0)).get_process()->set_paused(is_paused);
  }
  void expect_intact_frame() {
    simulator_.run_for(10s);
    ASSERT_EQ(native_.find_inode(kRootInode, "frame"), frame_.state.inode);
    EXPECT_EQ(native_.get_attributes(frame_.state.inode).size, 6);
  }
  void rewrite_frame() {
    frame_ = nfs_.open_file("frame");
    nfs_.write_file(frame_, 0, "pixels");
  }
  void start_linux_session() {
    nfs_.owner = "linux";
    nfs_.implementation = {.name = "Linux 4.18.0 #1 x86_64"};
    nfs_.start_session();
  }
  void run_slow_removals() {
    for (const char* name : {"first", "second", "third"}) native_.create_file(kRootInode, name);
    simulator_.get_network().set_conditions(kSlowNetwork);
    for (const char* name : {"first", "second", "third"}) {
      NfsStatus status = NfsStatus::kDelay;
      for (int count = 0; count < 6 && status == NfsStatus::kDelay; ++count)
        status = nfs_.run_compound(PutRootHandleOperation(), RemoveOperation{name}).status;
      EXPECT_EQ(status, NfsStatus::kOk);
    }
    simulator_.get_network().set_conditions({});
  }

  static constexpr NetworkConditions kSlowNetwork{.minimum_delay = 160ms, .maximum_delay = 161ms};
  OpenedFile frame_;
  uint32_t last_slot_ = 0;
};

TEST_F(NfsAbandonedRequest, DoesNotRunAfterWaitingInTheSocketOfAPausedNode) {
  set_first_node_paused(true);
  send_destructive_requests();
  simulator_.run_for(2s);
  set_first_node_paused(false);
  expect_intact_frame();
}

// The server cannot tell whether the client or the network has held the requests.
TEST_F(NfsAbandonedRequest, DoesNotRunAfterANetworkOutage) {
  const std::string zero_size = encode_xdr(uint64_t{0});
  simulator_.run_for(10s);
  send_abandoned(PutRootHandleOperation());
  nfs_.send_record(nfs_.make_call(PutRootHandleOperation(), RemoveOperation{"frame"}).record);
  send_abandoned(PutHandleOperation{frame_.handle},
                 SetAttributesOperation{.attributes = {{Attribute::kSize}, zero_size}});
  expect_intact_frame();
}

TEST_F(NfsAbandonedRequest, RemovalThatFollowsALookupIsNotDelayedAfterAnIdleTime) {
  simulator_.run_for(10s);
  nfs_.run_compound(PutRootHandleOperation(), LookupOperation{"frame"});
  EXPECT_EQ(nfs_.run_compound(PutRootHandleOperation(), RemoveOperation{"frame"}).status,
            NfsStatus::kOk);
}

TEST_F(NfsAbandonedRequest, EqualRequestsDoNotRaiseEachOthersTimeout) {
  set_first_node_paused(true);
  for (int count = 0; count < 7; ++count)
    nfs_.send_record(nfs_.make_call(PutRootHandleOperation(), RemoveOperation{"frame"}).record);
  simulator_.run_for(2s);
  set_first_node_paused(false);
  expect_intact_frame();
}

TEST_F(NfsAbandonedRequest, DoesNotRunAfterAPauseHasSlowedAnotherRequest) {
  native_.create_file(kRootInode, "other");
  nfs_.send_record(nfs_.make_call(PutRootHandleOperation(), RemoveOperation{"other"}).record);
  simulator_.run_for(500us);
  set_first_node_paused(true);
  simulator_.run_for(1s);
  ASSERT_EQ(nfs_.get_received_count(), 0);
  set_first_node_paused(false);
  ASSERT_TRUE(nfs_.receive_record());

  set_first_node_paused(true);
  send_abandoned(PutRootHandleOperation(), RemoveOperation{"frame"});
  simulator_.run_for(700ms);
  set_first_node_paused(false);
  expect_intact_frame();
}

TEST_F(NfsAbandonedRequest, DoesNotRunWhenItsNodeReturnsFromAPartition) {
  simulator_.get_network().partition_hosts(
      {&cluster_.get_host(NodeId(0))},
      {&cluster_.get_host(NodeId(1)), &cluster_.get_host(NodeId(2))});
  send_destructive_requests();
  simulator_.run_for(700ms);
  simulator_.get_network().heal_partitions();
  expect_intact_frame();
}

// The delays cover every stage of the requests.
TEST_F(NfsAbandonedRequest, DoesNotRunAfterTheRerunOnAnotherConnection) {
  for (Duration delay{}; delay < 4ms; delay += 250us) {
    nfs_.connect_to(NodeId(0));
    nfs_.create_session();
    last_slot_ = 0;
    rewrite_frame();
    send_destructive_requests();
    simulator_.run_for(delay);
    set_first_node_paused(true);
    NfsClient connection(cluster_, fmt::format("127.0.1.{}", delay / 250us));
    connection.connect_to(NodeId(1));
    connection.session = nfs_.session;
    connection.sequence = nfs_.sequence;
    frame_ = connection.open_file("frame");
    connection.write_file(frame_, 0, "pixels");
    set_first_node_paused(false);
    ASSERT_NO_FATAL_FAILURE(expect_intact_frame());
  }
}

TEST_F(NfsAbandonedRequest, SlowRequestOfAWaitingClientFinishes) {
  simulator_.get_network().set_conditions({.minimum_delay = 130ms, .maximum_delay = 131ms});
  NfsStatus status = NfsStatus::kDelay;
  for (int count = 0; count < 6 && status == NfsStatus::kDelay; ++count)
    status = nfs_.run_compound(PutRootHandleOperation(), RemoveOperation{"frame"}).status;
  simulator_.get_network().set_conditions({});
  EXPECT_EQ(status, NfsStatus::kOk);
  EXPECT_GT(get_coverage("nfs.mutation_delayed"), 0);
}

// The delays cover every stage of the first copy.
TEST_F(NfsAbandonedRequest, ResendOnANewConnectionIsNotRefused) {
  const std::string zero_size = encode_xdr(uint64_t{0});
  for (Duration delay{}; delay < 4ms; delay += 100us) {
    const auto call =
        nfs_.make_call(PutHandleOperation{frame_.handle},
                       SetAttributesOperation{.attributes = {{Attribute::kSize}, zero_size}});
    nfs_.send_record(call.record);
    simulator_.run_for(delay);
    nfs_.connect_to(NodeId(0));
    EXPECT_EQ(nfs_.send_call(call).status, NfsStatus::kOk) << delay / 1us << " us";
  }
}

TEST_F(NfsAbandonedRequest, SlowClusterDoesNotRepeatEveryRemoval) {
  constexpr int kFileCount = 8;
  for (int index = 0; index < kFileCount; ++index)
    native_.create_file(kRootInode, std::to_string(index));
  simulator_.get_network().set_conditions({.minimum_delay = 130ms, .maximum_delay = 131ms});
  int delay_count = 0;
  for (int index = 0; index < kFileCount; ++index) {
    const std::string name = std::to_string(index);
    while (delay_count < kFileCount &&
           nfs_.run_compound(PutRootHandleOperation(), RemoveOperation{name}).status ==
               NfsStatus::kDelay) {
      ++delay_count;
    }
  }
  simulator_.get_network().set_conditions({});
  EXPECT_LT(delay_count, kFileCount / 2);
}

TEST_F(NfsAbandonedRequest, IsNotOvertakenByALaterRequestOfItsConnection) {
  // The node then answers from its cache, which is faster than the removal.
  for (int count = 0; count < 20; ++count) {
    simulator_.run_for(1s);
    nfs_.run_compound(PutRootHandleOperation(), LookupOperation{"frame"});
  }
  // A round trip follows the idle time, so that the removal is not too old to run.
  nfs_.run_compound();
  send_abandoned(PutRootHandleOperation(), RemoveOperation{"frame"});
  nfs_.send_record(nfs_.make_call(PutRootHandleOperation(), LookupOperation{"frame"}).record);
  std::vector<NfsStatus> statuses;
  while (statuses.size() < 2) {
    const Bytes record = nfs_.receive_record().value();
    XdrDecoder decoder(record.get_view());
    decoder.read_value<AcceptedReplyHeader>();
    statuses.push_back(decoder.read_value<NfsStatus>());
  }
  EXPECT_THAT(statuses, testing::ElementsAre(NfsStatus::kOk, NfsStatus::kNotFound));
}

// The check is expected to fail, because the pause is shorter than the request's timeout.
TEST_F(NfsAbandonedRequest, KnownIssueDoesNotRunAfterAShortPause) {
  set_first_node_paused(true);
  send_abandoned(PutRootHandleOperation(), RemoveOperation{"frame"});
  simulator_.run_for(100ms);
  set_first_node_paused(false);
  simulator_.run_for(1s);
  ASSERT_TRUE(nfs_.receive_record());
  const NfsStatus status =
      nfs_.run_compound(PutRootHandleOperation(), LookupOperation{"frame"}).status;
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(status, NfsStatus::kNotFound), "status");
}

// The node is paused before it reads the request, and then while it announces that.
TEST_F(NfsAbandonedRequest, DoesNotRunLateAfterSlowRemovals) {
  for (const Duration delay : {Duration(), Duration(500us)}) {
    run_slow_removals();
    nfs_.send_record(nfs_.make_call(PutRootHandleOperation(), RemoveOperation{"frame"}).record);
    simulator_.run_for(delay);
    set_first_node_paused(true);
    simulator_.run_for(850ms);
    set_first_node_paused(false);
    ASSERT_TRUE(nfs_.receive_record());
    ASSERT_NO_FATAL_FAILURE(expect_intact_frame());
  }
}

// The check is expected to fail: no removal would finish if the timeout were below the latency.
TEST_F(NfsAbandonedRequest, KnownIssueDoesNotRunLateInASlowCluster) {
  run_slow_removals();
  simulator_.get_network().set_conditions(kSlowNetwork);
  const Duration send_time = simulator_.get_time();
  const NfsStatus status =
      nfs_.run_compound(PutRootHandleOperation(), RemoveOperation{"frame"}).status;
  simulator_.get_network().set_conditions({});
  ASSERT_GT(simulator_.get_time() - send_time, 800ms);
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(status, NfsStatus::kOk), "status");
}

// TCP delivers the requests behind the first when that is acknowledged, so after its reply.
TEST_F(NfsAbandonedRequest, DoesNotRunBehindAnotherKilledCallAfterANetworkOutage) {
  start_linux_session();
  simulator_.run_for(10s);
  nfs_.run_compound(PutRootHandleOperation(), LookupOperation{"frame"});
  const auto remove_frame = [&] {
    return nfs_.run_compound(PutRootHandleOperation(), RemoveOperation{"frame"}).status;
  };
  EXPECT_EQ(remove_frame(), NfsStatus::kUncachedReply);
  EXPECT_EQ(native_.find_inode(kRootInode, "frame"), frame_.state.inode);
  EXPECT_EQ(remove_frame(), NfsStatus::kOk);
}

// The check is expected to fail, because the round trip is longer than the server assumes.
TEST_F(NfsAbandonedRequest, KnownIssueDoesNotRunBehindAnotherKilledCallOfADistantMachine) {
  start_linux_session();
  simulator_.run_for(10s);
  nfs_.run_compound(PutRootHandleOperation(), LookupOperation{"frame"});
  simulator_.run_for(50ms);
  const NfsStatus status =
      nfs_.run_compound(PutRootHandleOperation(), RemoveOperation{"frame"}).status;
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(status, NfsStatus::kOk), "status");
}

TEST_F(NfsAbandonedRequest, EqualRequestWithTheSequenceOfAKilledOneRuns) {
  start_linux_session();
  const auto killed = nfs_.make_call(PutRootHandleOperation(), RemoveOperation{"absent"});
  ASSERT_EQ(nfs_.send_call(killed).status, NfsStatus::kNotFound);
  native_.create_file(kRootInode, "absent");
  EXPECT_EQ(nfs_.send_call(killed).status, NfsStatus::kNotFound);
  --nfs_.sequence;
  for (const NfsStatus expected : {NfsStatus::kFalseRetry, NfsStatus::kOk})
    EXPECT_EQ(nfs_.run_compound(PutRootHandleOperation(), RemoveOperation{"absent"}).status,
              expected);
}

// The check is expected to fail: Linux also changes the transaction id of a resend, if the call's
// connection was removed.
TEST_F(NfsAbandonedRequest, KnownIssueEqualRequestOnANewConnectionRuns) {
  start_linux_session();
  ASSERT_EQ(nfs_.run_compound(PutRootHandleOperation(), RemoveOperation{"absent"}).status,
            NfsStatus::kNotFound);
  native_.create_file(kRootInode, "absent");
  --nfs_.sequence;
  nfs_.connect_to(NodeId(0));
  const NfsStatus status =
      nfs_.run_compound(PutRootHandleOperation(), RemoveOperation{"absent"}).status;
  ASSERT_NE(status, NfsStatus::kFalseRetry);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(status, NfsStatus::kOk), "status");
}

// Like Linux with nconnect, sends each request on the next connection.
class NfsMultipleConnections : public NfsAbandonedRequest {
 protected:
  static constexpr size_t kConnectionCount = 4;

  void SetUp() override {
    NfsAbandonedRequest::SetUp();
    for (size_t index = 0; index < kConnectionCount; ++index)
      connections_.emplace_back(cluster_, fmt::format("127.0.1.{}", index));
  }
  NfsClient& get_next_connection() { return connections_[call_count_++ % kConnectionCount]; }
  void use_all_connections(uint32_t slot, uint32_t& sequence) {
    for (NfsClient& connection : connections_) {
      const auto call = nfs_.make_raw_call(SequenceOperation{nfs_.session, ++sequence, slot, slot});
      ASSERT_EQ(connection.send_call(call).status, NfsStatus::kOk);
    }
  }
  // Removes one file per connection, and returns the number of NFS4ERR_DELAY replies.
  size_t count_removal_delays() {
    size_t delay_count = 0;
    for (size_t index = 0; index < kConnectionCount; ++index) {
      native_.create_file(kRootInode, "removed");
      NfsStatus status = NfsStatus::kDelay;
      while (status == NfsStatus::kDelay && delay_count <= kConnectionCount) {
        const auto call = nfs_.make_call(PutRootHandleOperation(), RemoveOperation{"removed"});
        status = get_next_connection().send_call(call).status;
        if (status == NfsStatus::kDelay) ++delay_count;
      }
      EXPECT_EQ(status, NfsStatus::kOk);
    }
    return delay_count;
  }

  std::deque<NfsClient> connections_;
  size_t call_count_ = 0;
};

TEST_F(NfsMultipleConnections, RemovalsOnTheSlotThatAttachedTheConnectionsAreNotDelayed) {
  use_all_connections(0, nfs_.sequence);
  EXPECT_EQ(count_removal_delays(), 0);
}

TEST_F(NfsMultipleConnections, RemovalsOnAnotherSlotAreDelayedOnce) {
  use_all_connections(1, second_slot_sequence_);
  EXPECT_EQ(count_removal_delays(), 1);
}

TEST_F(NfsMultipleConnections, IdleConnectionsStayAttached) {
  use_all_connections(0, nfs_.sequence);
  simulator_.run_for(75s);
  use_all_connections(1, second_slot_sequence_);
  EXPECT_EQ(count_removal_delays(), 0);
}

TEST_F(NfsMultipleConnections, EqualRequestWithTheSequenceOfAKilledOneIsRepeated) {
  start_linux_session();
  use_all_connections(0, nfs_.sequence);
  const SequenceOperation sequence{nfs_.session, ++nfs_.sequence};
  for (const NfsStatus expected : {NfsStatus::kNotFound, NfsStatus::kFalseRetry}) {
    const auto call =
        nfs_.make_raw_call(sequence, PutRootHandleOperation(), RemoveOperation{"absent"});
    EXPECT_EQ(get_next_connection().send_call(call).status, expected);
  }
}

// A proxy can deliver a request arbitrarily late, so no timeout of the server applies.
TEST_F(NfsMultipleConnections, RemovalThatWasSentBeforeTheAttachmentIsRefused) {
  // Only another lane accepts the gap in the slot's sequence.
  connections_.front().connect_to(NodeId(1));
  const auto call = nfs_.make_call(PutRootHandleOperation(), RemoveOperation{"frame"});
  ASSERT_EQ(get_next_connection().send_call(nfs_.make_call()).status, NfsStatus::kOk);
  nfs_.send_record(call.record);
  expect_intact_frame();
}

}  // namespace
}  // namespace reelfs::nfs
