// The shard's side of the reads from which coordinators build plans.
#pragma once

#include "metadata/messages.h"

namespace reelfs::metadata {

class ShardLeader;

Task<Result<rpc::Empty>> probe_shard(ShardLeader& leader, ProbeShardRequest request);
Task<Result<EntryState>> peek_entry(ShardLeader& leader, PeekEntryRequest request);
Task<Result<InodeSnapshot>> peek_inode(ShardLeader& leader, PeekInodeRequest request);
Task<Result<DirectoryLayout>> read_directory_layout(ShardLeader& leader,
                                                    GetDirectoryLayoutRequest request);
Task<Result<ParentPointer>> read_parent(ShardLeader& leader, ReadParentRequest request);
Task<Result<RequestHistory>> find_reply(ShardLeader& leader, FindReplyRequest request);

}  // namespace reelfs::metadata
