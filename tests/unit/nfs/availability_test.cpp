// When a node sends its NFS clients elsewhere, and how much work it accepts from them.
#include <gtest/gtest-spi.h>

#include "admin/maintenance.h"
#include "unit/nfs/nfs_test.h"

namespace reelfs::nfs {
namespace {

using NfsAvailability = NfsTest;

TEST_F(NfsAvailability, NodeWithoutReplicasServesOnlyWhileItsOwnCallsSucceed) {
  const NodeId node = cluster_.add_node().value();
  ASSERT_TRUE(is_ok(simulator_.run_task(
      admin::set_node_state(cluster_.get_admin_connection(), node, NodeState::kDraining))));
  simulator_.run_for(1min);
  ASSERT_TRUE(cluster_.get_node(node).can_serve_nfs());

  simulator_.get_network().isolate_host(cluster_.get_host(node));
  EXPECT_TRUE(simulator_.run_until([&] { return !cluster_.get_node(node).can_serve_nfs(); }, 5s));
  simulator_.get_network().heal_partitions();
  EXPECT_TRUE(simulator_.run_until([&] { return cluster_.get_node(node).can_serve_nfs(); }, 10s));
}

// The check is expected to fail, because another node relays only the requests for metadata.
TEST_F(NfsAvailability, KnownIssueNodeThatReachesOneHolderWritesOrStopsServing) {
  const NodeId node = cluster_.add_node().value();
  ASSERT_TRUE(is_ok(simulator_.run_task(
      admin::set_node_state(cluster_.get_admin_connection(), node, NodeState::kDraining))));
  simulator_.run_for(1min);
  simulator_.get_network().partition_hosts(
      {&cluster_.get_host(node)}, {&cluster_.get_host(NodeId(1)), &cluster_.get_host(NodeId(2))});
  simulator_.run_for(10s);
  const OpenedFile file = nfs_.open_file("frame");
  const std::string data(kMaximumTransferSize, 'p');
  nfs_.connect_to(node);
  nfs_.send_record(
      nfs_.make_call(PutHandleOperation{file.handle}, GetAttributesOperation{{Attribute::kSize}})
          .record);
  ASSERT_TRUE(nfs_.receive_record());
  nfs_.send_record(nfs_.make_call(PutHandleOperation{file.handle},
                                  WriteOperation{.state = file.state, .data = data})
                       .record);
  const bool is_answered = nfs_.receive_record().has_value();
  simulator_.run_for(10s);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_answered || !cluster_.get_node(node).can_serve_nfs()),
                          "is_answered");
  simulator_.get_network().heal_partitions();
}

TEST_F(NfsAvailability, UnsentRepliesOfAllConnectionsShareOneMemoryLimit) {
  constexpr uint32_t kClientCount = 16;
  constexpr uint32_t kReadsPerClient = 8;
  constexpr uint64_t kLimitMebibytes = 64;
  const OpenedFile file = nfs_.open_file("texture");
  nfs_.write_file(file, kMaximumTransferSize, "end");
  std::deque<NfsClient> readers;
  while (readers.size() < kClientCount)
    readers.emplace_back(cluster_, fmt::format("127.0.1.{}", readers.size())).start_session();
  for (NfsClient& reader : readers) {
    reader.set_receiving_paused(true);
    for (uint32_t slot = 0; slot < kReadsPerClient; ++slot) {
      const SequenceOperation sequence{reader.session, slot == 0 ? ++reader.sequence : 1, slot};
      reader.send_record(reader
                             .make_raw_call(sequence, PutHandleOperation{file.handle},
                                            ReadOperation{.length = kMaximumTransferSize})
                             .record);
    }
  }
  simulator_.run_for(2s);
  // Only the replies that the node already has in memory arrive while it is paused.
  SimulatedProcess& node = *cluster_.get_host(NodeId(0)).get_process();
  node.set_paused(true);
  size_t reply_count = 0;
  for (NfsClient& reader : readers) {
    reader.set_receiving_paused(false);
    simulator_.run_for(1ms);
    reply_count += reader.get_received_count();
  }
  node.set_paused(false);
  EXPECT_GE(reply_count, kClientCount);
  EXPECT_LE(reply_count, kLimitMebibytes + kClientCount);

  for (NfsClient& reader : readers) {
    for (uint32_t count = 0; count < kReadsPerClient; ++count)
      EXPECT_GT(reader.receive_record().value_or(Bytes()).size(), kMaximumTransferSize);
  }
}

TEST_F(NfsAvailability, ReadsAreShortWhileVeryManyConnectionsHaveUnsentReplies) {
  constexpr uint32_t kClientCount = 300;
  constexpr uint64_t kMemoryLimit = uint64_t{260} << 20;
  const OpenedFile file = nfs_.open_file("texture");
  nfs_.write_file(file, kMaximumTransferSize, "end");
  const PutHandleOperation handle{file.handle};
  const ReadOperation read{.length = kMaximumTransferSize};
  std::deque<NfsClient> readers;
  for (uint32_t index = 0; index < kClientCount; ++index)
    readers.emplace_back(cluster_, fmt::format("127.0.{}.{}", 1 + index / 200, index % 200))
        .start_session();
  for (NfsClient& reader : readers) {
    reader.set_receiving_paused(true);
    reader.send_record(reader.make_call(handle, read).record);
  }
  simulator_.run_for(2s);
  const auto reply = nfs_.run_compound(handle, read);
  EXPECT_EQ(reply.get_result().data.size(), 64 << 10);
  EXPECT_FALSE(reply.get_result().is_end_of_file);

  uint64_t byte_count = 0;
  for (NfsClient& reader : readers) {
    reader.set_receiving_paused(false);
    byte_count += reader.receive_record().value().size();
  }
  EXPECT_LE(byte_count, kMemoryLimit);
  EXPECT_EQ(nfs_.run_compound(handle, read).get_result().data.size(), kMaximumTransferSize);
}

}  // namespace
}  // namespace reelfs::nfs
