#pragma once

#include "metadata/refusals.h"
#include "metadata/shard_leader.h"

namespace reelfs::metadata {

Task<Result<rpc::Empty>> record_refusal(ShardLeader& leader, RefuseRequest request);

}  // namespace reelfs::metadata
