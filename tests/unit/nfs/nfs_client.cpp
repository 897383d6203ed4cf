#include "unit/nfs/nfs_client.h"

#include <gtest/gtest.h>

namespace reelfs::nfs {
namespace {

constexpr int kMaximumSendCount = 20;
// systemd ends a mount after 90 s.
constexpr Duration kMaximumRebootDelay = 86s;
constexpr NfsChannelAttributes kTestChannel{0, kMaximumRecordSize, kMaximumRecordSize, 4096, 16, 8};

}  // namespace

NfsClient::NfsClient(simulation::SimulatedCluster& cluster, const std::string& host)
    : owner(host),
      cluster_(cluster),
      process_(cluster.get_simulator().create_host(host).start_process()) {
  connect_to(NodeId(0));
}

void NfsClient::connect_to(NodeId node) {
  node_ = node;
  is_closed_ = false;
  records_.clear();
  process_.get_main_loop().call_function([&] {
    connection_ = network_.connect_to(cluster_.get_address(node));
    connection_->start_receiving({[this](Bytes record) { records_.push_back(std::move(record)); },
                                  [this](const Error& /*cause*/) { is_closed_ = true; }});
  });
}

void NfsClient::start_session(uint64_t boot_verifier) {
  start_reclaim(boot_verifier);
  ASSERT_EQ(run_compound(ReclaimCompleteOperation()).status, NfsStatus::kOk);
}

void NfsClient::start_reclaim(uint64_t boot_verifier) {
  const auto reply = send_call(make_raw_call(ExchangeIdOperation{
      .verifier = boot_verifier, .owner = owner, .implementation = implementation}));
  ASSERT_EQ(reply.status, NfsStatus::kOk);
  // Only the opens of an earlier boot at this address may delay the session.
  const bool is_reboot =
      std::exchange(client, reply.get_result().client) != decltype(client)() && boot_verifier != 1;
  creation_sequence_ = reply.get_result().sequence;
  create_session(is_reboot ? kMaximumRebootDelay : Duration());
}

void NfsClient::create_session(Duration maximum_delay) {
  const auto call = make_raw_call(CreateSessionOperation{client,
                                                         creation_sequence_++,
                                                         session_flags,
                                                         kTestChannel,
                                                         kTestChannel,
                                                         kCallbackProgram,
                                                         {CallbackSecurity()}});
  auto reply = send_call(call);
  for (Duration delay{}; reply.status == NfsStatus::kDelay && delay < maximum_delay; delay += 1s) {
    cluster_.get_simulator().run_for(1s);
    on_delay();
    reply = send_call(call);
  }
  ASSERT_EQ(reply.status, NfsStatus::kOk);
  EXPECT_EQ(reply.get_result().flags, session_flags);
  session = reply.get_result().session;
  sequence = 0;
}

void NfsClient::send_record(std::string record) { connection_->send_frame(std::move(record)); }

std::optional<Bytes> NfsClient::receive_record() {
  static_cast<void>(
      cluster_.get_simulator().run_until([&] { return is_closed_ || !records_.empty(); }, 1min));
  if (records_.empty()) return std::nullopt;
  Bytes record = std::move(records_.front());
  records_.pop_front();
  return record;
}

Bytes NfsClient::exchange_record(const std::string& record) {
  for (int send_count = 1;; ++send_count) {
    send_record(record);
    if (std::optional<Bytes> reply = receive_record()) return std::move(*reply);
    REELFS_CHECK(is_closed_ && send_count < kMaximumSendCount, "no reply to {} sends", send_count);
    connect_to(NodeId((node_.value + 1) % cluster_.get_node_count()));
  }
}

OpenOperation NfsClient::make_open(std::string_view name, uint32_t share_access) {
  return {.share_access = share_access,
          .owner = {.name = "open owner"},
          .should_create = true,
          .name = name};
}

LockOperation NfsClient::make_first_lock(const OpenedFile& file, uint64_t offset, uint64_t length) {
  return {.offset = offset, .length = length, .state = file.state, .owner = {.name = "lock owner"}};
}

OpenedFile NfsClient::open_file(std::string_view name, uint32_t share_access) {
  const auto reply =
      run_compound(PutRootHandleOperation(), make_open(name, share_access), GetHandleOperation());
  EXPECT_EQ(reply.status, NfsStatus::kOk);
  return {std::string(reply.get_result()), reply.get_result<1>().state};
}

void NfsClient::write_file(const OpenedFile& file, uint64_t offset, std::string_view data) {
  const auto reply = run_compound(PutHandleOperation{file.handle},
                                  WriteOperation{file.state, offset, Stability::kUnstable, data});
  EXPECT_EQ(reply.status, NfsStatus::kOk);
  EXPECT_EQ(reply.get_result().length, data.size());
  EXPECT_EQ(reply.get_result().stability, Stability::kFileSync);
}

std::string NfsClient::read_file(const OpenedFile& file) {
  const auto reply = run_compound(PutHandleOperation{file.handle},
                                  ReadOperation{file.state, 0, kMaximumTransferSize});
  EXPECT_EQ(reply.status, NfsStatus::kOk);
  EXPECT_TRUE(reply.get_result().is_end_of_file);
  return std::string(reply.get_result().data);
}

void NfsClient::close_file(const OpenedFile& file) {
  EXPECT_EQ(
      run_compound(PutHandleOperation{file.handle}, CloseOperation{.state = file.state}).status,
      NfsStatus::kOk);
}

}  // namespace reelfs::nfs
