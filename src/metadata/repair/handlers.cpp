#include "metadata/repair/handlers.h"

#include "metadata/session/leader_state.h"

namespace reelfs::metadata::repair {
namespace {

Task<Result<bool>> purge_session(ShardLeader& leader, PurgeSessionRequest request) {
  return leader.get_sessions().get_fence().repeat_purge(request.session);
}

}  // namespace

void register_handlers(MetadataService& service) {
  service.register_handler(&repair_links, PeerRole::kAdministrator);
  service.register_handler(&repair_partition, PeerRole::kAdministrator);
  service.register_handler(&repair_blocks, PeerRole::kAdministrator);
  service.register_handler(&purge_session, PeerRole::kAdministrator);
}

}  // namespace reelfs::metadata::repair
