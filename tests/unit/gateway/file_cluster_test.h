// A simulated cluster with raw access to its protocol, its shards and its chunk store.
#pragma once

#include "chunk/chunk_client.h"
#include "client/session/session.h"
#include "metadata/keys.h"
#include "server/requests.h"
#include "simulation/simulated_cluster.h"
#include "support/simulated_test.h"

namespace reelfs::gateway {

// Files are created in the root directory, so they are on kRootShard.
class FileClusterTest : public SimulatedTest {
 protected:
  static constexpr size_t kLockLimit = 8;

  explicit FileClusterTest(size_t lock_limit = kLockLimit)
      : cluster_(simulator_, make_cluster_options(lock_limit)) {}

  // Small limits, so that short tests reach compactions and deferred erasures.
  static simulation::ClusterOptions make_cluster_options(size_t lock_limit = kLockLimit) {
    simulation::ClusterOptions options;
    options.node.metadata.files = {.compaction_extent_count = 8,
                                   .maximum_extent_count = 12,
                                   .erasure_block_count = 2,
                                   .lock_limit_per_inode = lock_limit};
    return options;
  }

  void SetUp() override {
    ASSERT_TRUE(is_ok(cluster_.wait_until_healthy()));
    auto session = simulator_.run_task(client::Session::create_session(client_));
    ASSERT_TRUE(is_ok(session));
    session_ = std::move(*session);
  }

  ShardRouter& get_router() { return cluster_.get_admin_connection().get_router(); }

  // Sends `request` as it is, through any gateway.
  template <typename Request>
  Task<Result<typename Request::Response>> send_request(Request request) {
    return client_.call(route_, std::move(request));
  }

  // Creates a session that sends no keep-alives by itself.
  Task<SessionId> create_silent_session() {
    co_return (co_await send_request(CreateSessionRequest{"silent"})).value().session;
  }

  RequestId make_request_id(SessionId session) {
    return {session, SlotIndex(), last_sequence_ = last_sequence_.get_next()};
  }

  Task<InodeId> create_file(std::string name = "file") {
    CreateRequest request{.entry = {kRootInode, std::move(name)}, .mode = 0644};
    co_return (co_await session_->create_entry(std::move(request))).value().inode;
  }

  Task<Result<WriteResponse>> write_data(InodeId inode, std::optional<uint64_t> offset,
                                         std::string data) {
    return session_->call(
        WriteRequest{.inode = inode, .offset = offset, .data = Bytes(std::move(data))});
  }

  Task<std::string> read_data(InodeId inode, uint64_t offset, uint32_t length) {
    const auto response =
        co_await session_->call(ReadRequest{.inode = inode, .offset = offset, .length = length});
    EXPECT_TRUE(is_ok(response));
    co_return std::string(response.value_or(ReadResponse()).data.get_view());
  }

  Task<std::vector<storage::Row>> scan_rows(metadata::Key prefix) {
    const server::ScanRowsRequest request{std::string(std::string_view(prefix)),
                                          std::string(std::string_view(prefix.get_prefix_end()))};
    co_return (co_await get_router().call_leader(kRootShard, request, 1min)).value().rows;
  }

  Task<size_t> count_rows(metadata::Table table) {
    co_return (co_await scan_rows(metadata::Key(table))).size();
  }

  Task<> restart_leader(ShardId shard) {
    const auto status =
        co_await get_router().call_leader(shard, server::GetLeaderStatusRequest(), 1min);
    const NodeId leader = status.value().leader.value();
    cluster_.get_host(leader).kill_process();
    co_await sleep_for(2s);
    cluster_.start_node(leader);
  }

  uint64_t get_coverage_count(std::string_view name) {
    return simulator_.get_hooks().get_coverage_count(name);
  }

  simulation::SimulatedCluster cluster_;
  client::Client client_{simulator_.get_test_process().get_network(),
                         {.addresses = {cluster_.get_address(NodeId(0))}}};
  client::Route route_;
  std::unique_ptr<client::Session> session_;
  SequenceNumber last_sequence_;
};

template <typename T>
testing::AssertionResult is_error(const Result<T>& result, ErrorCode expected) {
  if (has_error(result, expected)) return testing::AssertionSuccess();
  return testing::AssertionFailure() << (result ? "success" : describe_error(result.error()));
}

}  // namespace reelfs::gateway
