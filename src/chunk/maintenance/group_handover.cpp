#include "chunk/maintenance/group_handover.h"

#include <algorithm>

#include "chunk/erasure/stripe.h"
#include "runtime/backoff.h"
#include "runtime/test_hooks.h"
#include "topology/repair_priority.h"

namespace reelfs::chunk {

Task<> GroupHandover::hand_over_forever() {
  const MaintenanceOptions& options = context_.options;
  Backoff backoff(options.repair_retry_delay, options.repair_period);
  while (true) {
    const MapVersion version = context_.peers.get_map().version;
    const bool is_complete = co_await hand_over_groups();
    const TimePoint next_round_time =
        get_loop().get_time() + (is_complete ? options.repair_period : backoff.take_delay());
    if (is_complete) backoff.reset_delay();
    do {
      co_await sleep_for(options.poll_period);
    } while (context_.peers.get_map().version == version &&
             get_loop().get_time() < next_round_time);
  }
}

Task<bool> GroupHandover::hand_over_groups() {
  const Peers& peers = context_.peers;
  // The controller has yet to see the node return, and to give its disks their indexes back.
  if (get_target_state(peers.get_map(), {peers.get_own_node()}) == NodeState::kDead)
    co_return false;
  bool is_complete = true;
  for (const ChunkGroupId group : context_.store.list_groups()) {
    // A group that the map lacks is newer than the map.
    const std::vector<StorageTarget> holders = list_holder_targets(peers.get_map(), group);
    if (holders.empty() || std::ranges::count(holders, context_.own_target) > 0) continue;
    const Status status = co_await context_.visit_chunks(
        context_.own_target, {group}, std::bind_front(&GroupHandover::hand_over_page, this));
    is_complete &= status.has_value() && context_.store.get_group_digest(group) == 0;
  }
  co_return is_complete;
}

Task<Status> GroupHandover::hand_over_page(ChunkList chunks) {
  const auto verdicts = co_await context_.query_verdicts(chunks, false);
  ChunkList garbage;
  ChunkList live_chunks;
  for (size_t index = 0; index < chunks.size(); ++index) {
    (verdicts[index] == ChunkVerdict::kUnreferenced ? garbage : live_chunks)
        .push_back(chunks[index]);
  }
  CO_RETURN_IF_ERROR(co_await context_.store.delete_chunks(std::move(garbage)));
  co_return co_await throttle_.process_chunks(
      live_chunks, std::bind_front(&GroupHandover::hand_over_chunk, this));
}

Task<Status> GroupHandover::hand_over_chunk(ChunkReference chunk) {
  const ChunkGroupInfo group =
      context_.peers.get_map().chunk_groups.at(get_map_group(chunk.group).value);
  if (is_group_member(context_.peers.get_map(), chunk.group, context_.own_target)) {
    co_return make_error(ErrorCode::kConflict, "the disk has rejoined chunk group {}", chunk.group);
  }
  // This may be the only reachable copy, so one failed member does not deprive the others.
  bool is_on_all_members = true;
  bool is_on_any_member = false;
  const auto is_receiving = [&](StorageTarget member) {
    return is_receiving_member(context_.peers.get_map(), chunk.group, member);
  };
  std::vector<StorageTarget> members = list_member_targets(context_.peers.get_map(), chunk.group);
  std::ranges::partition(members, std::not_fn(is_receiving));
  for (const StorageTarget member : members) {
    // A successor fetches the chunk from the other members, and would store it twice.
    const bool may_write = !is_on_any_member || !is_receiving(member);
    const Status status = co_await ensure_copy(member, chunk, group, may_write);
    if (has_error(status, ErrorCode::kConflict)) co_return status;
    is_on_all_members &= status.has_value();
    is_on_any_member |= status.has_value();
  }
  if (!is_on_all_members && is_bug_planted("chunk.handover_accepts_other_index")) {
    is_on_all_members =
        (co_await ensure_copy(group.get_member_target(1), get_sibling_fragment(chunk, 1), group,
                              /*may_write=*/true))
            .has_value();
  }
  // If the disk has rejoined meanwhile, a former member may have relied on this copy.
  if (!is_on_all_members ||
      is_group_member(context_.peers.get_map(), chunk.group, context_.own_target))
    co_return Status();
  record_coverage("chunk.handed_over");
  CO_RETURN_IF_ERROR(co_await context_.store.delete_chunks({chunk}));
  co_return Status();
}

Task<Status> GroupHandover::ensure_copy(StorageTarget member, ChunkReference chunk,
                                        const ChunkGroupInfo& group, bool may_write) {
  const PeerPath path = context_.peers.get_repair_path(member);
  const Duration timeout = context_.options.call_timeout;
  CO_ASSIGN_OR_RETURN(
      const bool has_copy,
      co_await path.call(ConfirmCopyRequest{chunk, group.members, member.disk, group.member_disks},
                         timeout));
  if (has_copy) co_return Status();
  if (!may_write) co_return make_error(ErrorCode::kNotFound);
  CO_ASSIGN_OR_RETURN(Bytes data, co_await context_.store.read_chunk(chunk, 0, chunk.size));
  CO_ASSIGN_OR_RETURN(std::optional<ChunkLabel> label, co_await context_.store.find_label(chunk));
  CO_RETURN_IF_ERROR(
      co_await path.call(WriteChunkRequest{chunk, group.members, std::move(data), member.disk,
                                           group.member_disks, std::move(label)},
                         timeout));
  co_return Status();
}

}  // namespace reelfs::chunk
