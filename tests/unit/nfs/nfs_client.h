// An NFSv4.1 client for scripted scenarios. Its methods run the simulation until a reply arrives.
#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <optional>
#include <tuple>

#include "nfs/wire/call.h"
#include "runtime/simulated/record_network.h"
#include "simulation/simulated_cluster.h"

namespace reelfs::nfs {

template <typename Arguments>
struct ResponseOf {
  using Type = rpc::Empty;
};
template <typename Arguments>
  requires requires { typename Arguments::Response; }
struct ResponseOf<Arguments> {
  using Type = typename Arguments::Response;
};

template <typename... Operations>
struct Reply {
  // Returns the result of the last operation, or of the one `kDistance` before it.
  template <size_t kDistance = 0>
  [[nodiscard]] const auto& get_result() const {
    return std::get<sizeof...(Operations) - 1 - kDistance>(results);
  }

  NfsStatus status = NfsStatus::kOk;
  std::tuple<typename ResponseOf<Operations>::Type...> results;
  // Set after NFS4ERR_DENIED.
  LockConflict conflict;
  // The views of the results point into it.
  Bytes record;
};

// An encoded COMPOUND, which can be sent several times.
template <typename... Operations>
struct Call {
  std::string record;
};

struct OpenedFile {
  std::string handle;
  NfsStateId state;
};

// COPY4args, which the server does not decode.
struct WholeFileCopyOperation {
  static constexpr Opcode kOpcode = Opcode::kCopy;
  NfsStateId source_state;
  NfsStateId destination_state;
  // The offsets, the length, the flags and the number of source servers.
  std::array<char, 36> zero_fields{};
};

class NfsClient {
 public:
  static constexpr uint32_t kCallbackProgram = 0x40000000;

  // `host` is an IP address. Connects to node 0.
  NfsClient(simulation::SimulatedCluster& cluster, const std::string& host);

  // Abandons the present connection.
  void connect_to(NodeId node);
  // EXCHANGE_ID, CREATE_SESSION and RECLAIM_COMPLETE. `boot_verifier` distinguishes the boots.
  void start_session(uint64_t boot_verifier = 1);
  // The same without RECLAIM_COMPLETE.
  void start_reclaim(uint64_t boot_verifier = 1);
  void create_session(Duration maximum_delay = {});

  template <typename... Operations>
  Call<Operations...> make_raw_call(const Operations&... operations) {
    const std::string credential =
        encode_xdr(SystemCredential{.user = user, .group = user, .groups = groups});
    Call<Operations...> call{encode_xdr(CallHeader{.transaction_id = ++call_count_,
                                                   .credential = {AuthFlavor::kSystem, credential}},
                                        std::string_view(), minor_version,
                                        uint32_t{sizeof...(Operations)})};
    XdrEncoder encoder(call.record);
    (encoder.write_values(Operations::kOpcode, operations), ...);
    return call;
  }
  // Prepends SEQUENCE with the next sequence of slot 0.
  template <typename... Operations>
  Call<SequenceOperation, Operations...> make_call(const Operations&... operations) {
    return make_raw_call(SequenceOperation{session, ++sequence}, operations...);
  }

  void set_receiving_paused(bool is_paused) { connection_->set_receiving_paused(is_paused); }
  [[nodiscard]] size_t get_received_count() const { return records_.size(); }
  void send_record(std::string record);
  // Returns nothing if the connection closes, or stays silent for a minute.
  std::optional<Bytes> receive_record();

  // After a closed connection, resends through the next node, as a client does whose address moved.
  template <typename... Operations>
  Reply<Operations...> send_call(const Call<Operations...>& call) {
    Reply<Operations...> reply{.record = exchange_record(call.record)};
    XdrDecoder decoder(reply.record.get_view());
    AcceptedReplyHeader header;
    std::string_view tag;
    uint32_t result_count = 0;
    decoder.transfer_values(header, reply.status, tag, result_count);
    const auto read_result = [&](auto& result) {
      if (result_count == 0) return;
      --result_count;
      decoder.read_value<Opcode>();
      const auto status = decoder.read_value<NfsStatus>();
      if (status == NfsStatus::kOk) decoder.transfer_values(result);
      if (status == NfsStatus::kDenied) decoder.transfer_values(reply.conflict);
    };
    std::apply([&](auto&... results) { (read_result(results), ...); }, reply.results);
    REELFS_CHECK(decoder.is_valid(), "the reply of {} bytes is malformed", reply.record.size());
    return reply;
  }
  template <typename... Operations>
  auto run_compound(const Operations&... operations) {
    return send_call(make_call(operations...));
  }

  // Creates the file in the root directory unless it exists.
  static OpenOperation make_open(std::string_view name, uint32_t share_access = kNfsShareBoth);
  static LockOperation make_first_lock(const OpenedFile& file, uint64_t offset, uint64_t length);
  // The following calls must succeed.
  OpenedFile open_file(std::string_view name, uint32_t share_access = kNfsShareBoth);
  void write_file(const OpenedFile& file, uint64_t offset, std::string_view data);
  std::string read_file(const OpenedFile& file);
  void close_file(const OpenedFile& file);

  // The machine's name in EXCHANGE_ID.
  std::string owner;
  std::optional<ImplementationId> implementation;
  // Called each time that CREATE_SESSION has to be repeated after NFS4ERR_DELAY.
  std::function<void()> on_delay = [] {};
  uint32_t user = 0;
  std::vector<uint32_t> groups;
  uint32_t minor_version = kNfsMinorVersion;
  uint32_t session_flags = kSessionPersistent;
  SessionId client;
  NfsSessionId session;
  uint32_t sequence = 0;

 private:
  Bytes exchange_record(const std::string& record);

  simulation::SimulatedCluster& cluster_;
  SimulatedProcess& process_;
  SimulatedRecordNetwork network_{process_.get_network()};
  NodeId node_;
  std::unique_ptr<Connection> connection_;
  bool is_closed_ = false;
  std::deque<Bytes> records_;
  uint32_t call_count_ = 0;
  uint32_t creation_sequence_ = 0;
};

}  // namespace reelfs::nfs
