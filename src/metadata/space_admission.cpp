#include "metadata/space_admission.h"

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

}  // namespace reelfs::metadata
