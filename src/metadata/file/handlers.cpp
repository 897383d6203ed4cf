#include "metadata/file/handlers.h"

#include "metadata/attributes/extended_attributes.h"
#include "metadata/content/data_operations.h"
#include "metadata/file/leader_state.h"
#include "metadata/lock/lock_operations.h"
#include "metadata/maintenance/chunk_references.h"
#include "metadata/service.h"

namespace reelfs::metadata::file {
namespace {

Task<Result<std::vector<chunk::ChunkVerdict>>> find_unreferenced_chunks(
    ShardLeader& leader, chunk::FindUnreferencedChunksRequest request) {
  return leader.get_files().get_classifier().classify_chunks(std::move(request));
}

Task<Result<chunk::UploadFence>> fence_uploads(ShardLeader& leader,
                                               chunk::FenceUploadsRequest request) {
  return leader.get_files().get_classifier().fence_uploads(request);
}

Task<Result<WriteEpoch>> serve_write_epoch(ShardLeader& leader, GetWriteEpochRequest request) {
  leader.get_files().get_classifier().record_writer();
  return get_write_epoch(leader, request);
}

Task<Result<bool>> check_snapshots(ShardLeader& leader, MaySnapshotHaveRequest request) {
  co_return leader.get_space().may_snapshot_have(request.inode);
}

}  // namespace

void register_handlers(MetadataService& service) {
  service.register_handler(&read_layout);
  service.register_handler(&commit_write);
  service.register_handler(&serve_write_epoch);
  service.register_handler(&allocate_range);
  service.register_handler(&check_snapshots);
  service.register_handler(&seek_offset);
  service.register_handler(&read_symlink);
  service.register_handler(&find_unreferenced_chunks, PeerRole::kAdministrator);
  service.register_handler(&list_chunk_references, PeerRole::kAdministrator);
  service.register_handler(&fence_uploads, PeerRole::kAdministrator);
  service.register_handler(&set_lock);
  service.register_handler(&test_lock);
  service.register_handler(&get_extended_attribute);
  service.register_handler(&list_extended_attributes);
  service.register_handler(&set_extended_attribute);
}

}  // namespace reelfs::metadata::file
