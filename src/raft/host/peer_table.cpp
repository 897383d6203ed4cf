#include "raft/host/peer_table.h"

#include <algorithm>
#include <array>
#include <bit>

#include "base/hash.h"
#include "raft/core/log_state.h"
#include "runtime/test_hooks.h"

namespace reelfs::raft {
namespace {

constexpr size_t kBatchByteLimit = size_t{1} << 20;
// Every follower reaches this count before the first one starts an election.
constexpr TickCount kSilentPeerTicks = kElectionTicks - kHeartbeatTicks;
constexpr TickCount kAddressRefreshTicks = 20;
// Entries per second and peer. Below it, holding them costs more latency than their packets do.
constexpr int64_t kHighEntryRate = 200;

size_t estimate_message_size(const GroupMessage& message) {
  size_t byte_count = sizeof(GroupMessage);
  if (const auto* request = std::get_if<AppendRequest>(&message.message.body)) {
    for (const Entry& entry : request->entries) byte_count += get_entry_size(entry);
  }
  return byte_count;
}

template <typename Body>
bool has_body(const GroupMessage& message) {
  return std::holds_alternative<Body>(message.message.body);
}

bool can_hold_batch(const Peer& peer) {
  if (should_force_path("raft.send_without_holding")) return false;
  return std::ranges::all_of(peer.batch.messages, [&](const GroupMessage& message) {
    if (has_body<ReadRequest>(message)) return !peer.latest_reads.empty();
    return has_body<AppendRequest>(message) && peer.is_entry_rate_high &&
           (peer.latest_entry || !peer.latest_reads.empty());
  });
}

// If every response released a packet, the number of packets in flight would never fall.
bool should_release_requests(const Peer& peer, const MessageBatch& batch) {
  return std::ranges::any_of(batch.messages, [&](const GroupMessage& message) {
    if (const auto* append = std::get_if<AppendResponse>(&message.message.body)) {
      return peer.latest_entry && message.shard == peer.latest_entry->first &&
             append->received_index >= peer.latest_entry->second;
    }
    const auto* response = std::get_if<ReadResponse>(&message.message.body);
    return response != nullptr &&
           (!peer.is_entry_rate_high ||
            std::ranges::count(peer.latest_reads, std::pair(message.shard, response->round)) > 0);
  });
}

bool is_follower_response(const GroupMessage& message) {
  return has_body<AppendResponse>(message) || has_body<ReadResponse>(message);
}

}  // namespace

void GroupLinks::add_link(ShardId shard, Term term, Incarnation follower,
                          bool is_follower_verified) {
  const std::array<uint64_t, 4> fields{shard.value, term.value, follower.value,
                                       is_follower_verified ? 1U : 0U};
  const auto bytes = std::bit_cast<std::array<char, sizeof(fields)>>(fields);
  digest += compute_keyed_hash({}, {bytes.data(), bytes.size()});
  shards.push_back(shard);
}

PeerTable::PeerTable(const HostOptions& options, Member self, rpc::Endpoint& endpoint,
                     std::function<void(NodeId)> on_disconnect)
    : options_(options),
      self_(self),
      endpoint_(endpoint),
      on_disconnect_(std::move(on_disconnect)) {}

PeerTable::~PeerTable() {
  for (auto& [node, peer] : peers_) {
    if (peer.channel != nullptr) peer.channel->set_close_handler(nullptr);
  }
}

void PeerTable::count_call_failures(Peer& peer) const {
  const bool is_heard = has_recent_contact(peer);
  const bool has_failed =
      is_heard && peer.metadata_channel != nullptr && !peer.metadata_channel->is_healthy();
  peer.call_failure_ticks = has_failed ? peer.call_failure_ticks + 1 : 0;
  peer.missing_heartbeat_ticks = is_heard && peer.is_watched ? peer.missing_heartbeat_ticks + 1 : 0;
}

bool PeerTable::is_unreachable_for_calls(const std::vector<Member>& voters) const {
  size_t heard_count = 0;
  size_t failed_count = 0;
  for (const Member voter : voters) {
    const auto peer = peers_.find(voter.node);
    if (peer == peers_.end() || !has_recent_contact(peer->second)) continue;
    ++heard_count;
    if (peer->second.reports_failed_calls ||
        peer->second.missing_heartbeat_ticks >= kCallFailureTicks)
      ++failed_count;
  }
  return 2 * failed_count > heard_count;
}

void PeerTable::begin_tick() {
  ++tick_;
  for (auto& [node, peer] : peers_) {
    if (peer.is_watched && peer.last_received_tick &&
        tick_ - *peer.last_received_tick == kSilentPeerTicks)
      options_.on_silent_peer(node);
    count_call_failures(peer);
    peer.is_watched = false;
    peer.is_entry_rate_high =
        std::exchange(peer.tick_entry_count, 0) * 1s >= kHighEntryRate * options_.tick_interval;
    release_requests(node, peer);
    for (GroupLinks* links : {&peer.led_groups, &peer.followed_groups}) {
      links->digest = 0;
      links->shards.clear();
    }
  }
}

Peer& PeerTable::watch_peer(NodeId node) {
  Peer& peer = peers_[node];
  peer.is_watched = true;
  return peer;
}

void PeerTable::adapt_timeouts() {
  std::vector<Duration> round_trips;
  for (const auto& [node, peer] : peers_) {
    if (const auto round_trip = peer.round_trip.find_round_trip(get_loop().get_time()))
      round_trips.push_back(*round_trip);
  }
  const double factor =
      compute_timeout_factor(timeout_factor_, std::move(round_trips), options_.tick_interval);
  if (std::exchange(timeout_factor_, factor) == factor) return;
  record_coverage("raft.timeouts_adapted");
  endpoint_.set_silence_timeout(std::chrono::round<Duration>(minimum_silence_timeout_ * factor));
}

Duration PeerTable::get_tick_interval() const {
  return std::chrono::round<Duration>(options_.tick_interval * timeout_factor_);
}

void PeerTable::finish_tick() {
  if (tick_ % kHeartbeatTicks != 0) return;
  adapt_timeouts();
  for (auto& [node, peer] : peers_) {
    if (tick_ % kAddressRefreshTicks == 0) update_address(node, peer);
    if (!peer.is_watched && tick_ >= peer.answer_end_tick) continue;
    peer.batch.heartbeat = {peer.led_groups.digest, peer.followed_groups.digest, peer.is_watched,
                            peer.call_failure_ticks >= kCallFailureTicks};
    if (options_.may_send_heartbeat_times())
      peer.round_trip.write_times(*peer.batch.heartbeat, get_loop().get_time());
    mark_queued(node, peer);
  }
}

const Peer& PeerTable::record_batch(const MessageBatch& batch, const rpc::CallContext& context) {
  Peer& peer = peers_[batch.sender.node];
  peer.disk = batch.sender.disk;
  peer.last_received_tick = tick_;
  if (context.reply_path != nullptr) peer.reply_path = *context.reply_path;
  if (!batch.sender_address.empty()) peer.reported_address = batch.sender_address;
  if (batch.heartbeat) {
    peer.round_trip.record_times(*batch.heartbeat, get_loop().get_time());
    peer.missing_heartbeat_ticks = 0;
    peer.reports_failed_calls = batch.heartbeat->has_failed_calls;
    if (batch.heartbeat->requests_heartbeats) peer.answer_end_tick = tick_ + kElectionTicks;
  }
  if (should_release_requests(peer, batch)) release_requests(batch.sender.node, peer);
  return peer;
}

void PeerTable::release_requests(NodeId node, Peer& peer) {
  peer.latest_reads.clear();
  peer.latest_entry.reset();
  if (!peer.batch.messages.empty()) mark_queued(node, peer);
}

bool PeerTable::has_recent_contact(const Peer& peer) const {
  return peer.last_received_tick && tick_ - *peer.last_received_tick < kElectionTicks;
}

std::optional<DiskId> PeerTable::get_current_disk(NodeId node) const {
  if (node == self_.node) return self_.disk;
  const auto peer = peers_.find(node);
  if (peer == peers_.end() || !has_recent_contact(peer->second)) return std::nullopt;
  return peer->second.disk;
}

void PeerTable::update_address(NodeId node, Peer& peer) {
  std::string address = options_.resolve_address(node).value_or(peer.reported_address);
  if (address == peer.address || address.empty()) return;
  if (peer.channel != nullptr) peer.channel->set_close_handler(nullptr);
  peer.address = std::move(address);
  peer.channel = &endpoint_.get_channel(peer.address, options_.lane, rpc::TrafficClass::kConsensus);
  peer.metadata_channel =
      &endpoint_.get_channel(peer.address, options_.lane, rpc::TrafficClass::kMetadata);
  peer.channel->set_close_handler([this, node] { on_disconnect_(node); });
}

void PeerTable::queue_message(NodeId node, GroupMessage message) {
  // The recipient is an earlier disk of this node.
  if (node == self_.node) return;
  Peer& peer = peers_[node];
  peer.batch_byte_count += estimate_message_size(message);
  if (const auto* request = std::get_if<AppendRequest>(&message.message.body)) {
    peer.tick_entry_count += std::ssize(request->entries);
  }
  peer.batch.messages.push_back(std::move(message));
  if (peer.batch_byte_count >= kBatchByteLimit) {
    send_batch(node, peer);
  } else {
    mark_queued(node, peer);
  }
}

void PeerTable::mark_queued(NodeId node, Peer& peer) {
  if (!std::exchange(peer.is_batch_queued, true)) queued_nodes_.push_back(node);
}

void PeerTable::send_batches() {
  for (const NodeId node : queued_nodes_) {
    Peer& peer = peers_[node];
    peer.is_batch_queued = false;
    if (peer.batch.heartbeat || !can_hold_batch(peer)) send_batch(node, peer);
  }
  queued_nodes_.clear();
}

void PeerTable::send_batch(NodeId node, Peer& peer) {
  MessageBatch& batch = peer.batch;
  batch.sender = self_;
  if (batch.heartbeat || !has_recent_contact(peer)) batch.sender_address = options_.own_address;
  if (peer.channel == nullptr) update_address(node, peer);
  // Heartbeats keep the channel open, whose closing reports the death of the peer.
  const bool is_sent = !batch.heartbeat &&
                       std::ranges::all_of(batch.messages, is_follower_response) &&
                       peer.reply_path.try_send_message(batch);
  if (!is_sent && peer.channel != nullptr) peer.channel->send_message(batch);
  if (std::ranges::any_of(batch.messages, has_body<ReadRequest>)) peer.latest_reads.clear();
  for (const GroupMessage& message : batch.messages) {
    if (const auto* request = std::get_if<ReadRequest>(&message.message.body)) {
      peer.latest_reads.emplace_back(message.shard, request->round);
    }
    const auto* append = std::get_if<AppendRequest>(&message.message.body);
    if (append != nullptr && !append->entries.empty())
      peer.latest_entry = {message.shard, append->entries.back().index};
  }
  batch.messages.clear();
  batch.heartbeat.reset();
  batch.sender_address.clear();
  peer.batch_byte_count = 0;
}

rpc::Channel* PeerTable::find_bulk_channel(NodeId node) {
  const std::string& address = peers_[node].address;
  if (address.empty()) return nullptr;
  return &endpoint_.get_channel(address, options_.lane, rpc::TrafficClass::kBulk);
}

}  // namespace reelfs::raft
