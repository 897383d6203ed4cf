#include "metadata/repair/handlers.h"

#include "metadata/file/leader_state.h"
#include "metadata/session/leader_state.h"

namespace reelfs::metadata::repair {
namespace {

Task<Result<bool>> purge_session(ShardLeader& leader, PurgeSessionRequest request) {
  return leader.get_sessions().get_fence().repeat_purge(request.session);
}

Task<Result<bool>> replace_chunk(ShardLeader& leader, ReplaceChunkRequest request) {
  return leader.get_files().get_maintenance().replace_chunk(
      {get_live_inode(request.chunk.id.inode), request.block_index}, request.chunk);
}

Task<Result<rpc::Empty>> acknowledge_mixed_file(ShardLeader& leader,
                                                AcknowledgeMixedFileRequest request) {
  return leader.get_leadership().execute_step([request](storage::View& view) -> Result<rpc::Empty> {
    view.erase_row(Key(Table::kMixedFile, request.inode.value));
    return rpc::Empty();
  });
}

}  // namespace

void register_handlers(MetadataService& service) {
  service.register_handler(&repair_links, PeerRole::kAdministrator);
  service.register_handler(&repair_partition, PeerRole::kAdministrator);
  service.register_handler(&repair_blocks, PeerRole::kAdministrator);
  service.register_handler(&purge_session, PeerRole::kAdministrator);
  service.register_handler(&replace_chunk, PeerRole::kAdministrator);
  service.register_handler(&acknowledge_mixed_file, PeerRole::kAdministrator);
}

}  // namespace reelfs::metadata::repair
