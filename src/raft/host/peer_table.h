#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "raft/core/limits.h"
#include "raft/host.h"
#include "raft/host/congestion_meter.h"
#include "raft/host/wire.h"

namespace reelfs::raft {

// The groups in which one lane leads and another follows, as one of them sees it.
struct GroupLinks {
  void add_link(ShardId shard, Term term, Incarnation follower, bool is_follower_verified);

  uint64_t digest = 0;
  std::vector<ShardId> shards;
};

// The same lane of another node.
struct Peer {
  // Rebuilt in each tick.
  GroupLinks led_groups;
  GroupLinks followed_groups;
  bool is_watched = false;

  DiskId disk;
  std::optional<TickCount> last_received_tick;
  // This lane answers with heartbeats until this tick.
  TickCount answer_end_tick = 0;
  // Counted while the peer is heard: since this lane could last call it, and since it last sent a
  // requested heartbeat, for which it needs its own connection.
  TickCount call_failure_ticks = 0;
  TickCount missing_heartbeat_ticks = 0;
  // Heartbeat::has_failed_calls of its latest heartbeat.
  bool reports_failed_calls = false;
  RoundTripMeter round_trip;

  std::string reported_address;
  std::string address;
  rpc::Channel* channel = nullptr;
  // Only observed.
  rpc::Channel* metadata_channel = nullptr;
  // The peer's own connection, which carries the batches that only answer its requests.
  rpc::ReplyPath reply_path;

  MessageBatch batch;
  size_t batch_byte_count = 0;
  bool is_batch_queued = false;
  // The ReadRequests of the latest packet that had any, until a response or the next tick.
  std::vector<std::pair<ShardId, ReadRound>> latest_reads;
  // The last entry that was sent, for as long.
  std::optional<std::pair<ShardId, LogIndex>> latest_entry;
  // The entries for the peer in this tick, and whether the previous tick had many.
  int64_t tick_entry_count = 0;
  bool is_entry_rate_high = false;
};

// Batches the messages of a lane per peer, and exchanges heartbeats with the peers that it watches.
class PeerTable {
 public:
  // `on_disconnect` is called when the connection to a node closes or is refused.
  PeerTable(const HostOptions& options, Member self, rpc::Endpoint& endpoint,
            std::function<void(NodeId)> on_disconnect);
  PeerTable(const PeerTable&) = delete;
  PeerTable& operator=(const PeerTable&) = delete;
  ~PeerTable();

  // Forgets the links and watches, which the replicas then renew before finish_tick.
  void begin_tick();
  // Exchanges heartbeats with `node` until the next tick.
  Peer& watch_peer(NodeId node);
  void finish_tick();
  // Exceeds the configured one, as does the endpoint's silence timeout, while most peers are late.
  [[nodiscard]] Duration get_tick_interval() const;

  const Peer& record_batch(const MessageBatch& batch, const rpc::CallContext& context);
  // Returns nullopt unless `node` was heard within the election timeout.
  [[nodiscard]] std::optional<DiskId> get_current_disk(NodeId node) const;
  // True if most of those `voters` that are heard cannot call this lane, and so relay no request.
  [[nodiscard]] bool is_unreachable_for_calls(const std::vector<Member>& voters) const;

  void queue_message(NodeId node, GroupMessage message);
  [[nodiscard]] bool has_queued_batches() const { return !queued_nodes_.empty(); }
  // While a ReadRequest is in flight, further ones are held. At a high entry rate, AppendRequests
  // are held while either kind is in flight. A read never waits for an append, whose response waits
  // for the disk. See journal/performance/mount-connections.md.
  void send_batches();
  // Returns nullptr if the address of `node` is unknown.
  rpc::Channel* find_bulk_channel(NodeId node);

 private:
  [[nodiscard]] bool has_recent_contact(const Peer& peer) const;
  void count_call_failures(Peer& peer) const;
  void adapt_timeouts();
  void update_address(NodeId node, Peer& peer);
  void release_requests(NodeId node, Peer& peer);
  void mark_queued(NodeId node, Peer& peer);
  void send_batch(NodeId node, Peer& peer);

  const HostOptions& options_;
  Member self_;
  rpc::Endpoint& endpoint_;
  std::function<void(NodeId)> on_disconnect_;
  std::map<NodeId, Peer> peers_;
  std::vector<NodeId> queued_nodes_;
  TickCount tick_ = 0;
  const Duration minimum_silence_timeout_ = endpoint_.get_silence_timeout();
  double timeout_factor_ = 1;
};

}  // namespace reelfs::raft
