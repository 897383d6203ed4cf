// Checks of the chunk servers for status and fsck. They need the administrator or the node role.
#pragma once

#include <cstdint>
#include <set>
#include <vector>

#include "chunk/erasure/stripe.h"
#include "chunk/messages.h"
#include "rpc/endpoint.h"
#include "topology/cluster_map.h"
#include "topology/shard_router.h"

namespace reelfs::chunk {

inline constexpr Duration kDefaultInspectionTimeout = 20s;

struct DegradedGroup {
  ChunkGroupId group;
  std::vector<StorageTarget> unreachable_members;
  // Members that lack a referenced chunk, or could not compare themselves with a reachable member.
  std::vector<StorageTarget> incomplete_members;
};

// Makes every node compare its chunks with those of its groups' members, and returns the groups
// that are not fully replicated. Writes in progress and garbage do not count as differences.
Task<std::vector<DegradedGroup>> find_degraded_groups(rpc::Endpoint& endpoint, ClusterMap map,
                                                      Duration timeout = kDefaultInspectionTimeout);

// The handovers whose successor lacks no chunk that a reachable disk lists.
struct CopiedHandovers {
  // The predecessors cannot have other chunks, or the administrator has accepted their loss.
  std::set<Handover> finished;
  // A predecessor that is unreachable, is faulty or has an unread range may have other chunks. See
  // audit_handovers.
  std::set<Handover> unproven;
  // `unproven`, and those that would be in it if their successor were complete.
  std::set<Handover> awaiting_audit;
};

Task<CopiedHandovers> find_copied_handovers(ShardRouter& router,
                                            std::shared_ptr<const ClusterMap> map,
                                            UnhealthyDisks unhealthy_disks);

struct CopyReport {
  StorageTarget target;
  CopyState state = CopyState::kUnreachable;
  // True if the part is intact on the member or a predecessor, or if one of those did not answer
  // and has not been removed.
  bool may_exist = false;
};

// Reads every copy or fragment of `chunks` at its node and verifies its checksums. Returns, for
// each chunk in order, one report per member of its group; none if the group does not exist. An
// intact part on a leaving member stands for the one that its successor has yet to receive. See
// VerifyChunksRequest for `maximum_scrub_age`.
Task<std::vector<std::vector<CopyReport>>> verify_chunk_copies(
    rpc::Endpoint& endpoint, ClusterMap map, std::vector<ChunkReference> chunks,
    Duration timeout = kDefaultInspectionTimeout, Duration maximum_scrub_age = {});

// Returns true if too few holders can read some block of `slices`. These are one or more slices of
// one chunk, and `reports` is its result of verify_chunk_copies. A holder that does not answer is
// assumed to have every block.
Task<bool> has_lost_block(rpc::Endpoint& endpoint, std::shared_ptr<const ClusterMap> map,
                          std::vector<ChunkSlice> slices, std::vector<CopyReport> reports);

}  // namespace reelfs::chunk
