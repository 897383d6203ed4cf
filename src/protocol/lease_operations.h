// Leases let a client cache what it reads and stay linearizable.
//
// Nothing that a lease covers changes until every holder has acknowledged a recall or its lease has
// expired. A client may cache the reply to any read that it sends after it has received a grant.
#pragma once

#include <optional>
#include <vector>

#include "protocol/permissions.h"
#include "rpc/method.h"

namespace reelfs {

// A holder counts this time on its own monotonic clock, from before it sends its request.
inline constexpr Duration kLeaseDuration = 1s;
// How long grantors wait for a silent holder. The margin allows for clock rates that differ by 10%.
inline constexpr Duration kLeaseExpiryWait = kLeaseDuration * 11 / 10;

// What a lease on a directory covers.
enum class LeaseScope : uint8_t {
  // Its names, misses, permissions and attributes, and the attributes and content of the files that
  // were created in it (Attributes::parent) on the granting shards.
  kContent,
  // Its permissions, and the names of the subdirectories that exist.
  kPath,
};

// Returns `function.operator()<scope>()`, which selects the message types of that scope.
template <typename Function>
auto visit_lease_scope(LeaseScope scope, Function function) {
  return scope == LeaseScope::kContent ? function.template operator()<LeaseScope::kContent>()
                                       : function.template operator()<LeaseScope::kPath>();
}

struct LeaseKey {
  InodeId directory;
  LeaseScope scope = LeaseScope::kContent;

  friend auto operator<=>(const LeaseKey&, const LeaseKey&) = default;
  template <typename Hash>
  friend Hash AbslHashValue(Hash hash,
                            const LeaseKey& key) {  // NOLINT(readability-identifier-naming)
    return Hash::combine(std::move(hash), key.directory, key.scope);
  }
};

// Returns the directory whose content lease covers an inode. `parent` is Attributes::parent.
constexpr InodeId get_lease_directory(InodeId inode, FileType type, InodeId parent) {
  return type == FileType::kDirectory ? inode : parent;
}

// Random identities.
using LeaseHolderId = StrongId<struct LeaseHolderIdTag, uint64_t>;
using RecallId = StrongId<struct RecallIdTag, uint64_t>;

// Names a period without changes on one shard. It is never reused.
struct LeaseEpoch {
  ShardId shard;
  Term term;
  uint64_t counter = 0;

  friend bool operator==(const LeaseEpoch&, const LeaseEpoch&) = default;
};

struct LeaseGrant {
  // One per partition. If they equal those of an earlier grant, nothing has changed since then.
  std::vector<LeaseEpoch> epochs;
  // Absent if the directory has been removed.
  std::optional<Permissions> permissions;
};

// The response is empty if the directory has changed recently. The holder must poll the same lane
// for kLeaseDuration, and discard a grant if a recall of the directory arrives before it.
// A recall names no scope, so a client uses one holder id per scope.
template <LeaseScope kScope>
struct AcquireScopedLeaseRequest {
  static constexpr MethodId kMethod{kScope == LeaseScope::kContent ? 350 : 352};
  using Response = std::optional<LeaseGrant>;

  LeaseHolderId holder;
  InodeId directory;
  RequestProofs proofs;
};
using AcquireLeaseRequest = AcquireScopedLeaseRequest<LeaseScope::kContent>;
using AcquirePathLeaseRequest = AcquireScopedLeaseRequest<LeaseScope::kPath>;

struct LeaseRecall {
  RecallId id;
  InodeId directory;
};

// Acknowledges recalls, and returns the holder's other recalls as soon as there are any.
struct PollRecallsRequest {
  static constexpr MethodId kMethod{351};
  static constexpr Duration kMaximumWait = 2s;
  static constexpr size_t kMaximumRecallCount = 65536;
  using Response = std::vector<LeaseRecall>;

  LeaseHolderId holder;
  std::vector<RecallId> acknowledged_recalls;
  // Gives up all leases for ever, and returns at once.
  bool is_final = false;
};

}  // namespace reelfs
