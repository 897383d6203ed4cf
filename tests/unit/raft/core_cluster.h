#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "raft/core/core.h"
#include "runtime/simulated/hooks.h"
#include "runtime/simulated/random.h"

namespace reelfs::raft {

// The cores of one group, with in-memory disks and a network under the test's control. Nodes are
// numbered from 0. Raft's safety properties are checked after every step.
class CoreCluster {
 public:
  struct Disk {
    HardState hard_state;
    SnapshotMetadata base;
    std::vector<Entry> entries;
  };
  struct Packet {
    size_t sender = 0;
    size_t recipient = 0;
    Message message;
  };
  using PacketFilter = std::function<bool(const Packet&)>;

  // Nodes below `voter_count` are the voters, and node 0 bootstraps the group.
  CoreCluster(size_t voter_count, size_t node_count, uint64_t seed = 1,
              size_t restored_disk_limit = 2);
  explicit CoreCluster(size_t voter_count) : CoreCluster(voter_count, voter_count) {}
  CoreCluster(const CoreCluster&) = delete;
  CoreCluster& operator=(const CoreCluster&) = delete;
  ~CoreCluster();

  [[nodiscard]] size_t get_node_count() const { return nodes_.size(); }
  [[nodiscard]] bool is_running(size_t node) const { return nodes_[node].core != nullptr; }
  Core& get_core(size_t node) { return *nodes_[node].core; }
  Disk& get_disk(size_t node) { return nodes_[node].disk; }
  [[nodiscard]] Member get_member(size_t node) const { return nodes_[node].member; }
  bool is_verified(size_t node) { return get_core(node).get_hard_state().is_verified; }
  bool is_leader(size_t node) { return is_running(node) && get_core(node).get_leader() != nullptr; }
  // Returns the leader of the highest term.
  std::optional<size_t> find_leader();
  [[nodiscard]] size_t get_pending_write_count(size_t node) const {
    return nodes_[node].writes.size();
  }
  Random& get_random() { return random_; }
  SimulatedHooks& get_hooks() { return hooks_; }
  std::deque<Packet>& get_packets() { return packets_; }
  // The first violated safety property, or empty.
  [[nodiscard]] const std::string& get_violation() const { return violation_; }
  [[nodiscard]] size_t get_confirmed_read_count() const { return confirmed_read_count_; }
  [[nodiscard]] bool is_committed(const std::string& payload) const;

  // Loses the incomplete writes.
  void stop_node(size_t node);
  void start_node(size_t node);
  // Like start_node, after the rollback marker was lost.
  void reboot_node(size_t node);
  void restore_disk(size_t node, Disk image);
  void replace_disk(size_t node);
  void set_disk_stalled(size_t node, bool is_stalled) { nodes_[node].is_stalled = is_stalled; }
  // Packets are dropped unless both ends are in `nodes`.
  void connect_only(std::set<size_t> nodes);
  void set_filter(PacketFilter should_deliver) { should_deliver_ = std::move(should_deliver); }
  void connect_all() { should_deliver_ = nullptr; }

  LogIndex propose_entry(size_t node, const std::string& payload);
  void start_read(size_t node);
  void compact_log(size_t node);
  void tick_node(size_t node);
  void complete_write(size_t node);
  void deliver_packet(Packet packet);
  // Installs the leader's state on its reachable followers that need it.
  void send_snapshots(size_t leader);
  // Collects the output of a core that the test has called directly.
  void flush_node(size_t node);

  // Completes writes and delivers packets, without ticks, until none is left.
  void drain_events();
  void run_ticks(TickCount tick_count);
  // Ticks only `node`, after the others have forgotten their leader. Returns true if it leads.
  bool run_campaign(size_t node);
  // Returns false if `condition` is still false after 400 ticks.
  bool run_until(const std::function<bool()>& condition);

 private:
  struct PendingRead {
    Term term;
    ReadRound round;
    size_t committed_count = 0;
  };
  struct Node {
    Member member;
    Disk disk;
    std::unique_ptr<Core> core;
    std::deque<LogWrite> writes;
    bool is_stalled = false;
    LogIndex checked_index;
    std::deque<PendingRead> reads;
  };
  struct CommittedEntry {
    Entry entry;
    Term commit_term;
  };

  [[nodiscard]] bool can_deliver(const Packet& packet) const;
  [[nodiscard]] std::optional<Entry> find_entry(const Node& node, LogIndex index) const;
  // Stands for the timer of the driver. Returns true if it sent any packet.
  bool hedge_late_commits();
  void check_leader(Node& node);
  void check_committed_entries(Node& node);
  void check_reads(Node& node);
  void report_violation(std::string description);

  Random random_;
  SimulatedHooks hooks_{random_};
  TestHooks* previous_hooks_;
  size_t restored_disk_limit_;
  std::vector<Node> nodes_;
  std::deque<Packet> packets_;
  PacketFilter should_deliver_;
  std::map<Term, Incarnation> leaders_;
  std::vector<CommittedEntry> committed_;
  size_t confirmed_read_count_ = 0;
  std::string violation_;
};

}  // namespace reelfs::raft
