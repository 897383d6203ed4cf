#include "metadata/session/orphan_reclaimer.h"

#include "metadata/content/content_rows.h"
#include "metadata/leader_context.h"
#include "metadata/maintenance/reclaim_inode.h"
#include "metadata/nfs/messages.h"
#include "metadata/orphan_row.h"
#include "metadata/session/messages.h"
#include "metadata/space_admission.h"
#include "runtime/test_hooks.h"
#include "runtime/wait_for_all.h"

namespace reelfs::metadata::session {
namespace {

constexpr size_t kOrphanPageSize = 2048;
// A step restarts after each row that is not cached, so steps are short, and many share a commit.
constexpr size_t kOrphansPerStep = 4;
constexpr size_t kOrphansPerCommit = 256;
// For a shard whose only orphans are files that stay open.
constexpr Duration kIdleCyclePause = 30s;
constexpr int kIdlePauseDivisor = 8;
constexpr Duration kOrphanIdleTimeout = 1min;
constexpr int64_t kMaximumCycleTicks = 120;
// Cycles are not paced while at most this part of the cluster's capacity is available.
constexpr uint64_t kLowSpaceDivisor = 10;

// Every shard with orphans polls every home shard, so the mean time between the starts of two
// cycles grows with the product of their numbers. See journal/performance/background-fan-out.md.
Duration get_cycle_interval(const LeaderContext& leader) {
  const Options& options = leader.get_options().sessions;
  const ClusterMap& map = leader.get_router().get_map();
  return options.tick_interval *
         std::min(static_cast<int64_t>(map.shards.size() * map.session_shard_count /
                                       options.report_rounds_per_tick),
                  kMaximumCycleTicks);
}

Duration get_poll_interval(const LeaderContext& leader) {
  const Options& options = leader.get_options().sessions;
  const size_t shard_count = leader.get_router().get_map().shards.size();
  return options.tick_interval *
         static_cast<int64_t>(1 + (shard_count - 1) / options.shard_calls_per_tick);
}

// A session learns of a round from one keep-alive, and reports with the next.
Duration get_report_delay(const LeaderContext& leader) {
  return 2 * leader.get_options().sessions.keep_alive_interval;
}

bool should_pace_cycles(const LeaderContext& leader) {
  return get_cycle_interval(leader) > get_report_delay(leader);
}

// The threshold leaves time for a cycle and for the removal of its chunks before writes fail.
bool is_space_needed(LeaderContext& leader) {
  const uint64_t low_space_bytes = leader.get_router().get_total_bytes() / kLowSpaceDivisor;
  return leader.get_space().is_restricted() ||
         leader.get_router().get_available_bytes().value_or(UINT64_MAX) <= low_space_bytes;
}

// Nobody can delete the temporary files of an expired NFS machine, which may never return.
bool is_almost_full(LeaderContext& leader) {
  constexpr uint64_t kAlmostFullDivisor = 50;
  const ShardRouter& router = leader.get_router();
  return router.get_write_limit().is_below_margin ||
         router.get_available_bytes().value_or(UINT64_MAX) <=
             router.get_total_bytes() / kAlmostFullDivisor;
}

}  // namespace

Task<Status> OrphanReclaimer::run_cycles() {
  has_new_orphans_ = true;
  CO_ASSIGN_OR_RETURN(ReclamationCycle inherited_cycle, co_await cycle_log_.load_cycle());
  // The inodes that earlier leaders retained are unknown, but their holds are logged, and every
  // answer of a home shard includes those. No session has the id 0, so it answers at once.
  await_other_home_shards(inherited_cycle, {.round = ReportRound(), .sessions = {Interval()}});
  CO_RETURN_IF_ERROR(co_await finish_cycle(std::move(inherited_cycle), /*is_logged=*/true));
  // When the cycles last began with the first orphan.
  TimePoint scan_start_time;
  while (true) {
    while (!has_new_orphans_ && !has_held_orphans_) co_await orphan_waiter_.wait();
    co_await wait_for_next_poll(kIdleCyclePause);
    if (should_pace_cycles(leader_)) co_await wait_for_next_cycle();
    // An unlinked file that stays open causes no writes.
    const bool is_logged = std::exchange(has_new_orphans_, next_orphan_ != InodeId());
    has_held_orphans_ = false;
    retained_inodes_.clear();
    if (next_orphan_ == InodeId()) scan_start_time = get_loop().get_time();
    ReclamationCycle cycle;
    CO_ASSIGN_OR_RETURN(cycle.orphans, co_await list_orphans());
    if (should_pace_cycles(leader_) && !cycle.orphans.empty()) {
      // The jitter separates the cycles of shards whose first orphans came together.
      const Duration interval = get_cycle_interval(leader_);
      next_cycle_time_ = get_loop().get_time() + interval / 2 +
                         Duration(get_loop().generate_random() % interval.count());
    }
    await_other_home_shards(cycle, {.sessions = {kAllValues}});
    CO_RETURN_IF_ERROR(co_await finish_cycle(std::move(cycle), is_logged));
    if (next_orphan_ == InodeId()) leader_.set_reclamation_time(scan_start_time);
  }
}

Task<> OrphanReclaimer::wait_for_next_cycle() {
  while (get_loop().get_time() < next_cycle_time_ && next_orphan_ == InodeId() &&
         !is_space_needed(leader_)) {
    record_coverage("session.reclamation_paced");
    co_await sleep_for(leader_.get_options().sessions.tick_interval);
  }
}

Task<> OrphanReclaimer::wait_for_next_poll(Duration idle_limit) {
  const Duration idle_time = get_loop().get_time() - last_orphan_time_ - kOrphanIdleTimeout;
  const Duration pause = std::min(idle_time / kIdlePauseDivisor, idle_limit);
  if (pause > Duration() && !has_new_orphans_) co_await orphan_waiter_.wait_for(pause);
  co_await sleep_for(get_poll_interval(leader_));
}

void OrphanReclaimer::await_other_home_shards(ReclamationCycle& cycle,
                                              AwaitedReports reports) const {
  for (uint32_t home = 0; home < leader_.get_router().get_map().session_shard_count; ++home) {
    reports.home_shard = ShardId(home);
    if (std::ranges::count(cycle.awaited_reports, reports.home_shard,
                           &AwaitedReports::home_shard) == 0) {
      cycle.awaited_reports.push_back(reports);
    }
  }
}

Task<Status> OrphanReclaimer::finish_cycle(ReclamationCycle cycle, bool is_logged) {
  while (!cycle.orphans.empty()) {
    CO_ASSIGN_OR_RETURN(const bool has_changed, co_await poll_home_shards(cycle));
    if (cycle.awaited_reports.empty() || cycle.orphans.empty()) break;
    if (has_changed && is_logged) CO_RETURN_IF_ERROR(co_await cycle_log_.store_cycle(cycle));
    if (should_pace_cycles(leader_)) co_await sleep_for(get_report_delay(leader_));
    co_await wait_for_next_poll(is_logged ? Duration() : get_report_delay(leader_));
  }
  for (size_t begin = 0; begin < cycle.orphans.size(); begin += kOrphansPerCommit) {
    const size_t count = std::min(kOrphansPerCommit, cycle.orphans.size() - begin);
    CO_ASSIGN_OR_RETURN(
        const std::vector<InodeId> inodes,
        co_await exclude_files_held_by_creator(std::span(cycle.orphans).subspan(begin, count)));
    if (!inodes.empty()) CO_RETURN_IF_ERROR(co_await reclaim_inodes(inodes));
  }
  co_return co_await cycle_log_.erase_cycle();
}

// A linked inode can only be listed by a later cycle, which sees the hold.
Task<Result<rpc::Empty>> OrphanReclaimer::retain_inode(InodeId inode) {
  // The inode of a new file may still be an intent.
  CO_RETURN_IF_ERROR(co_await leader_.get_locks().wait_for_intents({make_inode_claim(inode)}));
  co_return co_await leader_.get_leadership().execute_step(
      [&](storage::View& view) -> Result<rpc::Empty> {
        ASSIGN_OR_RETURN(const InodeRow row, load_inode(view, inode));
        if (row.link_count == 0) {
          retained_inodes_.insert(inode);
          notify_orphan_added();
        }
        return rpc::Empty();
      });
}

Task<Result<std::vector<InodeId>>> OrphanReclaimer::list_orphans() {
  const size_t batch_size = leader_.get_options().sessions.orphan_batch_size;
  const size_t page_size = std::min(kOrphanPageSize, batch_size);
  const auto scan_page = [&](storage::View& view) -> Result<std::vector<storage::Row>> {
    return view.scan_rows(Key(Table::kOrphan, next_orphan_.value),
                          Key(Table::kOrphan).get_prefix_end(), page_size);
  };
  std::vector<InodeId> orphans;
  while (orphans.size() < batch_size) {
    // The rounds must begin after the unlinks are committed, which execute_step waits for.
    CO_ASSIGN_OR_RETURN(const auto rows, co_await leader_.get_leadership().execute_step(scan_page));
    for (const storage::Row& row : rows) orphans.emplace_back(Key::parse_integer(row.key, 0));
    if (rows.size() < page_size) {
      next_orphan_ = InodeId();
      co_return orphans;
    }
    next_orphan_ = orphans.back().get_next();
  }
  has_new_orphans_ = true;
  co_return orphans;
}

Task<Result<bool>> OrphanReclaimer::poll_home_shards(ReclamationCycle& cycle) {
  const std::vector<AwaitedReports> previous_reports = cycle.awaited_reports;
  std::set<InodeId> held_directories;
  std::vector<Task<>> polls;
  polls.reserve(cycle.awaited_reports.size());
  for (AwaitedReports& awaited : cycle.awaited_reports) {
    polls.push_back(poll_home_shard(awaited, cycle.orphans, held_directories));
  }
  co_await wait_for_all(std::move(polls));
  if (!held_directories.empty()) {
    CO_RETURN_IF_ERROR(co_await exclude_files_created_in(held_directories, cycle.orphans));
  }
  std::erase_if(cycle.awaited_reports,
                [](const AwaitedReports& awaited) { return awaited.sessions.empty(); });
  co_return cycle.awaited_reports != previous_reports;
}

Task<> OrphanReclaimer::poll_home_shard(AwaitedReports& awaited, std::vector<InodeId>& orphans,
                                        std::set<InodeId>& held_directories) {
  ShardRouter& router = leader_.get_router();
  if (!awaited.round) {
    const auto round = co_await router.call_leader(awaited.home_shard, BeginReportRoundRequest());
    if (!round) co_return;
    awaited.round = *round;
    // Only a home shard without sessions could answer now.
    if (should_pace_cycles(leader_)) co_return;
  }
  auto response = co_await router.call_leader(
      awaited.home_shard,
      CollectReportsRequest{*awaited.round, leader_.get_shard_id(), awaited.sessions});
  if (!response || !*response) co_return;
  CollectedReports& reports = **response;
  awaited.sessions = std::move(reports.awaited_sessions);
  held_directories.insert(reports.held_directories.begin(), reports.held_directories.end());
  if (reports.held_inodes.empty() || is_bug_planted("session.reclaim_held_inode")) co_return;
  const auto is_held = [&](InodeId inode) {
    return std::ranges::binary_search(reports.held_inodes, inode);
  };
  if (std::erase_if(orphans, is_held) > 0) {
    record_coverage("session.orphan_held");
    has_held_orphans_ = true;
  }
}

Task<Status> OrphanReclaimer::exclude_files_created_in(const std::set<InodeId>& directories,
                                                       std::vector<InodeId>& orphans) {
  std::vector<InodeId> remaining_orphans;
  for (size_t index = 0; index < orphans.size(); ++index) {
    const InodeId inode = orphans[index];
    const auto check_parent = [&](storage::View& view) -> Result<bool> {
      const Result<InodeRow> row = load_inode(view, inode);
      return row && directories.contains(row->parent);
    };
    CO_ASSIGN_OR_RETURN(const bool is_held,
                        co_await leader_.get_leadership().evaluate_step(check_parent));
    if (!is_held) remaining_orphans.push_back(inode);
    // A step on cached rows does not return to the event loop.
    if (index % kOrphansPerCommit == 0) co_await sleep_for(Duration());
  }
  has_held_orphans_ |= remaining_orphans.size() < orphans.size();
  orphans = std::move(remaining_orphans);
  co_return Status();
}

Task<Result<std::vector<InodeId>>> OrphanReclaimer::exclude_files_held_by_creator(
    std::span<const InodeId> orphans) {
  std::set<InodeId> remaining_orphans;
  std::map<ShardId, nfs::FindHeldInodesRequest> requests;
  const bool keeps_temporary_files =
      leader_.get_router().get_map().feature_version >= kFeatureVersion5 &&
      !is_almost_full(leader_);
  for (const InodeId inode : orphans) {
    const auto make_query = [&](storage::View& view) -> Result<std::optional<nfs::HoldQuery>> {
      const Result<InodeRow> row = load_inode(view, inode);
      if (!row || !row->creating_open) return std::nullopt;
      const auto [client, slot, sequence] = *row->creating_open;
      const auto orphan = view.get_row<OrphanRow>(Key(Table::kOrphan, inode.value));
      const SessionId remover = keeps_temporary_files && orphan ? orphan->remover : SessionId();
      const bool is_other_remover =
          remover != client && get_home_shard(remover) == get_home_shard(client);
      return nfs::HoldQuery{inode,
                            {client, slot, sequence},
                            remover == client,
                            is_other_remover ? remover : SessionId()};
    };
    CO_ASSIGN_OR_RETURN(const auto query,
                        co_await leader_.get_leadership().evaluate_step(make_query));
    if (query) {
      requests[get_home_shard(query->open_id.session)].queries.push_back(*query);
    } else {
      remaining_orphans.insert(inode);
    }
  }
  for (const auto& [home_shard, request] : requests) {
    const auto held_inodes = co_await leader_.get_router().call_leader(home_shard, request);
    if (!held_inodes) continue;
    for (const nfs::HoldQuery& query : request.queries) remaining_orphans.insert(query.inode);
    for (const InodeId inode : *held_inodes) remaining_orphans.erase(inode);
  }
  has_held_orphans_ |= remaining_orphans.size() < orphans.size();
  co_return std::vector(remaining_orphans.begin(), remaining_orphans.end());
}

// Only a file that was created as anonymous can get a link while it is an orphan.
bool OrphanReclaimer::needs_another_cycle(InodeId inode, const InodeRow& row) const {
  if (row.anonymous_state == AnonymousState::kNeverAnonymous) return false;
  // The link may be committed at its directory's shard, and the file already closed.
  if (leader_.get_locks().has_intent(make_inode_claim(inode))) return true;
  if (row.anonymous_state == AnonymousState::kAwaitsLink) return false;
  // The cycle's reports may be older than the link, through which a session has opened the file.
  const auto deferred = deferred_inodes_.find(inode);
  return deferred == deferred_inodes_.end() || deferred->second != row.change_counter;
}

Task<Status> OrphanReclaimer::reclaim_inodes(std::span<const InodeId> inodes) {
  storage::Leadership& leadership = leader_.get_leadership();
  std::vector<file::EditOutcome> outcomes;
  storage::StepReceipt receipt;
  while (!inodes.empty()) {
    co_await leader_.get_space().wait_for_credit();
    // A step copies inline data to the history of snapshots, and is charged only afterwards.
    const size_t step_size =
        leader_.get_router().get_write_limit().is_unlimited() ? kOrphansPerStep : 1;
    const std::span<const InodeId> batch = inodes.first(std::min(step_size, inodes.size()));
    inodes = inodes.subspan(batch.size());
    std::map<InodeId, uint64_t> newly_deferred_inodes;
    const auto reclaim_batch = [&](storage::View& view) -> Result<file::EditOutcome> {
      file::EditOutcome outcome;
      for (const InodeId inode : batch) {
        if (retained_inodes_.contains(inode)) continue;
        std::optional<InodeRow> row = view.get_row<InodeRow>(make_inode_key(inode));
        if (leader_.get_router().get_map().awaits_link_repair) {
          has_held_orphans_ = true;
          continue;
        }
        if (row && row->link_count == 0 && needs_another_cycle(inode, *row)) {
          has_held_orphans_ = true;
          if (row->anonymous_state == AnonymousState::kWasLinked)
            newly_deferred_inodes[inode] = row->change_counter;
          continue;
        }
        view.erase_row(Key(Table::kOrphan, inode.value));
        // An anonymous file may have been linked and removed since the cycle listed it.
        if (!row || !row->is_orphan()) continue;
        file::reclaim_inode(view, inode, std::move(*row), leader_.get_options().files, outcome);
      }
      return outcome;
    };
    Result<file::EditOutcome> result = co_await leadership.evaluate_step(reclaim_batch, &receipt);
    // The history of very fragmented blocks can exceed a step, until its snapshots are deleted.
    if (has_error(result, ErrorCode::kValueTooLarge)) {
      record_coverage("session.reclamation_exceeds_step");
      has_held_orphans_ = true;
      continue;
    }
    CO_ASSIGN_OR_RETURN(outcomes.emplace_back(), std::move(result));
    for (const InodeId inode : batch) deferred_inodes_.erase(inode);
    deferred_inodes_.merge(newly_deferred_inodes);
  }
  CO_RETURN_IF_ERROR(co_await leadership.confirm_step(receipt));
  record_coverage("session.orphan_reclaimed");
  for (const file::EditOutcome& outcome : outcomes) {
    maintenance_.handle_outcome(outcome);
  }
  co_return Status();
}

}  // namespace reelfs::metadata::session
