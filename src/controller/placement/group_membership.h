// Changes of the members of a chunk group, which keep its vectors consistent and minimal.
#pragma once

#include "topology/cluster_map.h"

namespace reelfs::controller {

void append_member(ChunkGroupInfo& group, StorageTarget target);
// Makes `target` hand its chunks over to member `successor_index`.
void append_leaving_member(ChunkGroupInfo& group, StorageTarget target, size_t successor_index);
// Gives a disk a new name among the members and the leaving members.
void rename_target(ChunkGroupInfo& group, StorageTarget old_target, StorageTarget new_target);
// Starts the handover of member `index` to `successor`.
void replace_member(ChunkGroupInfo& group, size_t index, StorageTarget successor);
// Forgets the leaving members of member `index`.
void finish_handover(ChunkGroupInfo& group, size_t index);

}  // namespace reelfs::controller
