#include "nfs/server.h"

#include <absl/cleanup/cleanup.h>

#include "nfs/compound.h"
#include "nfs/messages.h"
#include "runtime/test_hooks.h"

namespace reelfs::nfs {
namespace {

// A connection stops reading while its requests and unsent replies may occupy this much memory.
constexpr size_t kConnectionMemoryLimit = size_t{32} << 20;
constexpr size_t kCompoundBaseMemory = size_t{8} << 10;
// Beyond this much NodeServices::transfer_memory, each connection has one large transfer at a time.
constexpr size_t kNodeTransferMemoryLimit = size_t{64} << 20;
constexpr size_t kLargeTransferSize = size_t{16} << 10;
// Beyond this much, a READ returns at most kShortReadLength, and the client asks for the rest.
constexpr size_t kShortReadMemoryThreshold = size_t{256} << 20;
constexpr uint32_t kShortReadLength = 64 << 10;
constexpr size_t kUnsentByteLimit = size_t{64} << 10;
constexpr Duration kDrainPollInterval = 2ms;
// Peers without an export stay connected to learn why they are refused, but cannot exhaust a lane.
constexpr size_t kMaximumRefusedConnectionCount = 32;

size_t estimate_reply_size(const CompoundCall& call) {
  size_t size = 0;
  for (const Operation& operation : call.operations) {
    if (const auto* const read = std::get_if<ReadOperation>(&operation)) size += read->length;
    if (const auto* const listing = std::get_if<ReadDirectoryOperation>(&operation)) {
      size += listing->maximum_size;
    }
  }
  return std::min(size, kMaximumRecordSize);
}

void shorten_reads(CompoundCall& call) {
  for (Operation& operation : call.operations) {
    if (auto* const read = std::get_if<ReadOperation>(&operation))
      read->length = std::min(read->length, kShortReadLength);
  }
}

Task<Result<rpc::Empty>> forward_callback(NodeServices& node, SendCallbackRequest request) {
  if (const auto send_operation = node.back_channels.find_sender(request.session))
    send_operation(std::move(request.operation));
  co_return rpc::Empty();
}

Task<Result<std::vector<DirectoryEntry>>> filter_listing(NodeServices& node,
                                                         FilterListingRequest request) {
  const ListingKey key{request.client, request.directory, request.verifier};
  node.listings.remove_repeated_links(key, request.start_cookie, request.entries);
  if (request.is_last_page) node.listings.finish_listing(key, request.start_cookie);
  co_return std::move(request.entries);
}

}  // namespace

class Server::ClientConnection {
 public:
  ClientConnection(Server& server, uint64_t id, std::unique_ptr<Connection> connection,
                   std::string local_address)
      : server_(server),
        id_(id),
        addresses_{std::move(local_address), connection->get_peer_address()},
        connection_(std::move(connection)) {
    server_.services_->mutation_timeouts.add_connection();
    connection_->start_receiving(
        {.on_frame = [this](Bytes record) { tasks_.spawn_task(serve_record(std::move(record))); },
         .on_close = [this](const Error& /*cause*/) { close_connection(); }});
  }

  ~ClientConnection() {
    server_.services_->mutation_timeouts.remove_connection();
    server_.services_->back_channels.unbind_connection(ConnectionId(id_));
    server_.services_->sessions.forget_connection(ConnectionId(id_));
  }

  void send_record(std::string record) {
    queued_byte_count_ += record.size();
    if (connection_) connection_->send_frame(std::move(record));
  }

  [[nodiscard]] const ConnectionAddresses& get_addresses() const { return addresses_; }

  const ExportView& refresh_exports() {
    return *server_.services_->export_views.refresh_view(server_.services_->router.get_map(),
                                                         peer_);
  }

 private:
  Task<> serve_record(Bytes record) {
    if (is_rpc_reply(record.get_view())) {
      server_.services_->back_channels.accept_reply(ConnectionId(id_), record.get_view());
      co_return;
    }
    ++server_.call_count_;
    auto call = decode_call(record.get_view());
    const size_t reply_size = call ? estimate_reply_size(*call) : 0;
    const size_t memory_size = kCompoundBaseMemory + record.size() + reply_size;
    used_memory_ += memory_size;
    update_receiving();
    while (reply_size >= kLargeTransferSize && must_limit_transfers())
      co_await transfer_waiters_.wait();
    size_t transfer_size = record.size() + reply_size >= kLargeTransferSize ? memory_size : 0;
    std::atomic<size_t>& node_memory = server_.services_->node.transfer_memory;
    if (reply_size > kShortReadLength && node_memory >= kShortReadMemoryThreshold) {
      shorten_reads(*call);
      transfer_size -= reply_size - estimate_reply_size(*call);
    }
    node_memory += transfer_size;
    absl::Cleanup release_node_memory = [&] { node_memory -= transfer_size; };
    transfer_memory_ += transfer_size;
    update_receiving();
    std::string reply;
    if (!call) {
      reply = std::move(call.error());
    } else {
      Compound compound(*server_.services_, peer_, ConnectionId(id_), std::move(record),
                        std::move(*call));
      reply = (co_await compound.execute_operations()).value_or(std::string());
    }
    if (reply.empty()) {
      record_coverage("nfs.connection_dropped");
      close_connection();
    }
    send_record(std::move(reply));
    const uint64_t end_offset = queued_byte_count_;
    while (connection_ && connection_->get_unsent_byte_count() >
                              queued_byte_count_ - end_offset + kUnsentByteLimit) {
      co_await sleep_for(kDrainPollInterval);
    }
    std::move(release_node_memory).Invoke();
    transfer_memory_ -= transfer_size;
    used_memory_ -= memory_size;
    update_receiving();
    if (transfer_size > 0) transfer_waiters_.notify_all();
  }

  [[nodiscard]] bool must_limit_transfers() const {
    return transfer_memory_ > 0 &&
           server_.services_->node.transfer_memory >= kNodeTransferMemoryLimit;
  }

  void update_receiving() {
    const bool is_full = used_memory_ >= kConnectionMemoryLimit || must_limit_transfers();
    if (connection_ && std::exchange(is_receiving_paused_, is_full) != is_full)
      connection_->set_receiving_paused(is_full);
  }

  // A task must not destroy its own scope, so this object is destroyed later.
  void close_connection() {
    connection_.reset();
    get_loop().post([&server = server_, id = id_] { server.connections_.erase(id); });
  }

  Server& server_;
  const uint64_t id_;
  const ConnectionAddresses addresses_;
  // Null after the connection was closed.
  std::unique_ptr<Connection> connection_;
  ExportViewCache::Peer peer_{addresses_.peer_address};
  size_t used_memory_ = 0;
  // This connection's part of NodeServices::transfer_memory.
  size_t transfer_memory_ = 0;
  uint64_t queued_byte_count_ = 0;
  bool is_receiving_paused_ = false;
  WaitList transfer_waiters_;
  TaskScope tasks_;
};

Server::Server(RecordNetwork& network, NodeServices& node_services, gateway::Gateway& gateway,
               ShardRouter& router, std::function<Task<Result<FileSystemUsage>>()> read_usage)
    : services_(new LaneServices{gateway, router, std::move(read_usage), node_services,
                                 BackChannels(router, node_services.back_channels,
                                              [this](ConnectionId id, std::string record) {
                                                connections_.at(id.value)->send_record(
                                                    std::move(record));
                                              })}) {
  router.get_endpoint().register_handler<SendCallbackRequest>(
      PeerRole::kNode, [&node_services](SendCallbackRequest request, rpc::CallContext) {
        return forward_callback(node_services, std::move(request));
      });
  router.get_endpoint().register_handler<FilterListingRequest>(
      PeerRole::kNode, [&node_services](FilterListingRequest request, rpc::CallContext) {
        return filter_listing(node_services, std::move(request));
      });
  network.accept_connections([this](std::unique_ptr<Connection> connection, std::string address) {
    add_connection(std::move(connection), std::move(address));
  });
}

Server::~Server() = default;

void Server::add_connection(std::unique_ptr<Connection> connection, std::string local_address) {
  const uint64_t id = ++accepted_count_;
  const auto& added = connections_[id] = std::make_unique<ClientConnection>(
      *this, id, std::move(connection), std::move(local_address));
  if (!added->refresh_exports().is_empty()) return;
  refused_ids_.push_back(id);
  if (refused_ids_.size() <= kMaximumRefusedConnectionCount) return;
  connections_.erase(refused_ids_.front());
  refused_ids_.pop_front();
}

std::vector<ConnectionAddresses> Server::list_connections() const {
  std::vector<ConnectionAddresses> addresses;
  addresses.reserve(connections_.size());
  for (const auto& [id, connection] : connections_)
    addresses.push_back(connection->get_addresses());
  return addresses;
}

void Server::close_connections(const std::function<bool(const ConnectionAddresses&)>& is_selected) {
  std::erase_if(connections_,
                [&](const auto& entry) { return is_selected(entry.second->get_addresses()); });
}

}  // namespace reelfs::nfs
