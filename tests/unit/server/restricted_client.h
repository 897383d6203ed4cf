// A cluster with an export, and clients whose credentials have the role client.
#pragma once

#include <gmock/gmock.h>

#include <set>

#include "admin/maintenance.h"
#include "client/session/directory_reader.h"
#include "metadata/session/messages.h"
#include "support/add_export.h"
#include "support/cluster_test.h"

namespace reelfs::server {

struct RestrictedClient {
  template <typename T>
  T run_task(Task<T> task) {
    return simulator.run_task(host.process.get_main_loop(), std::move(task));
  }
  // Sends the request with the capabilities that it has, and not those of the client library.
  template <typename Request>
  Result<typename Request::Response> send_raw(Request request) {
    return run_task(channel.call(std::move(request), 10s));
  }
  Capability get_capability(InodeId inode) const {
    return host.client.get_capabilities().find_inode(inode);
  }

  Simulator& simulator;
  simulation::SimulatedClient host;
  rpc::Channel& channel;
  client::Session* session = nullptr;
};

template <typename T>
std::optional<ErrorCode> get_error_code(const Result<T>& result) {
  return result ? std::nullopt : std::optional(result.error().code);
}

// The files /show/shot/frame and /private/secret, of which /show is exported.
class AccessControlTest : public ClusterTest {
 protected:
  static constexpr size_t kSmallLimit = 4;

  void SetUp() override {
    simulation::ClusterOptions options = make_options(3);
    options.specification.metadata_lane_count = 1;
    options.node.metadata.lease_holder_limit = kSmallLimit;
    options.node.metadata.lease_limit = 2 * kSmallLimit;
    options.node.metadata.sessions.session_limit_per_name = kSmallLimit;
    options.node.metadata.sessions.held_inode_limit_per_name = kSmallLimit;
    start_cluster(options);
    frame_ = run_client(publish_file("/show/shot/frame", kChunkedFileSize)).value();
    secret_ = run_client(publish_file("/private/secret", 10)).value();
    show_ = run_client(client::resolve_path(*session_, {}, "/show")).value().inode;
    private_ = run_client(client::resolve_path(*session_, {}, "/private")).value().inode;
    export_show(/*is_read_only=*/false, /*squashes_root=*/false);
  }

  void export_show(bool is_read_only, bool squashes_root) {
    add_test_export(*cluster_, {"/show", show_, {}, is_read_only, squashes_root});
  }
  RestrictedClient connect_client(PeerIdentity identity, std::string host_name = "",
                                  NodeId node = NodeId()) {
    if (host_name.empty()) host_name = fmt::format("192.0.2.{}", ++host_count_);
    const simulation::SimulatedClient host =
        cluster_->start_client({}, std::move(identity), host_name);
    auto& endpoint = host.process.create_object<rpc::Endpoint>(host.process.get_network(),
                                                               rpc::Endpoint::Options());
    return {simulator_, host,
            endpoint.get_channel(cluster_->get_address(node), {}, rpc::TrafficClass::kMetadata)};
  }
  RestrictedClient start_worker(std::string name = "worker", std::string export_path = "/show",
                                uint64_t serial_number = 1) {
    RestrictedClient worker =
        connect_client({PeerRole::kClient, std::move(name), std::move(export_path), serial_number});
    worker.session = &worker.host.process.adopt_object(
        worker.run_task(client::Session::create_session(worker.host.client)).value());
    return worker;
  }
  void revoke_credential(Revocation revocation) {
    ASSERT_TRUE(is_ok(simulator_.run_task(
        admin::revoke_credential(cluster_->get_admin_connection(), std::move(revocation)))));
    simulator_.run_for(200ms);
  }

  // Sends an empty request for each method to each lane. Returns those that pass the role check.
  std::set<uint16_t> list_allowed_methods(PeerRole role) {
    constexpr uint16_t kMethodEnd = 2000;
    SimulatedProcess& process = connect_client({role}).host.process;
    std::set<uint16_t> methods;
    const auto record_response = [&](const Bytes& frame) {
      const rpc::FrameHeader header = rpc::read_frame_header(frame.get_view()).value();
      const auto status = decode_value<Status>(frame.get_slice(rpc::kFrameHeaderSize));
      if (status && has_error(*status, ErrorCode::kCorruptData))
        methods.insert(header.method.value);
    };
    for (const uint16_t lane : {0, 1}) {
      std::unique_ptr<Connection> connection;
      process.get_main_loop().call_function([&] {
        connection =
            process.get_network().connect_to(cluster_->get_address(NodeId()), LaneIndex(lane));
        connection->start_receiving({record_response, [](const Error&) {}});
        for (uint16_t method = 1; method < kMethodEnd; ++method) {
          std::string frame = rpc::allocate_frame();
          rpc::write_frame_header({rpc::FrameKind::kRequest, MethodId(method), rpc::CallId(method)},
                                  frame);
          connection->send_frame(std::move(frame));
        }
      });
      simulator_.run_for(1s);
      process.get_main_loop().call_function([&] { connection.reset(); });
    }
    return methods;
  }

  InodeId show_;
  InodeId frame_;
  InodeId private_;
  InodeId secret_;
  int host_count_ = 0;
};

}  // namespace reelfs::server
