#include "raft/host/snapshot_sender.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "runtime/test_hooks.h"
#include "runtime/wait_list.h"

namespace reelfs::raft {
namespace {

// Limits the transfers that are not stalled, and also the transfers to each recipient.
constexpr size_t kMaximumTransfersPerLane = 2;
constexpr Duration kChunkRetryDelay = 50ms;
// With kSnapshotChunkTimeout, this allows the recipient two minutes for one step.
constexpr int kMaximumChunkAttempts = 60;
// Applies while another follower of the group, with a healthy disk, waits for its transfer.
constexpr int kMaximumContendedChunkAttempts = 5;
constexpr Duration kTransferRetryDelay = 500ms;

}  // namespace

bool SnapshotSender::is_snapshot_needed(Member follower, Term term) const {
  const Leader* leader = core_.get_leader();
  if (leader == nullptr || core_.get_term() != term) return false;
  const Progress* progress = leader->find_follower(follower);
  return progress != nullptr && progress->needs_snapshot;
}

bool SnapshotSender::can_start_transfer(const Progress& follower) const {
  if (!follower.needs_snapshot || !follower.is_reachable()) return false;
  const size_t transfer_count =
      std::ranges::count_if(context_.snapshot_transfers, [&](const auto& entry) {
        return !entry.second.is_stalled || entry.second.recipient == follower.member.node;
      });
  return transfer_count < kMaximumTransfersPerLane;
}

bool SnapshotSender::has_waiting_healthy_follower() const {
  const Leader* leader = core_.get_leader();
  return leader != nullptr &&
         std::ranges::any_of(leader->get_followers(), [this](const Progress& follower) {
           return follower.member != follower_ && follower.can_lead && can_start_transfer(follower);
         });
}

void SnapshotSender::advance_tick() {
  if (!scope_.is_empty() && !is_snapshot_needed(follower_, term_)) scope_.cancel_tasks();
  const Leader* leader = core_.get_leader();
  if (leader == nullptr || !scope_.is_empty()) return;
  std::optional<Member> recipient;
  for (const Progress& follower : leader->get_followers()) {
    // The previous recipient comes last, so that its failures do not starve the others.
    if (can_start_transfer(follower) && (!recipient || *recipient == follower_)) {
      recipient = follower.member;
    }
  }
  if (!recipient) return;
  follower_ = *recipient;
  term_ = core_.get_term();
  scope_.spawn_task(run_transfer());
}

Task<> SnapshotSender::run_transfer() {
  const Result<LogIndex> index = co_await send_snapshot();
  if (!index) {
    spdlog::info("snapshot transfer failed: shard_id={} node_id={}: {}", shard_.value,
                 follower_.node.value, describe_error(index.error()));
    co_await sleep_for(kTransferRetryDelay);
  } else if (is_snapshot_needed(follower_, term_)) {
    record_coverage("raft.send_snapshot");
    core_.get_leader()->record_snapshot_sent(follower_, *index);
    context_.schedule_flush(shard_);
  }
}

Task<Result<LogIndex>> SnapshotSender::send_snapshot() {
  context_.snapshot_transfers[shard_] = {follower_.node};
  const absl::Cleanup release_transfer = [this] {
    context_.snapshot_transfers.erase(shard_);
    snapshot_index_.reset();
  };
  CO_ASSIGN_OR_RETURN(const std::unique_ptr<SnapshotReader> reader,
                      co_await state_machine_.open_snapshot());
  const LogIndex index = reader->get_index();
  if (index < core_.get_log().get_base().index) {
    co_return make_error(ErrorCode::kConflict, "the log was compacted beyond index={}", index);
  }
  snapshot_index_ = index;
  SnapshotChunk chunk{.shard = shard_,
                      .recipient_disk = follower_.disk,
                      .term = term_,
                      .transfer = SnapshotTransferId(get_loop().generate_random()),
                      .metadata = core_.get_log().describe_prefix(index)};
  for (;; ++chunk.sequence) {
    CO_ASSIGN_OR_RETURN(chunk.content, co_await reader->read_chunk());
    CO_RETURN_IF_ERROR(co_await send_chunk(chunk));
    if (!chunk.content) co_return index;
    if (is_snapshot_needed(follower_, term_))
      core_.get_leader()->record_snapshot_progress(follower_);
  }
}

Task<Status> SnapshotSender::send_chunk(const SnapshotChunk& chunk) {
  for (int attempt = 1;; ++attempt) {
    rpc::Channel* channel = context_.peers.find_bulk_channel(follower_.node);
    // An overloaded recipient is often silent. One with another disk refuses the chunk.
    if (channel == nullptr)
      co_return make_error(ErrorCode::kUnavailable, "the follower's address is unknown");
    Result<rpc::Empty> result = co_await channel->call(chunk, kSnapshotChunkTimeout);
    context_.snapshot_transfers.at(shard_).is_stalled = !result;
    if (result) co_return Status();
    const bool is_retriable =
        has_error(result, ErrorCode::kUnavailable) || has_error(result, ErrorCode::kTimeout);
    const bool should_yield =
        attempt >= kMaximumContendedChunkAttempts && has_waiting_healthy_follower();
    if (!is_retriable || should_yield || attempt == kMaximumChunkAttempts) {
      co_return make_error(std::move(result.error()));
    }
    co_await sleep_for(kChunkRetryDelay);
  }
}

}  // namespace reelfs::raft
