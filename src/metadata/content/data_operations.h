// The shard's side of the operations on file content.
#pragma once

#include "metadata/file/messages.h"
#include "protocol/inode_operations.h"
#include "runtime/task.h"

namespace reelfs::metadata {
class ShardLeader;
}

namespace reelfs::metadata::file {

Task<Result<FileLayout>> read_layout(ShardLeader& leader, ReadLayoutRequest request);
Task<Result<WriteResponse>> commit_write(ShardLeader& leader, CommitWriteRequest request);
Task<Result<WriteEpoch>> get_write_epoch(ShardLeader& leader, GetWriteEpochRequest request);
Task<Result<Attributes>> allocate_range(ShardLeader& leader, AllocateRequest request);
Task<Result<uint64_t>> seek_offset(ShardLeader& leader, SeekRequest request);
Task<Result<std::string>> read_symlink(ShardLeader& leader, ReadSymlinkRequest request);

}  // namespace reelfs::metadata::file
