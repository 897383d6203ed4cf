#include "metadata/space_admission.h"

#include "metadata/service.h"

namespace reelfs::metadata {

Status check_available_space(const ShardLeader& leader, uint64_t byte_count) {
  const ShardRouter& router = leader.get_router();
  if (const auto available_bytes = router.get_available_bytes();
      available_bytes && *available_bytes < byte_count) {
    return make_error(ErrorCode::kNoSpace, "the cluster has {} bytes available", *available_bytes);
  }
  if (!leader.get_leadership().is_low_on_space()) return {};
  const bool can_move =
      leader.get_leadership().has_healthy_successor() || router.can_bypass_full_disks();
  return make_error(can_move ? ErrorCode::kUnavailable : ErrorCode::kNoSpace,
                    "the disk of node {} is full", router.get_own_node());
}

bool is_space_shortage_unconfirmed(const ShardLeader& leader) {
  return leader.get_router().get_available_bytes() == 0 && !leader.get_service().is_own_disk_full();
}

Task<> confirm_space_shortage(const ShardLeader& leader) {
  // A node's measurement and its next report. It is below kDefaultShardTimeout.
  constexpr Duration kSpaceReportLatency = 1500ms;
  constexpr Duration kSpaceReportPollInterval = 50ms;
  const TimePoint deadline = get_loop().get_time() + kSpaceReportLatency;
  while (leader.get_router().get_available_bytes() == 0 && get_loop().get_time() < deadline) {
    co_await sleep_for(kSpaceReportPollInterval);
  }
}

}  // namespace reelfs::metadata
