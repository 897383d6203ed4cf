#include "chunk/maintenance/anti_entropy.h"

#include "chunk/maintenance/group_comparison.h"
#include "chunk/validation.h"

namespace reelfs::chunk {
namespace {

Task<Status> reject_missing_chunks(ChunkList /*chunks*/) {
  co_return make_error(ErrorCode::kNotFound);
}

}  // namespace

Task<> AntiEntropy::run_rounds_forever() {
  const MaintenanceOptions& options = context_.options;
  Duration retry_delay = options.repair_retry_delay;
  while (true) {
    is_round_scheduled_ = false;
    const MapVersion version = context_.peers.get_map().version;
    const bool is_complete = co_await run_round();
    const TimePoint next_round_time =
        get_loop().get_time() + (is_complete ? options.repair_period : retry_delay);
    retry_delay =
        is_complete ? options.repair_retry_delay : std::min(2 * retry_delay, options.repair_period);
    do {
      co_await sleep_for(options.poll_period);
    } while (!is_round_scheduled_ && context_.peers.get_map().version == version &&
             get_loop().get_time() < next_round_time);
  }
}

Task<bool> AntiEntropy::run_round() {
  GroupComparison comparison(context_, std::bind_front(&AntiEntropy::restore_chunks, this));
  const std::set<ChunkGroupId> failed_groups = co_await comparison.compare_groups(
      list_groups_of_node(context_.peers.get_map(), context_.peers.get_own_node()), {});
  const bool is_handed_over = co_await handover_.hand_over_groups();
  co_return failed_groups.empty() && is_handed_over;
}

Task<Status> AntiEntropy::restore_chunks(ChunkList chunks) {
  co_return co_await repairer_.restore_chunks(chunks);
}

Task<Result<std::vector<ChunkGroupId>>> AntiEntropy::find_incomplete_groups(
    FindIncompleteGroupsRequest request) {
  CO_RETURN_IF_ERROR(check_list_length(request.groups.size()));
  GroupComparison comparison(context_, reject_missing_chunks);
  std::set<ChunkGroupId> groups =
      co_await comparison.compare_groups(request.groups, std::move(request.unreachable_nodes));
  if (!groups.empty()) schedule_round();
  for (const ChunkGroupId group : request.groups) {
    // With a stale map this node has compared itself with the wrong nodes.
    if (!is_group_member(context_.peers.get_map(), group, context_.peers.get_own_node()) ||
        repairer_.has_unrepaired_copy(group)) {
      groups.insert(group);
    }
  }
  co_return std::vector(groups.begin(), groups.end());
}

}  // namespace reelfs::chunk
