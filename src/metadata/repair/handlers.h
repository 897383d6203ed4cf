#pragma once

#include "metadata/repair/messages.h"
#include "metadata/service.h"

namespace reelfs::metadata::repair {

Task<Result<LinkChanges>> repair_links(ShardLeader& leader, RepairLinksRequest request);
Task<Result<bool>> repair_partition(ShardLeader& leader, RepairPartitionRequest request);
Task<Result<bool>> repair_blocks(ShardLeader& leader, RepairBlocksRequest request);

void register_handlers(MetadataService& service);

}  // namespace reelfs::metadata::repair
