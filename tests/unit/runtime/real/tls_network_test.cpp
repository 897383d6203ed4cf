#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <gmock/gmock.h>
#include <openssl/pem.h>
#include <poll.h>
#include <sys/resource.h>
#include <sys/socket.h>

#include <deque>
#include <fstream>

#include "runtime/real/network/frame_assembler.h"
#include "runtime/real/network/tcp_socket.h"
#include "runtime/real/real_process.h"
#include "runtime/real/run_on_loop.h"
#include "runtime/real/tls/openssl_support.h"
#include "runtime/real/tls/tls_context.h"
#include "runtime/real/wait_until.h"
#include "unit/runtime/real/fake_name_service.h"

namespace reelfs {
namespace {

constexpr LaneIndex kListeningLane{3};
// Every test with more than a few frames thereby includes key updates.
constexpr uint64_t kKeyUpdateRecordCount = 10;

// One end of a connection and what it has received. Used only on the loop of its process.
struct RecordedConnection {
  explicit RecordedConnection(std::unique_ptr<Connection> new_connection)
      : connection(std::move(new_connection)) {
    connection->start_receiving({[this](const Bytes& frame) { record_frame(frame); },
                                 [this](Error cause) { close_cause = std::move(cause); }});
  }

  void record_frame(const Bytes& frame) {
    frames.emplace_back(frame.get_view());
    if (frames.back() == "close") connection.reset();
    if (frames.back() == "pause") connection->set_receiving_paused(true);
    if (frames.back() == "start timer") {
      get_loop().start_timer({}, [this] { frame_count_at_timer = frames.size(); });
    }
  }

  std::unique_ptr<Connection> connection;
  std::vector<std::string> frames;
  std::optional<Error> close_cause;
  size_t frame_count_at_timer = 0;
};

class NetworkHost {
 public:
  explicit NetworkHost(const TlsCredentials& credentials, Duration handshake_timeout = 60s)
      : process_(
            *RealProcess::create({.credentials = credentials,
                                  .network = {.handshake_timeout = handshake_timeout,
                                              .key_update_record_count = kKeyUpdateRecordCount}})) {
  }
  ~NetworkHost() { process_->stop_threads(); }

  std::string start_listening() {
    run_function([&] {
      process_->get_network().accept_connections(kListeningLane,
                                                 [this](std::unique_ptr<Connection> accepted) {
                                                   ends_.emplace_back(std::move(accepted));
                                                 });
    });
    std::string address = fmt::format("127.0.0.1:{}", *find_free_ports(1));
    EXPECT_TRUE(process_->get_network().listen_on(address));
    return address;
  }
  RecordedConnection& connect_to(const std::string& address, LaneIndex lane = kListeningLane) {
    return *run_on_loop(loop_, [&] {
      return &ends_.emplace_back(process_->get_network().connect_to(address, lane));
    });
  }
  RecordedConnection& wait_for_end(size_t index) {
    EXPECT_TRUE(wait_for_condition([&] { return ends_.size() > index; }));
    return *run_on_loop(loop_, [&] { return &ends_.at(index); });
  }
  Error wait_for_close(const RecordedConnection& end) {
    EXPECT_TRUE(wait_for_condition([&] { return end.close_cause.has_value(); }));
    return end.close_cause.value_or(Error());
  }
  void run_function(const std::function<void()>& function) { run_on_loop(loop_, function); }
  bool wait_for_condition(const std::function<bool()>& condition) {
    return wait_until([&] { return run_on_loop(loop_, condition); });
  }
  size_t get_end_count() {
    return run_on_loop(loop_, [&] { return ends_.size(); });
  }

 private:
  std::unique_ptr<RealProcess> process_;
  EventLoop& loop_ = process_->create_loop("test");
  std::deque<RecordedConnection> ends_;
};

class TlsNetworkTest : public testing::Test {
 protected:
  TlsCredentials issue_for_role(PeerRole role) {
    return *issue_credentials(authority_, {role, "name"});
  }

  CertificateAuthority authority_ = *create_certificate_authority();
  NetworkHost server_{issue_for_role(PeerRole::kNode)};
  NetworkHost client_{issue_for_role(PeerRole::kClient)};
  std::string address_ = server_.start_listening();
};

TEST_F(TlsNetworkTest, ClockBeforeTheStartOfTheValidityDoesNotPreventAConnection) {
  TlsCredentials credentials = issue_for_role(PeerRole::kNode);
  const auto certificate = parse_certificate(credentials.certificate, "the certificate").value();
  ASSERT_NE(X509_time_adj_ex(X509_getm_notBefore(certificate.get()), 400, 0, nullptr), nullptr);
  ASSERT_GT(
      X509_sign(certificate.get(), parse_private_key(authority_.private_key)->get(), EVP_sha256()),
      0);
  const OpenSslPointer<BIO> output(BIO_new(BIO_s_mem()));
  PEM_write_bio_X509(output.get(), certificate.get());
  char* text = nullptr;
  const auto size = BIO_get_mem_data(output.get(), &text);
  credentials.certificate.assign(text, size);

  NetworkHost server(credentials);
  client_.connect_to(server.start_listening());
  EXPECT_TRUE(wait_until([&] { return server.get_end_count() == 1; }));
}

TEST_F(TlsNetworkTest, ClientsLeaveDescriptorsToTheConnectionsOfNodes) {
  NetworkHost node(issue_for_role(PeerRole::kNode));
  rlimit original_limit{};
  ASSERT_EQ(getrlimit(RLIMIT_NOFILE, &original_limit), 0);
  const absl::Cleanup restore_limit = [&] { setrlimit(RLIMIT_NOFILE, &original_limit); };
  const rlimit limit{800, original_limit.rlim_max};
  ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &limit), 0);
  std::vector<FileDescriptor> descriptors;
  do {
    ASSERT_TRUE(descriptors.emplace_back(open("/dev/null", O_RDONLY | O_CLOEXEC)).is_open());
  } while (descriptors.back().get_value() < 520);

  const RecordedConnection& end = client_.connect_to(address_);
  EXPECT_TRUE(
      client_.wait_for_condition([&] { return end.close_cause || server_.get_end_count() > 0; }));
  EXPECT_EQ(server_.get_end_count(), 0);
  node.connect_to(address_);
  server_.wait_for_end(0);
}

class HostNameTest : public TlsNetworkTest {
 protected:
  std::string make_named_address(const std::string& host = "node") {
    return fmt::format("{}.test:{}", host, parse_address(address_)->port);
  }
  static bool wait_for_pending_lookups(size_t lookup_count) {
    return wait_until([&] { return FakeNameService::get_pending_lookup_count() == lookup_count; });
  }
  bool wait_for_connections(size_t connection_count) {
    return wait_until([&] { return server_.get_end_count() == connection_count; });
  }

  FakeNameService name_service_;
};

TEST_F(HostNameTest, LateAnswerServesTheNextAttempt) {
  FakeNameService::allow_lookups(0);
  RecordedConnection& first_attempt = client_.connect_to(make_named_address());
  ASSERT_TRUE(wait_for_pending_lookups(1));
  client_.run_function([&] { first_attempt.connection.reset(); });
  FakeNameService::allow_lookups(1);
  ASSERT_TRUE(wait_for_pending_lookups(0));
  client_.connect_to(make_named_address());
  EXPECT_TRUE(wait_for_connections(1));
}

TEST_F(HostNameTest, LastAnswerOutlastsAFailureOfTheNameService) {
  client_.connect_to(make_named_address());
  ASSERT_TRUE(wait_for_connections(1));
  FakeNameService::set_addresses({});
  client_.connect_to(make_named_address());
  EXPECT_TRUE(wait_for_connections(2));
}

TEST_F(HostNameTest, ChangedAddressIsUsed) {
  FakeNameService::set_addresses({"127.0.0.2"});
  client_.wait_for_close(client_.connect_to(make_named_address()));
  FakeNameService::set_addresses({"127.0.0.1"});
  EXPECT_TRUE(wait_until([&] {
    client_.connect_to(make_named_address());
    return server_.get_end_count() > 0;
  }));
}

TEST_F(HostNameTest, NamesOfAWholeClusterAreResolvedConcurrently) {
  constexpr size_t kNameCount = 48;
  FakeNameService::allow_lookups(0);
  for (size_t index = 0; index < kNameCount; ++index)
    client_.connect_to(make_named_address(fmt::format("node{}", index)));
  EXPECT_TRUE(wait_for_pending_lookups(kNameCount));
}

TEST_F(HostNameTest, EveryAddressIsTried) {
  FakeNameService::set_addresses({"127.0.0.2", "127.0.0.1", "127.0.0.3"});
  client_.connect_to(make_named_address());
  EXPECT_TRUE(wait_for_connections(1));
}

// The parameter selects a connection from the server to itself instead of a socket.
class TransportTest : public TlsNetworkTest, public testing::WithParamInterface<bool> {
 protected:
  NetworkHost& sender_ = GetParam() ? server_ : client_;
  RecordedConnection& sending_end_ = sender_.connect_to(address_);
  RecordedConnection& receiving_end_ = server_.wait_for_end(GetParam() ? 1 : 0);
};

INSTANTIATE_TEST_SUITE_P(SocketAndPipe, TransportTest, testing::Bool());

std::string make_patterned_frame(size_t size) {
  std::string frame(size, '\0');
  for (size_t index = 0; index < size; ++index)
    frame[index] = static_cast<char>((index + size) % 251);
  return frame;
}

TEST_P(TransportTest, FramesOfEverySizeArriveInOrderInBothDirections) {
  std::vector<std::string> expected;
  for (size_t size = 0; size < 300; ++size) expected.push_back(make_patterned_frame(size));
  for (size_t size = 16370; size < 16400; ++size) expected.push_back(make_patterned_frame(size));
  expected.push_back(make_patterned_frame(kMaximumFrameSize));
  expected.emplace_back("last");
  sender_.run_function([&] {
    for (const std::string& frame : expected) sending_end_.connection->send_frame(frame);
  });
  server_.run_function([&] {
    for (const std::string& frame : expected) {
      // The same bytes, with the middle third spliced in.
      const size_t third = frame.size() / 3;
      SplicedString spliced = std::string(frame).erase(third, third);
      spliced.spliced = Bytes(frame.substr(third, third));
      spliced.splice_offset = third;
      receiving_end_.connection->send_frame(std::move(spliced));
    }
  });

  EXPECT_TRUE(server_.wait_for_condition([&] { return receiving_end_.frames == expected; }));
  EXPECT_TRUE(sender_.wait_for_condition([&] { return sending_end_.frames == expected; }));
  EXPECT_TRUE(sender_.wait_for_condition(
      [&] { return sending_end_.connection->get_unsent_byte_count() == 0; }));
}

TEST_P(TransportTest, BurstOfFramesDoesNotDelayTimersUntilItsEnd) {
  constexpr size_t kFrameCount = 1000;
  sender_.run_function([&] {
    sending_end_.connection->send_frame("start timer");
    for (size_t index = 1; index < kFrameCount; ++index) sending_end_.connection->send_frame("x");
  });
  ASSERT_TRUE(server_.wait_for_condition([&] {
    return receiving_end_.frames.size() == kFrameCount && receiving_end_.frame_count_at_timer > 0;
  }));
  server_.run_function([&] { EXPECT_LT(receiving_end_.frame_count_at_timer, kFrameCount / 2); });
}

TEST_P(TransportTest, AcceptedConnectionKnowsThePeerRole) {
  EXPECT_EQ(receiving_end_.connection->get_peer_identity().role,
            GetParam() ? PeerRole::kNode : PeerRole::kClient);
}

TEST_P(TransportTest, DestructionInsideAHandlerStopsDeliveryAndClosesThePeer) {
  sender_.run_function([&] {
    sending_end_.connection->send_frame("close");
    sending_end_.connection->send_frame("undelivered");
  });
  EXPECT_EQ(sender_.wait_for_close(sending_end_).code, ErrorCode::kUnavailable);
  server_.run_function([&] { EXPECT_THAT(receiving_end_.frames, testing::ElementsAre("close")); });
}

TEST_P(TransportTest, PausedReceiverKeepsFramesInTheSendBuffer) {
  constexpr size_t kFrameCount = 64;
  server_.run_function([&] { receiving_end_.connection->set_receiving_paused(true); });
  sender_.run_function([&] {
    for (size_t index = 0; index < kFrameCount; ++index) {
      sending_end_.connection->send_frame(std::string(size_t{1} << 20, 'x'));
    }
  });
  ASSERT_TRUE(server_.wait_for_condition(
      [&] { return receiving_end_.connection->get_received_byte_count() > 1; }));
  sender_.run_function([&] { EXPECT_GT(sending_end_.connection->get_unsent_byte_count(), 0); });
  server_.run_function([&] {
    EXPECT_THAT(receiving_end_.frames, testing::IsEmpty());
    receiving_end_.connection->set_receiving_paused(false);
  });
  EXPECT_TRUE(
      server_.wait_for_condition([&] { return receiving_end_.frames.size() == kFrameCount; }));
}

TEST_F(TlsNetworkTest, SendProgressRequiresABacklogThatThePeerReceives) {
  Connection& sender = *client_.connect_to(address_).connection;
  const RecordedConnection& receiver = server_.wait_for_end(0);
  const auto poll_progress = [&] { return sender.poll_send_progress(); };
  for (size_t count = 1; count <= 2; ++count) {
    client_.run_function([&] { sender.send_frame("probe"); });
    ASSERT_TRUE(server_.wait_for_condition([&] { return receiver.frames.size() == count; }));
    client_.run_function([&] { EXPECT_FALSE(poll_progress()); });
  }

  // The receiver pauses after each MiB, so the backlog remains.
  client_.run_function([&] {
    for (size_t index = 0; index < 128; ++index) {
      sender.send_frame("pause");
      sender.send_frame(std::string(size_t{1} << 20, 'x'));
    }
  });
  EXPECT_TRUE(client_.wait_for_condition([&] {
    server_.run_function([&] { receiver.connection->set_receiving_paused(false); });
    return poll_progress();
  }));
  EXPECT_TRUE(client_.wait_for_condition([&] { return !poll_progress(); }));
  client_.run_function([&] { EXPECT_GT(sender.get_unsent_byte_count(), 0); });
}

TEST_P(TransportTest, OversizedFrameClosesTheConnection) {
  sender_.run_function(
      [&] { sending_end_.connection->send_frame(std::string(kMaximumFrameSize + 1, 'x')); });
  EXPECT_THAT(sender_.wait_for_close(sending_end_).message, testing::HasSubstr("the limit is"));
}

TEST_F(TlsNetworkTest, HandshakeSelectsTheHighestCommonTransportVersion) {
  const TlsContext context = *TlsContext::create(issue_for_role(PeerRole::kNode));
  size_t connection_count = 0;
  for (const TransportVersion version : {kOldestTransportVersion, kNewestTransportVersion}) {
    const auto session = context.create_client_session(kListeningLane);
    if (version == kOldestTransportVersion) {
      const std::string name = fmt::format("reelfs/1/lane/{}", kListeningLane);
      const std::string offer = static_cast<char>(name.size()) + name;
      SSL_set_alpn_protos(session->ssl.get(), reinterpret_cast<const unsigned char*>(offer.data()),
                          offer.size());
    }
    const FileDescriptor socket = *start_connecting(*resolve_address(address_));
    fcntl(socket.get_value(), F_SETFL, 0);
    SSL_set_fd(session->ssl.get(), socket.get_value());
    ASSERT_EQ(SSL_do_handshake(session->ssl.get()), 1);
    const RecordedConnection& end = server_.wait_for_end(connection_count++);
    server_.run_function([&] { EXPECT_EQ(end.connection->get_transport_version(), version); });
  }
}

// The peer is a blocking OpenSSL session that starts no key update.
class KeyUpdateTest : public TlsNetworkTest {
 protected:
  KeyUpdateTest() {
    fcntl(socket_.get_value(), F_SETFL, 0);
    SSL_set_fd(ssl_, socket_.get_value());
    SSL_set_msg_callback(ssl_, count_message);
    SSL_set_msg_callback_arg(ssl_, this);
    EXPECT_EQ(SSL_do_handshake(ssl_), 1);
  }

  static void count_message(int is_sent, int /*version*/, int content_type, const void* data,
                            size_t /*size*/, SSL* /*ssl*/, void* argument) {
    auto& test = *static_cast<KeyUpdateTest*>(argument);
    if (content_type == SSL3_RT_HANDSHAKE &&
        *static_cast<const uint8_t*>(data) == SSL3_MT_KEY_UPDATE) {
      ++(is_sent != 0 ? test.sent_update_count_ : test.received_update_count_);
    }
  }

  void write_record() const {
    ASSERT_GT(SSL_write(ssl_, kEmptyFrame.data(), sizeof(FrameHeader)), 0);
  }
  void read_record() const {
    FrameHeader header;
    ASSERT_EQ(SSL_read(ssl_, header.data(), sizeof(header)), sizeof(header));
  }

  static constexpr FrameHeader kEmptyFrame{};
  TlsContext context_ = *TlsContext::create(issue_for_role(PeerRole::kClient));
  std::unique_ptr<TlsSession> session_ = context_.create_client_session(kListeningLane);
  SSL* ssl_ = session_->ssl.get();
  FileDescriptor socket_ = *start_connecting(*resolve_address(address_));
  size_t sent_update_count_ = 0;
  size_t received_update_count_ = 0;
};

TEST_F(KeyUpdateTest, SenderReplacesItsKey) {
  const RecordedConnection& end = server_.wait_for_end(0);
  for (size_t index = 0; index <= 3 * kKeyUpdateRecordCount; ++index) {
    server_.run_function([&] { end.connection->send_frame(""); });
    read_record();
  }
  EXPECT_EQ(received_update_count_, 3);
}

TEST_F(KeyUpdateTest, ReceiverThatSendsNoFrameMakesItsPeerReplaceItsKey) {
  const RecordedConnection& end = server_.wait_for_end(0);
  for (size_t index = 0; index < kKeyUpdateRecordCount; ++index) write_record();
  fcntl(socket_.get_value(), F_SETFL, O_NONBLOCK);
  char byte = 0;
  ASSERT_TRUE(
      wait_until([&] { return SSL_read(ssl_, &byte, 1) < 0 && received_update_count_ == 1; }));
  write_record();
  EXPECT_EQ(sent_update_count_, 1);
  EXPECT_TRUE(
      server_.wait_for_condition([&] { return end.frames.size() == kKeyUpdateRecordCount + 1; }));
}

// OpenSSL answers the first request while it reads the second one.
TEST_F(KeyUpdateTest, RecordThatAReadProducesIsSent) {
  const RecordedConnection& end = server_.wait_for_end(0);
  for (int request_count = 0; request_count < 2; ++request_count) {
    ASSERT_EQ(SSL_key_update(ssl_, SSL_KEY_UPDATE_REQUESTED), 1);
    ASSERT_EQ(SSL_do_handshake(ssl_), 1);
  }
  write_record();
  ASSERT_TRUE(server_.wait_for_condition([&] { return end.frames.size() == 1; }));
  server_.run_function([&] { EXPECT_EQ(end.connection->get_unsent_byte_count(), 0); });
}

TEST_F(TlsNetworkTest, FramesQueuedWhileResolvingAHostNameArrive) {
  RecordedConnection& end =
      client_.connect_to(fmt::format("localhost:{}", parse_address(address_)->port));
  client_.run_function([&] { end.connection->send_frame("first"); });
  const RecordedConnection& accepted = server_.wait_for_end(0);
  EXPECT_TRUE(server_.wait_for_condition([&] { return accepted.frames.size() == 1; }));
}

TEST_F(TlsNetworkTest, ServerOfAnotherClusterIsRejected) {
  NetworkHost other(*issue_credentials(*create_certificate_authority(), {PeerRole::kNode, "name"}));
  EXPECT_EQ(other.wait_for_close(other.connect_to(address_)).code, ErrorCode::kUnauthenticated);
  EXPECT_EQ(server_.get_end_count(), 0);
}

TEST_F(TlsNetworkTest, ServerWithoutTheNodeRoleIsRejected) {
  NetworkHost administrator(issue_for_role(PeerRole::kAdministrator));
  const Error cause = client_.wait_for_close(client_.connect_to(administrator.start_listening()));
  EXPECT_EQ(cause.code, ErrorCode::kUnauthenticated);
  EXPECT_THAT(cause.message, testing::HasSubstr("expected node"));
}

TEST_F(TlsNetworkTest, UnknownLaneClosesTheConnection) {
  EXPECT_EQ(client_.wait_for_close(client_.connect_to(address_, LaneIndex(9))).code,
            ErrorCode::kUnavailable);
  EXPECT_EQ(server_.get_end_count(), 0);
}

TEST_F(TlsNetworkTest, StoppedServerRefusesConnections) {
  const std::string address = NetworkHost(issue_for_role(PeerRole::kNode)).start_listening();
  EXPECT_THAT(client_.wait_for_close(client_.connect_to(address)).message,
              testing::HasSubstr("Connection refused"));
}

TEST_F(TlsNetworkTest, SilentClientIsClosedAfterTheHandshakeTimeout) {
  NetworkHost server(issue_for_role(PeerRole::kNode), 20ms);
  const FileDescriptor socket = *start_connecting(*resolve_address(server.start_listening()));
  char byte = 0;
  EXPECT_TRUE(wait_until([&] { return recv(socket.get_value(), &byte, 1, 0) == 0; }));
}

TEST_F(TlsNetworkTest, ConnectionIsAcceptedOnceTcpHasConnected) {
  const std::string address = fmt::format("127.0.0.1:{}", *find_free_ports(1));
  const FileDescriptor listener = *open_listening_socket(address);
  // Linux queues one connection, and drops the SYN of the next.
  ASSERT_EQ(listen(listener.get_value(), 0), 0);
  const RecordedConnection& queued_end = client_.connect_to(address);
  pollfd request{.fd = listener.get_value(), .events = POLLIN};
  ASSERT_EQ(poll(&request, 1, /*timeout=*/30'000), 1);
  const RecordedConnection& dropped_end = client_.connect_to(address);
  EXPECT_TRUE(client_.wait_for_condition([&] { return !dropped_end.connection->is_accepted(); }));
  client_.run_function([&] { EXPECT_TRUE(queued_end.connection->is_accepted()); });
}

TEST(TcpSocketTest, AddressNeedsAHostAndAValidPort) {
  EXPECT_EQ(parse_address("[::1]:7000")->host, "::1");
  EXPECT_EQ(parse_address("node3:7000")->port, 7000);
  for (const char* address : {"", "node3", ":7000", "node3:", "node3:0", "node3:65536", "a:7x"}) {
    EXPECT_TRUE(has_error(parse_address(address), ErrorCode::kInvalidArgument)) << address;
  }
}

// Counts the listener of the loopback `address`, and both ends of its connections.
size_t count_port_sockets(const std::string& address) {
  const std::string field = fmt::format(" 0100007F:{:04X} ", parse_address(address)->port);
  constexpr std::string_view kTimeWaitField = " 06 ";
  std::ifstream table("/proc/net/tcp");
  size_t socket_count = 0;
  for (std::string line; std::getline(table, line);) {
    if (line.find(field) != std::string::npos && line.find(kTimeWaitField) == std::string::npos)
      ++socket_count;
  }
  return socket_count;
}

TEST_F(TlsNetworkTest, NodeDiscardsTheUnreadFramesOfAClientThatHasClosedItsConnection) {
  RecordedConnection& client_end = client_.connect_to(address_);
  const RecordedConnection& server_end = server_.wait_for_end(0);
  // The server's loop reads nothing during this function.
  server_.run_function([&] {
    client_.run_function([&] { client_end.connection->send_frame("request"); });
    EXPECT_TRUE(client_.wait_for_condition(
        [&] { return client_end.connection->get_unsent_byte_count() == 0; }));
    client_.run_function([&] { client_end.connection.reset(); });
    // An orderly close would leave both sockets, and the client's would retransmit.
    EXPECT_TRUE(wait_until([&] { return count_port_sockets(address_) == 1; }));
  });
  server_.wait_for_close(server_end);
  server_.run_function([&] { EXPECT_THAT(server_end.frames, testing::IsEmpty()); });
}

}  // namespace
}  // namespace reelfs
