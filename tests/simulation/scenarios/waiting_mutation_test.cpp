// Mutations that wait for a long time, and mutations that are cancelled.
#include <gtest/gtest-spi.h>

#include "simulation/scenarios/file_system_test.h"

namespace reelfs::simulation {
namespace {

class WaitingMutationTest : public FileSystemTest {
 protected:
  void SetUp() override { ASSERT_TRUE(is_ok(cluster_.wait_until_healthy())); }

  void remove_file(InodeId directory, const std::string& name) {
    ASSERT_TRUE(is_ok(client_.run_task(session_.remove_entry({}, {directory, name}))));
  }
  bool is_reclaimed(InodeId inode) {
    return has_error(client_.run_task(session_.get_attributes(inode)), ErrorCode::kStaleInode);
  }
  // The task's first request is sent, and its reply is not awaited.
  template <typename T>
  static Task<> start_and_cancel(Task<T> task) {
    TaskScope scope;
    scope.spawn_task(std::move(task));
    co_await sleep_for(1us);
  }
  // Returns the identity of the mutation, whose request reaches no node.
  template <typename Request>
  RequestId cancel_first_mutation(TestClient& client, const Request& request) {
    simulator_.get_network().isolate_host(client.get_process().get_host());
    client.run_task(start_and_cancel(client.get_session().call(request)));
    client.get_process().reset_connections();
    simulator_.run_for(1s);
    simulator_.get_network().heal_partitions();
    return {client.get_session().get_id(), SlotIndex(0), SequenceNumber(1)};
  }
};

// Passes a client's requests on to the cluster, and withholds the replies to creates.
class CreateDelayingProxy {
 public:
  static constexpr char kAddress[] = "proxy:1";

  CreateDelayingProxy(Process& process, const std::string& node_address)
      : client_(process.get_network(), {.addresses = {node_address}}),
        endpoint_(process.get_network(), {.lane = LaneIndex(0), .own_address = kAddress}) {
    register_requests<GetClusterFeaturesRequest, CreateSessionRequest, KeepAliveRequest,
                      CreateRequest>();
    endpoint_.register_handler<ListNodesRequest>(
        PeerRole::kClient, [](const ListNodesRequest&, rpc::CallContext) { return list_nodes(); });
    EXPECT_TRUE(process.get_network().listen_on(kAddress));
  }

  bool delays_creates = true;

 private:
  static Task<Result<NodeDirectory>> list_nodes() { co_return NodeDirectory(); }
  template <typename... Requests>
  void register_requests() {
    (endpoint_.register_handler<Requests>(PeerRole::kClient,
                                          [this](Requests request, rpc::CallContext) {
                                            return forward_request(std::move(request));
                                          }),
     ...);
  }
  template <typename Request>
  Task<Result<typename Request::Response>> forward_request(Request request) {
    auto reply = co_await client_.call(route_, std::move(request));
    while (std::is_same_v<Request, CreateRequest> && delays_creates) co_await sleep_for(100ms);
    co_return reply;
  }

  client::Client client_;
  client::Route route_;
  rpc::Endpoint endpoint_;
};

TEST_F(WaitingMutationTest, WaitingCreateDelaysReclamationOnlyInItsDirectory) {
  const InodeId directory = client_.create_directory(kRootInode, "shot");
  SimulatedProcess& process =
      simulator_.create_host("proxy").start_process(PeerRole::kAdministrator);
  auto& proxy = process.create_object<CreateDelayingProxy>(process, cluster_.get_address(NodeId()));
  const SimulatedClient creator = cluster_.start_client();
  auto& proxied_client = creator.process.create_object<client::Client>(
      creator.process.get_network(),
      client::ClientOptions{.addresses = {CreateDelayingProxy::kAddress},
                            .discovers_nodes = false});
  auto& loop = creator.process.get_main_loop();
  client::Session& session = creator.process.adopt_object(
      simulator_.run_task(loop, client::Session::create_session(proxied_client)).value());
  const auto file = start_on_loop(loop, session.create_file({}, {directory, "frame"}));
  simulator_.run_for(1s);

  const InodeId created = client_.find_inode(directory, "frame");
  const InodeId unrelated = client_.create_file(kRootInode, "unrelated");
  remove_file(directory, "frame");
  remove_file(kRootInode, "unrelated");
  simulator_.run_for(25s);
  EXPECT_TRUE(is_reclaimed(unrelated));
  EXPECT_FALSE(is_reclaimed(created));

  ASSERT_FALSE(file.is_ready());
  proxy.delays_creates = false;
  simulator_.run_for(15s);
  ASSERT_TRUE(file.is_ready());
  EXPECT_FALSE(is_reclaimed(created));
  EXPECT_EQ(file.take_ready_value().value()->get_inode(), created);
  simulator_.run_for(15s);
  EXPECT_TRUE(is_reclaimed(created));
}

TEST_F(WaitingMutationTest, LateCopyOfCancelledUnlinkDoesNotRemoveTheNextFile) {
  TestClient job(cluster_);
  RemoveRequest request{.entry = {kRootInode, "frame"}};
  request.id = cancel_first_mutation(job, request);
  // This occupies the slot, and is recorded on another shard.
  const auto other = job.start_task(job.get_session().call(
      SetAttributesRequest{.inode = make_shard_scoped_id<InodeId>(ShardId(1), 999), .mode = 0600}));
  const InodeId frame = job.create_file(kRootInode, "frame");
  EXPECT_TRUE(has_error(wait_for_value(other), ErrorCode::kStaleInode));
  EXPECT_TRUE(has_error(job.send_copy(request), ErrorCode::kSupersededRequest));
  EXPECT_EQ(client_.find_inode(kRootInode, "frame"), frame);
}

// The copy stands for one that a node has received before the cancellation.
TEST_F(WaitingMutationTest, KnownIssueCancelledUnlinkDoesNotRunBeforeItsFence) {
  TestClient job(cluster_);
  RemoveRequest request{.entry = {kRootInode, "frame"}};
  request.id = cancel_first_mutation(job, request);
  simulator_.get_network().isolate_host(job.get_process().get_host());
  client_.create_file(kRootInode, "frame");
  static_cast<void>(client_.send_copy(request));
  const InodeId frame = client_.find_inode(kRootInode, "frame");
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(frame, InodeId()), "frame");
  simulator_.get_network().heal_partitions();
}

TEST_F(WaitingMutationTest, CancelledTruncationIsFencedWithoutAFurtherCall) {
  TestClient job(cluster_);
  SetAttributesRequest request{.inode = client_.create_file(kRootInode, "frame"), .size = 0};
  request.id = cancel_first_mutation(job, request);
  simulator_.run_for(10s);
  EXPECT_TRUE(has_error(job.send_copy(request), ErrorCode::kSupersededRequest));
}

}  // namespace
}  // namespace reelfs::simulation
