#include "unit/raft/core_cluster.h"

#include <algorithm>

#include "base/check.h"

namespace reelfs::raft {
namespace {

void store_log_write(CoreCluster::Disk& disk, const LogWrite& write) {
  if (write.discards_entries) disk.entries.clear();
  if (write.base) {
    const LogIndex index = write.base->position.index;
    const size_t count =
        std::erase_if(disk.entries, [&](const Entry& entry) { return entry.index <= index; });
    REELFS_CHECK(write.discards_entries || disk.base.position.index.value + count == index.value,
                 "the new base index={} is not in the log", index);
    disk.base = *write.base;
  }
  if (!write.entries.empty()) {
    const uint64_t kept_count = write.entries[0].index.value - disk.base.position.index.value - 1;
    REELFS_CHECK(kept_count <= disk.entries.size(), "index={} leaves a gap",
                 write.entries[0].index);
    disk.entries.resize(kept_count);
    disk.entries.insert(disk.entries.end(), write.entries.begin(), write.entries.end());
  }
  if (write.hard_state) disk.hard_state = *write.hard_state;
}

}  // namespace

CoreCluster::CoreCluster(size_t voter_count, size_t node_count, uint64_t seed,
                         size_t restored_disk_limit)
    : random_(seed),
      previous_hooks_(std::exchange(current_test_hooks, &hooks_)),
      restored_disk_limit_(restored_disk_limit),
      nodes_(node_count) {
  std::vector<Member> voters;
  for (size_t node = 0; node < node_count; ++node) {
    nodes_[node].member = {NodeId(node), DiskId(1)};
    if (node < voter_count) voters.push_back(nodes_[node].member);
    start_node(node);
  }
  get_core(0).bootstrap_group(voters);
  flush_node(0);
  drain_events();
}

CoreCluster::~CoreCluster() { current_test_hooks = previous_hooks_; }

std::optional<size_t> CoreCluster::find_leader() {
  std::optional<size_t> leader;
  for (size_t node = 0; node < nodes_.size(); ++node) {
    if (is_leader(node) && (!leader || get_core(node).get_term() > get_core(*leader).get_term())) {
      leader = node;
    }
  }
  return leader;
}

bool CoreCluster::is_committed(const std::string& payload) const {
  return std::ranges::any_of(committed_, [&](const CommittedEntry& committed) {
    return committed.entry.payload.get_view() == payload;
  });
}

void CoreCluster::stop_node(size_t node) {
  nodes_[node].core.reset();
  nodes_[node].writes.clear();
  nodes_[node].reads.clear();
}

void CoreCluster::start_node(size_t node) {
  stop_node(node);
  Node& state = nodes_[node];
  state.core = std::make_unique<Core>(
      state.member, Incarnation(random_.generate_bits()), state.disk.hard_state,
      LogState(state.disk.base, state.disk.entries), restored_disk_limit_);
  state.checked_index = {};
}

void CoreCluster::reboot_node(size_t node) {
  get_disk(node).hard_state.is_verified = false;
  start_node(node);
}

void CoreCluster::restore_disk(size_t node, Disk image) {
  get_disk(node) = std::move(image);
  reboot_node(node);
}

void CoreCluster::replace_disk(size_t node) {
  nodes_[node].member.disk = nodes_[node].member.disk.get_next();
  restore_disk(node, {});
}

void CoreCluster::connect_only(std::set<size_t> nodes) {
  set_filter([nodes = std::move(nodes)](const Packet& packet) {
    return nodes.contains(packet.sender) && nodes.contains(packet.recipient);
  });
}

LogIndex CoreCluster::propose_entry(size_t node, const std::string& payload) {
  const LogIndex index =
      get_core(node).get_leader()->propose_entry(EntryType::kData, Bytes(payload));
  flush_node(node);
  return index;
}

void CoreCluster::start_read(size_t node) {
  Core& core = get_core(node);
  nodes_[node].reads.push_back(
      {core.get_term(), core.get_leader()->request_read_round(), committed_.size()});
  flush_node(node);
}

void CoreCluster::compact_log(size_t node) {
  const LogState& log = get_core(node).get_log();
  get_core(node).compact_log(std::min(log.get_commit_index(), log.get_durable_index()));
  flush_node(node);
}

void CoreCluster::tick_node(size_t node) {
  if (!is_running(node)) return;
  Core& core = get_core(node);
  core.advance_tick();
  if (Leader* leader = core.get_leader()) {
    std::map<NodeId, DiskId> disks;
    for (size_t other = 0; other < nodes_.size(); ++other) {
      if (other == node || can_deliver({other, node}))
        disks[NodeId(other)] = get_member(other).disk;
    }
    leader->reconcile_members(std::move(disks));
  }
  flush_node(node);
}

void CoreCluster::complete_write(size_t node) {
  Node& state = nodes_[node];
  if (state.writes.empty() || state.is_stalled) return;
  store_log_write(state.disk, state.writes.front());
  state.writes.pop_front();
  state.core->complete_write();
  flush_node(node);
}

bool CoreCluster::can_deliver(const Packet& packet) const {
  return is_running(packet.recipient) && (!should_deliver_ || should_deliver_(packet));
}

void CoreCluster::deliver_packet(Packet packet) {
  if (!can_deliver(packet) || !violation_.empty()) return;
  get_core(packet.recipient).receive_message(get_member(packet.sender), std::move(packet.message));
  flush_node(packet.recipient);
}

void CoreCluster::send_snapshots(size_t leader) {
  if (!is_leader(leader)) return;
  Core& core = get_core(leader);
  const LogIndex index = core.get_log().get_commit_index();
  for (const Progress& follower : core.get_leader()->get_followers()) {
    const size_t node = follower.member.node.value;
    if (!follower.needs_snapshot || follower.member != get_member(node) ||
        !can_deliver({leader, node}) || get_core(node).get_term() != core.get_term()) {
      continue;
    }
    const SnapshotMetadata snapshot = core.get_log().describe_prefix(index);
    record_coverage("raft.install_snapshot");
    get_core(node).restore_snapshot(snapshot);
    flush_node(node);
    // The state machine would already hold the snapshot durably.
    for (size_t count = nodes_[node].writes.size(); count > 0; --count) complete_write(node);
    core.get_leader()->record_snapshot_sent(follower.member, index);
  }
  flush_node(leader);
}

std::optional<Entry> CoreCluster::find_entry(const Node& node, LogIndex index) const {
  const LogState& log = node.core->get_log();
  if (index >= log.get_first_cached_index()) return log.get_cached_entry(index);
  if (index <= log.get_base().index) return std::nullopt;
  return node.disk.entries.at(index.value - node.disk.base.position.index.value - 1);
}

void CoreCluster::flush_node(size_t node) {
  Node& state = nodes_[node];
  Output& output = state.core->get_output();
  for (bool has_fetched = true; has_fetched;) {
    if (std::optional<LogWrite> write = state.core->prepare_output()) {
      state.writes.push_back(std::move(*write));
    }
    has_fetched = !output.fetches.empty();
    for (const FetchRequest& fetch : std::exchange(output.fetches, {})) {
      state.core->get_leader()->send_fetched_entries(fetch.follower,
                                                     {*find_entry(state, fetch.first)});
    }
  }
  for (OutgoingMessage& outgoing : std::exchange(output.messages, {})) {
    const size_t recipient = outgoing.recipient.node.value;
    if (outgoing.recipient != get_member(recipient)) continue;
    packets_.push_back({node, recipient, std::move(outgoing.message)});
  }
  check_leader(state);
  check_committed_entries(state);
  check_reads(state);
  state.core->release_entries(state.checked_index);
}

void CoreCluster::check_leader(Node& node) {
  const Core& core = *node.core;
  if (core.get_role() != Role::kLeader) return;
  const auto [leader, is_new] = leaders_.emplace(core.get_term(), core.get_incarnation());
  if (leader->second != core.get_incarnation()) {
    report_violation(fmt::format("term={} has two leaders", core.get_term()));
  }
  if (!is_new) return;
  for (const auto& [entry, commit_term] : committed_) {
    if (commit_term < core.get_term() && entry.index > core.get_log().get_base().index &&
        !core.get_log().contains({entry.term, entry.index})) {
      report_violation(fmt::format("the leader of term={} lacks the committed index={}",
                                   core.get_term(), entry.index));
    }
  }
}

void CoreCluster::check_committed_entries(Node& node) {
  while (node.checked_index < node.core->get_log().get_commit_index()) {
    node.checked_index = node.checked_index.get_next();
    const std::optional<Entry> entry = find_entry(node, node.checked_index);
    if (!entry) continue;
    if (entry->index.value > committed_.size()) {
      committed_.push_back({*entry, node.core->get_term()});
    }
    const Entry& expected = committed_.at(entry->index.value - 1).entry;
    if (expected.term != entry->term || expected.payload != entry->payload) {
      report_violation(fmt::format("two entries are committed at index={}", entry->index));
    }
  }
}

void CoreCluster::check_reads(Node& node) {
  const Leader* leader = node.core->get_leader();
  const LogIndex commit_index = node.core->get_log().get_commit_index();
  for (; !node.reads.empty(); node.reads.pop_front()) {
    const PendingRead& read = node.reads.front();
    if (leader == nullptr || read.term != node.core->get_term()) continue;
    if (read.round > leader->get_confirmed_round() || commit_index < leader->get_first_index())
      break;
    ++confirmed_read_count_;
    if (commit_index.value < read.committed_count) {
      report_violation(fmt::format("stale read in term={}", read.term));
    }
  }
}

void CoreCluster::report_violation(std::string description) {
  if (violation_.empty()) violation_ = std::move(description);
}

void CoreCluster::drain_events() {
  for (bool is_busy = true; is_busy;) {
    is_busy = !packets_.empty();
    for (Packet& packet : std::exchange(packets_, {})) deliver_packet(std::move(packet));
    for (size_t node = 0; node < nodes_.size(); ++node) {
      is_busy |= !nodes_[node].writes.empty() && !nodes_[node].is_stalled;
      complete_write(node);
    }
    if (!is_busy) is_busy = hedge_late_commits();
  }
}

bool CoreCluster::hedge_late_commits() {
  for (size_t node = 0; node < nodes_.size(); ++node) {
    if (!is_leader(node) || !get_core(node).get_leader()->is_withholding_uncommitted_entries())
      continue;
    get_core(node).get_leader()->suspend_batching();
    flush_node(node);
  }
  return !packets_.empty();
}

void CoreCluster::run_ticks(TickCount tick_count) {
  for (; tick_count > 0; --tick_count) {
    for (size_t node = 0; node < nodes_.size(); ++node) {
      tick_node(node);
      send_snapshots(node);
      drain_events();
    }
  }
}

bool CoreCluster::run_campaign(size_t node) {
  for (size_t other = 0; other < nodes_.size(); ++other) {
    if (other == node || !can_deliver({node, other, {.body = VoteRequest()}})) continue;
    get_core(other).set_can_lead(false);
    get_core(other).suspect_leader();
  }
  for (TickCount tick = 0; tick < 4 * kElectionTicks && !is_leader(node); ++tick) {
    tick_node(node);
    drain_events();
  }
  for (size_t other = 0; other < nodes_.size(); ++other) {
    if (is_running(other)) get_core(other).set_can_lead(true);
  }
  return is_leader(node);
}

bool CoreCluster::run_until(const std::function<bool()>& condition) {
  for (TickCount tick = 0; tick < 400 && !condition(); ++tick) run_ticks(1);
  return condition();
}

}  // namespace reelfs::raft
