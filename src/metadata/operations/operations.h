// The mutations that may span shards. The gateway has validated their arguments.
#pragma once

#include "metadata/shard_leader.h"
#include "protocol/conditional_operations.h"
#include "protocol/inode_operations.h"
#include "protocol/namespace_operations.h"

namespace reelfs::metadata {

// If the name exists, the response's attributes have only the inode and its type.
Task<Result<CreateResponse>> create_entry(ShardLeader& leader, CreateRequest request);
Task<Result<Attributes>> link_entry(ShardLeader& leader, LinkRequest request);
Task<Result<rpc::Empty>> remove_entry(ShardLeader& leader, RemoveRequest request);
Task<Result<rpc::Empty>> rename_entry(ShardLeader& leader, RenameRequest request);
Task<Result<rpc::Empty>> remove_expected_directory(ShardLeader& leader,
                                                   RemoveExpectedDirectoryRequest request);
Task<Result<rpc::Empty>> replace_expected_directory(ShardLeader& leader,
                                                    ReplaceExpectedDirectoryRequest request);
Task<Result<rpc::Empty>> replace_expected_file(ShardLeader& leader,
                                               ReplaceExpectedFileRequest request);
// The response for a directory has has_partial_times set.
Task<Result<Attributes>> set_attributes(ShardLeader& leader, SetAttributesRequest request);

}  // namespace reelfs::metadata
