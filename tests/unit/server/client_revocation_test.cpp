// What clients do about a revoked node.
#include <gtest/gtest-spi.h>

#include "restricted_client.h"

namespace reelfs::server {
namespace {

using ClientRevocationTest = AccessControlTest;

TEST_F(ClientRevocationTest, ClientsSendNothingToARevokedNode) {
  const client::ClientOptions options{.preferred_address = cluster_->get_address(NodeId(0))};
  std::vector<std::pair<SimulatedProcess*, client::Session*>> clients;
  const auto start_session = [&] {
    const simulation::SimulatedClient host = cluster_->start_client(options);
    auto session = simulator_.run_task(host.process.get_main_loop(),
                                       client::Session::create_session(host.client));
    clients.emplace_back(&host.process, &host.process.adopt_object(std::move(session).value()));
  };
  start_session();
  revoke_credential({cluster_->get_host(NodeId(0)).get_name()});
  simulator_.run_for(2min);
  start_session();
  simulator_.run_for(5s);

  // Another program uses the node's address and certificate.
  cluster_->get_host(NodeId(0)).kill_process();
  SimulatedProcess& impostor = cluster_->get_host(NodeId(0)).start_process();
  size_t request_count = 0;
  impostor.get_main_loop().call_function([&] {
    impostor.get_network().accept_connections({}, [&](std::unique_ptr<Connection> connection) {
      impostor.adopt_object(std::move(connection))
          .start_receiving({[&](const Bytes&) { ++request_count; }, [](const Error&) {}});
    });
    ASSERT_TRUE(is_ok(impostor.get_network().listen_on(options.preferred_address)));
  });
  simulator_.run_for(15s);
  for (const auto& [process, session] : clients)
    EXPECT_TRUE(
        is_ok(simulator_.run_task(process->get_main_loop(), session->call(ListNodesRequest()))));
  EXPECT_EQ(request_count, 0);
  cluster_->get_host(NodeId(0)).kill_process();
}

TEST_F(ClientRevocationTest, ClientRefusesARevokedNodeBeforeItsFirstSession) {
  revoke_credential({cluster_->get_host(NodeId(0)).get_name()});
  const simulation::SimulatedClient host =
      cluster_->start_client({.preferred_address = cluster_->get_address(NodeId(0))});
  simulator_.run_for(5s);
  ASSERT_TRUE(
      is_ok(simulator_.run_task(host.process.get_main_loop(), host.client.discover_nodes())));
  const auto reply = simulator_.run_task(
      host.process.get_main_loop(),
      host.client.call_node(cluster_->get_address(NodeId(0)), ListNodesRequest(), 1s));
  EXPECT_FALSE(reply.has_value());
}

TEST_F(ClientRevocationTest, KnownIssueFirstRequestOfAClientRefusesARevokedNode) {
  revoke_credential({cluster_->get_host(NodeId(0)).get_name()});
  simulator_.run_for(5s);
  const bool is_answered = start_worker().send_raw(ListNodesRequest()).has_value();
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_answered), "is_answered");
}

}  // namespace
}  // namespace reelfs::server
