#pragma once

#include "metadata/links/messages.h"
#include "metadata/shard_leader.h"

namespace reelfs::metadata {

Task<Result<InodeId>> read_link_directory(ShardLeader& leader, ReadLinkDirectoryRequest request);
Task<Result<LinkPage>> read_links(ShardLeader& leader, ReadLinksRequest request);
Task<Result<std::vector<InodeId>>> find_unrecorded_links(ShardLeader& leader,
                                                         FindUnrecordedLinksRequest request);
Task<Result<bool>> backfill_links(ShardLeader& leader, BackfillLinksRequest request);

}  // namespace reelfs::metadata
