#include "metadata/refusals.h"

#include "metadata/directory_router.h"

namespace reelfs::metadata {

Task<Result<rpc::Empty>> send_refusal(ShardRouter& router, DirectoryRouter& directory_router,
                                      RefuseRequest request) {
  const InodeId inode = request.target.inode;
  // No mutation of a snapshot reaches a shard.
  if (is_snapshot_inode(inode)) co_return make_error(std::move(request.error));
  if (request.target.name.empty())
    co_return co_await router.call_leader(get_home_shard(inode), std::move(request));
  const NameHash hash = directory_router.hash_entry({inode, request.target.name}).hash;
  co_return co_await directory_router.call_partition(inode, hash, std::move(request));
}

}  // namespace reelfs::metadata
