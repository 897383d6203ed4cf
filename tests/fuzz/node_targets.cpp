// Sends client input to a simulated node, which must stay up, consistent and within the export.
#include "client/path.h"
#include "fuzz/fuzz_targets.h"
#include "protocol/conditional_operations.h"
#include "simulation/simulated_cluster.h"
#include "support/acl_examples.h"
#include "support/add_export.h"

namespace reelfs::fuzz {
namespace {

using ClientRequest = std::variant<
    LookupRequest, CreateRequest, LinkRequest, RemoveRequest, RenameRequest, ReadDirectoryRequest,
    GetDirectoryLayoutRequest, GetAttributesRequest, SetAttributesRequest, CheckAccessRequest,
    ReadSymlinkRequest, GetExtendedAttributeRequest, ListExtendedAttributesRequest,
    SetExtendedAttributeRequest, GetUsageRequest, OpenRequest, ReadRequest, WriteRequest,
    AllocateRequest, SeekRequest, SetLockRequest, TestLockRequest, CreateSessionRequest,
    KeepAliveRequest, CloseSessionRequest, ListNodesRequest, RenewLeaseRequest,
    AcknowledgeRecallsRequest, LeasedRequest<LookupRequest>, RemoveExpectedDirectoryRequest,
    ReplaceExpectedDirectoryRequest, GetClusterFeaturesRequest, LeasedRequest<GetAttributesRequest>,
    LeasedRequest<ReadDirectoryRequest>, LocateDataRequest, UploadRequest,
    ReplaceExpectedFileRequest>;

struct RequestScript {
  // Otherwise an administrator sends the requests, which the access checks do not filter.
  bool is_confined = false;
  std::vector<ClientRequest> requests;
};

constexpr size_t kMaximumScriptLength = 32;
constexpr Duration kFuzzCallTimeout = 10s;
constexpr uint32_t kFuzzInlineLimit = 16;

// One node with the export /shared, the file /shared/file, and the file /private outside it. Every
// instance has the same inode numbers and session ids.
class FuzzedNode {
 public:
  FuzzedNode() {
    REELFS_CHECK(cluster_.wait_until_healthy().has_value(), "the node did not start");
    administrator_session_ =
        run_task(administrator_, client::Session::create_session(administrator_.client))
            .map([&](auto session) {
              return &administrator_.process.adopt_object(std::move(session));
            })
            .value();
    const InodeId shared = create_entry({kRootInode, "shared"}, FileType::kDirectory);
    file_ = create_entry({shared, "file"}, FileType::kRegular);
    private_file_ = create_entry({kRootInode, "private"}, FileType::kRegular);
    add_test_export(
        cluster_,
        {.path = "/shared", .root = shared, .is_read_only = false, .squashes_root = false});
    session_ = call_node(confined_, CreateSessionRequest()).value().session;
    static_cast<void>(call_node(confined_, LookupRequest{.entry = {kRootInode, "file"}}).value());
  }

  void run_script(const RequestScript& script) {
    const std::string outside_state = read_outside_state();
    for (const ClientRequest& request : script.requests) {
      std::visit(
          [&](const auto& value) {
            static_cast<void>(call_node(script.is_confined ? confined_ : administrator_, value));
          },
          request);
    }
    check_node();
    REELFS_CHECK(!script.is_confined || read_outside_state() == outside_state,
                 "a client changed an inode outside its export");
    REELFS_CHECK(confined_.client.get_capabilities().find_inode(private_file_) == Capability(),
                 "a client got the capability of an inode outside its export");
  }

  void send_frames(const std::vector<std::string>& frames) {
    std::unique_ptr<Connection> connection;
    confined_.process.get_main_loop().call_function([&] {
      connection = confined_.process.get_network().connect_to(cluster_.get_address(NodeId()), {});
      connection->start_receiving({[](const Bytes&) {}, [](const Error&) {}});
      for (const std::string& frame : frames) connection->send_frame(frame);
    });
    check_node();
    confined_.process.get_main_loop().call_function([&] { connection.reset(); });
  }

  // Returns a valid use of every request.
  [[nodiscard]] std::vector<std::vector<ClientRequest>> make_request_groups() const {
    const auto make_id = [this](uint64_t sequence) {
      return RequestId{session_, SlotIndex(1), SequenceNumber(sequence)};
    };
    const EntryName name{kRootInode, "a"};
    const EntryName other_name{kRootInode, "b"};
    const FileLock lock{.session = session_, .type = LockType::kExclusive};
    const Bytes data(std::string(2 * size_t{kFuzzInlineLimit}, 'x'));
    return {
        {SetAttributesRequest{.id = make_id(1),
                              .inode = kRootInode,
                              .access_acl = parse_acl("u::7,u:1:5,g::7,m::7,o::7"),
                              .default_acl = parse_acl("u::7,g::5,g:2:7,m::7,o::0")},
         CreateRequest{.id = make_id(2), .entry = name, .umasked_bits = S_IRWXG}},
        {CreateRequest{make_id(1), {}, name, FileType::kDirectory},
         RenameRequest{make_id(2), {}, other_name, name}, LinkRequest{make_id(3), {}, name, file_},
         ReadDirectoryRequest{{}, kRootInode, {}, 4, true},
         RemoveRequest{make_id(4), {}, other_name, RemoveKind::kAny}, LookupRequest{{}, name},
         GetDirectoryLayoutRequest{kRootInode}, ReadSymlinkRequest{file_}},
        {OpenRequest{session_, {}, file_, kAccessRead},
         WriteRequest{make_id(1), {}, file_, {}, 0, Bytes("inline")},
         WriteRequest{make_id(2), {}, file_, {}, 4, data},
         AllocateRequest{make_id(3), {}, file_, {}, 8, 4, false, true},
         SetAttributesRequest{make_id(4),
                              {},
                              file_,
                              {},
                              0644,
                              {},
                              {},
                              30,
                              TimeUpdate{WallTime()},
                              TimeUpdate{WallTime()}},
         ReadRequest{{}, file_, {}, 1, 64}, SeekRequest{file_}, GetAttributesRequest{file_}},
        {SetExtendedAttributeRequest{make_id(1), {}, file_, "user.a", "b"},
         GetExtendedAttributeRequest{{}, file_, "user.a"}, ListExtendedAttributesRequest{{}, file_},
         SetLockRequest{make_id(2), file_, lock}, TestLockRequest{file_, lock},
         CheckAccessRequest{{}, file_, kAccessWrite},
         RemoveRequest{make_id(3), {}, {kRootInode, "file"}}},
        {RenewLeaseRequest{{LeaseHolderId(1)}},
         LeasedRequest<LookupRequest>{{LeaseHolderId(1)}, {{}, name}},
         CreateRequest{make_id(1), {}, name}, AcknowledgeRecallsRequest{{LeaseHolderId(1)}, 1},
         KeepAliveRequest{session_, {}, {file_}}, CreateSessionRequest{"name", 1},
         CloseSessionRequest{session_}, GetUsageRequest(), ListNodesRequest()}};
  }

 private:
  static simulation::ClusterOptions make_node_options() {
    simulation::ClusterOptions options{.node_count = 1};
    options.specification.replica_count = 1;
    options.specification.metadata_lane_count = 1;
    options.node.log.segment_bytes = options.node.log.reserve_bytes = 32 << 10;
    options.node.chunks.store.segment_bytes = 64 << 10;
    options.node.metadata.files.inline_limit = kFuzzInlineLimit;
    return options;
  }

  template <typename T>
  T run_task(const simulation::SimulatedClient& caller, Task<T> task) {
    return simulator_.run_task(caller.process.get_main_loop(), std::move(task));
  }
  template <typename Request>
  Result<typename Request::Response> call_node(const simulation::SimulatedClient& caller,
                                               Request request) {
    auto response = run_task(caller, caller.process.get_main_loop().call_function([&] {
      return caller.client.call_node(cluster_.get_address(NodeId()), std::move(request),
                                     kFuzzCallTimeout);
    }));
    if (response) caller.client.get_capabilities().record_capabilities(*response);
    return response;
  }

  InodeId create_entry(EntryName entry, FileType type) {
    const CreateRequest request{.entry = std::move(entry), .type = type, .mode = 0777};
    return run_task(administrator_, administrator_session_->create_entry(request)).value().inode;
  }
  std::string read_outside_state() {
    return encode_value(call_node(administrator_, GetAttributesRequest{kRootInode})) +
           encode_value(call_node(administrator_, GetAttributesRequest{private_file_}));
  }
  void check_node() {
    REELFS_CHECK(cluster_.wait_until_healthy(kFuzzCallTimeout).has_value(), "the node has failed");
    const admin::FsckReport report = cluster_.run_fsck();
    REELFS_CHECK(report.is_clean(), "{}", admin::format_fsck_text(report));
  }

  Simulator simulator_;
  simulation::SimulatedCluster cluster_{simulator_, make_node_options()};
  simulation::SimulatedClient administrator_ = cluster_.start_client();
  simulation::SimulatedClient confined_ =
      cluster_.start_client({}, {PeerRole::kClient, "worker", "/shared"}, "192.0.2.1");
  client::Session* administrator_session_ = nullptr;
  SessionId session_;
  InodeId file_;
  InodeId private_file_;
};

bool run_client_requests(std::string_view input) {
  const auto script = decode_value<RequestScript>(input);
  if (!script || script->requests.size() > kMaximumScriptLength) return false;
  FuzzedNode().run_script(*script);
  return true;
}

std::vector<std::string> make_client_request_seeds() {
  std::vector<std::string> seeds;
  for (const std::vector<ClientRequest>& requests : FuzzedNode().make_request_groups()) {
    for (const bool is_confined : {false, true})
      seeds.push_back(encode_value(RequestScript{is_confined, requests}));
  }
  return seeds;
}

bool run_rpc_frames(std::string_view input) {
  const auto frames = decode_value<std::vector<std::string>>(input);
  if (frames) FuzzedNode().send_frames(*frames);
  return frames.has_value();
}

std::vector<std::string> make_rpc_frame_seeds() {
  std::vector<std::string> seeds;
  for (const std::vector<ClientRequest>& requests : FuzzedNode().make_request_groups()) {
    std::vector<std::string> frames;
    const auto add_frame = [&]<typename Request>(const Request& request) {
      std::string& frame = frames.emplace_back(rpc::encode_frame(request).flatten_text());
      rpc::write_frame_header(
          {rpc::FrameKind::kRequest, Request::kMethod, rpc::CallId(frames.size())}, frame);
    };
    for (const ClientRequest& request : requests) std::visit(add_frame, request);
    seeds.push_back(encode_value(frames));
  }
  return seeds;
}

}  // namespace

std::vector<FuzzTarget> list_node_targets() {
  return {{"client_requests", run_client_requests, make_client_request_seeds, 2000},
          {"rpc_frames", run_rpc_frames, make_rpc_frame_seeds, 200}};
}

}  // namespace reelfs::fuzz
