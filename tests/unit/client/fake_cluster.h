// Simulated nodes that answer the client protocol from one shared, scriptable state.
#pragma once

#include <algorithm>
#include <map>
#include <ranges>
#include <set>
#include <string>
#include <vector>

#include "client/session/session.h"
#include "support/simulated_test.h"

namespace reelfs::client {

inline constexpr InodeId kFakeFile{7};
inline constexpr Duration kFakeKeepAliveInterval = 1s;

struct FakeState {
  NodeDirectory directory;
  // Nodes that refuse every request after kRefusalDelay, as a minority does.
  std::set<std::string> addresses_without_quorum;
  std::map<std::string, int> request_counts;
  uint64_t session_count = 0;
  bool are_sessions_expired = false;
  ReportRound round{1};
  std::vector<KeepAliveRequest> keep_alives;
  // Keep-alives that arrive meanwhile are never answered.
  bool drops_keep_alives = false;
  std::string address_that_drops_keep_alives;

  // Applies to creates, removes and writes.
  Duration mutation_delay{};
  std::vector<RequestId> remove_ids;
  std::vector<OpenRequest> opens;
  std::vector<DirectoryEntry> entries;
  // What lookups find, by directory and name.
  std::map<std::pair<InodeId, std::string>, Attributes> names;
  std::map<InodeId, std::string> symlink_targets;

  std::string content;
  uint64_t change_counter = 1;
  std::optional<ErrorCode> write_error;
  // `offset` is that of the first committed byte, for uploads too.
  std::vector<WriteRequest> writes;
  std::multiset<std::vector<std::pair<uint64_t, uint64_t>>> pending_write_ranges;
  size_t maximum_pending_write_count = 0;
  bool has_overlapping_writes = false;
  int read_count = 0;
  // Uploads to this address take ten times as long.
  std::string slow_upload_address;
  std::map<std::string, int> upload_counts;
  // A receipt is an index into this.
  std::vector<UploadRequest> uploads;
  // The commit of an earlier upload is refused.
  size_t first_valid_receipt = 0;
  // This many of the next uploads fail.
  size_t failing_upload_count = 0;
  size_t pending_upload_count = 0;
  size_t maximum_pending_upload_count = 0;

  std::optional<FileLock> conflicting_lock;
  std::optional<ErrorCode> lock_error;
  std::vector<FileLock> applied_locks;

  [[nodiscard]] Attributes get_attributes() const {
    return {.inode = kFakeFile, .size = content.size(), .change_counter = change_counter};
  }
  void replace_content(std::string new_content) {
    content = std::move(new_content);
    ++change_counter;
  }
};

class FakeNode {
 public:
  static constexpr Duration kRefusalDelay = 3s;
  static constexpr size_t kInlineLimit = 64;
  static constexpr size_t kPageEntryCount = 2;

  FakeNode(Process& process, FakeState& state, std::string address)
      : state_(state), address_(std::move(address)) {
    for (const uint16_t lane : {0, 1}) {
      endpoints_.push_back(std::make_unique<rpc::Endpoint>(
          process.get_network(),
          rpc::Endpoint::Options{.lane = LaneIndex(lane), .own_address = address_}));
      register_handlers<LookupRequest, ReadSymlinkRequest, ListNodesRequest, CreateSessionRequest,
                        KeepAliveRequest, CloseSessionRequest, CheckAccessRequest,
                        GetAttributesRequest, SetAttributesRequest, CreateRequest, RemoveRequest,
                        ReadDirectoryRequest, OpenRequest, ReadRequest, WriteRequest, UploadRequest,
                        SetLockRequest, TestLockRequest>(*endpoints_.back());
    }
    EXPECT_TRUE(process.get_network().listen_on(address_));
  }

 private:
  template <typename... Requests>
  void register_handlers(rpc::Endpoint& endpoint) {
    (endpoint.register_handler<Requests>(PeerRole::kClient,
                                         [this](Requests request, rpc::CallContext /*context*/) {
                                           return serve_request(std::move(request));
                                         }),
     ...);
  }

  template <typename Request>
  Task<Result<typename Request::Response>> serve_request(Request request) {
    ++state_.request_counts[address_];
    if (state_.addresses_without_quorum.contains(address_)) {
      co_await sleep_for(kRefusalDelay);
      co_return make_error(ErrorCode::kUnavailable);
    }
    if (state_.are_sessions_expired && Mutation<Request>) {
      co_return make_error(ErrorCode::kSessionExpired);
    }
    co_return co_await answer_request(std::move(request));
  }

  Task<NodeDirectory> answer_request(ListNodesRequest /*request*/) { co_return state_.directory; }
  Task<CreateSessionResponse> answer_request(CreateSessionRequest /*request*/) {
    co_return CreateSessionResponse{SessionId(++state_.session_count), kFakeKeepAliveInterval};
  }
  Task<Result<ReportRound>> answer_request(KeepAliveRequest request) {
    if (state_.are_sessions_expired) co_return make_error(ErrorCode::kSessionExpired);
    if (state_.drops_keep_alives || address_ == state_.address_that_drops_keep_alives)
      co_await sleep_for(60min);
    state_.keep_alives.push_back(std::move(request));
    co_return state_.round;
  }
  static Task<rpc::Empty> answer_request(CloseSessionRequest /*request*/) { co_return {}; }
  static Task<rpc::Empty> answer_request(CheckAccessRequest /*request*/) { co_return {}; }
  Task<Result<Attributes>> answer_request(LookupRequest request) {
    const auto position = state_.names.find({request.entry.directory, request.entry.name});
    if (position == state_.names.end()) co_return make_error(ErrorCode::kNotFound);
    co_return position->second;
  }
  Task<std::string> answer_request(ReadSymlinkRequest request) {
    co_return state_.symlink_targets.at(request.inode);
  }
  Task<Attributes> answer_request(GetAttributesRequest request) {
    for (const auto& [name, attributes] : state_.names) {
      if (attributes.inode == request.inode) co_return attributes;
    }
    co_return state_.get_attributes();
  }
  Task<Attributes> answer_request(SetAttributesRequest request) {
    state_.content.resize(request.size.value_or(state_.content.size()));
    ++state_.change_counter;
    co_return state_.get_attributes();
  }
  Task<CreateResponse> answer_request(CreateRequest /*request*/) {
    co_await sleep_for(state_.mutation_delay);
    co_return CreateResponse{state_.get_attributes(), true, OpenToken()};
  }
  Task<rpc::Empty> answer_request(RemoveRequest request) {
    state_.remove_ids.push_back(request.id);
    co_await sleep_for(state_.mutation_delay);
    co_return {};
  }
  Task<ReadDirectoryResponse> answer_request(ReadDirectoryRequest request) {
    const auto first =
        std::ranges::upper_bound(state_.entries, request.cookie, {}, &DirectoryEntry::cookie);
    const auto last = std::ranges::next(first, kPageEntryCount, state_.entries.end());
    co_return ReadDirectoryResponse{{first, last}, last == state_.entries.end()};
  }
  Task<OpenResponse> answer_request(OpenRequest request) {
    state_.opens.push_back(std::move(request));
    OpenResponse response{state_.get_attributes()};
    if (state_.content.size() <= kInlineLimit) response.content = Bytes(state_.content);
    co_return response;
  }
  Task<ReadResponse> answer_request(ReadRequest request) {
    ++state_.read_count;
    const std::string_view content = state_.content;
    co_return ReadResponse{
        Bytes::copy_from(content.substr(std::min(request.offset, content.size()), request.length)),
        content.size(), state_.change_counter};
  }
  Task<Result<UploadResponse>> answer_request(UploadRequest request) {
    if (state_.failing_upload_count > 0) {
      --state_.failing_upload_count;
      co_return make_error(ErrorCode::kNoSpace);
    }
    state_.maximum_pending_upload_count =
        std::max(state_.maximum_pending_upload_count, ++state_.pending_upload_count);
    ++state_.upload_counts[address_];
    co_await sleep_for(address_ == state_.slow_upload_address ? 500ms : 50ms);
    --state_.pending_upload_count;
    state_.uploads.push_back(std::move(request));
    co_return UploadResponse{std::to_string(state_.uploads.size() - 1), kMaximumTransferSize};
  }
  // Returns the data that `request` commits, with the offsets, in order.
  std::vector<std::pair<uint64_t, Bytes>> list_written_data(const WriteRequest& request) const {
    if (request.upload_receipts.empty())
      return {{request.offset.value_or(state_.content.size()), request.data}};
    std::vector<std::pair<uint64_t, Bytes>> parts;
    for (const std::string& receipt : request.upload_receipts) {
      const UploadRequest& upload = state_.uploads.at(std::stoul(receipt));
      size_t data_offset = 0;
      for (const FileRange& range : upload.ranges) {
        parts.emplace_back(range.offset, upload.data.get_slice(data_offset, range.length));
        data_offset += range.length;
      }
    }
    return parts;
  }
  Task<Result<WriteResponse>> answer_request(WriteRequest request) {
    const auto parts = list_written_data(request);
    std::vector<std::pair<uint64_t, uint64_t>> ranges;
    for (const auto& [offset, data] : parts) {
      const uint64_t end = ranges.emplace_back(offset, offset + data.size()).second;
      for (const auto& [other_offset, other_end] : state_.pending_write_ranges | std::views::join)
        state_.has_overlapping_writes |= other_offset < end && offset < other_end;
    }
    const auto range = state_.pending_write_ranges.insert(ranges);
    state_.maximum_pending_write_count =
        std::max(state_.maximum_pending_write_count, state_.pending_write_ranges.size());
    // A random delay lets concurrent writes commit in any order.
    co_await sleep_for(
        Duration(get_loop().generate_random() % (state_.mutation_delay.count() + 1)));
    state_.pending_write_ranges.erase(range);
    if (state_.write_error) co_return make_error(*state_.write_error);
    for (const std::string& receipt : request.upload_receipts) {
      if (std::stoul(receipt) < state_.first_valid_receipt)
        co_return make_error(ErrorCode::kOutOfRange);
    }
    for (const auto& [offset, data] : parts) {
      state_.content.resize(std::max(state_.content.size(), offset + data.size()));
      state_.content.replace(offset, data.size(), data.get_view());
    }
    const uint64_t offset = parts.front().first;
    if (!request.upload_receipts.empty()) request.offset = offset;
    ++state_.change_counter;
    state_.writes.push_back(std::move(request));
    co_return WriteResponse{state_.get_attributes(), offset};
  }
  Task<Result<std::optional<FileLock>>> answer_request(SetLockRequest request) {
    if (state_.lock_error) co_return make_error(*state_.lock_error);
    if (request.lock.type != LockType::kUnlock && state_.conflicting_lock) {
      co_return state_.conflicting_lock;
    }
    state_.applied_locks.push_back(request.lock);
    co_return std::nullopt;
  }
  Task<std::optional<FileLock>> answer_request(TestLockRequest request) {
    co_await wait_until([this] { return !state_.conflicting_lock; }, request.wait_timeout);
    co_return state_.conflicting_lock;
  }

  FakeState& state_;
  std::string address_;
  std::vector<std::unique_ptr<rpc::Endpoint>> endpoints_;
};

// The state is a base class so that it outlives the simulator, which owns the nodes.
struct FakeStateHolder {
  FakeState state;
};

class FakeClusterTest : protected FakeStateHolder, public SimulatedTest {
 protected:
  static constexpr size_t kNodeCount = 5;

  FakeClusterTest() {
    for (size_t index = 0; index < kNodeCount; ++index) {
      const std::string name = fmt::format("node{}", index);
      state.directory.addresses.push_back(name + ":1");
      hosts_[name + ":1"] = &simulator_.create_host(name);
      start_node(name + ":1");
    }
    session_ = *simulator_.run_task(Session::create_session(client_));
  }

  void start_node(const std::string& address) {
    SimulatedProcess& process = hosts_.at(address)->start_process();
    process.create_object<FakeNode>(process, state, address);
  }
  SimulatedHost& get_current_host() { return *hosts_.at(session_->get_current_address()); }
  Task<Status> remove_file() { return session_->remove_entry({}, {kRootInode, "name"}); }
  Task<Result<std::unique_ptr<OpenFile>>> open_file(
      OpenOptions options = {.access_mask = kAccessRead | kAccessWrite}) {
    return session_->open_file({}, kFakeFile, options);
  }

  std::map<std::string, SimulatedHost*> hosts_;
  Client client_{simulator_.get_test_process().get_network(), {.addresses = {"node0:1"}}};
  std::unique_ptr<Session> session_;
};

}  // namespace reelfs::client
