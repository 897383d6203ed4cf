// The locks of one shard leader. They order transactions; they are not file locks.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <array>
#include <boost/intrusive/set.hpp>
#include <compare>
#include <cstdint>
#include <utility>

#include "base/result.h"
#include "runtime/task.h"
#include "runtime/wait_list.h"

namespace reelfs::metadata {

enum class LockScope : uint8_t {
  // Queues the requests for one name before they read. Transactions never claim it.
  kPlanning,
  kEntry,
  // Shared by every claim on an entry of the partition.
  kPartition,
  kInode,
  // A directory's parent pointer.
  kParent,
  // The home shard's copy of one partition's counters.
  kIdleCounters,
};

struct LockKey {
  LockScope scope = LockScope::kInode;
  InodeId inode;
  // A name hash or shard id, for scopes that have several keys per inode.
  uint64_t qualifier = 0;

  friend auto operator<=>(const LockKey&, const LockKey&) = default;
  template <typename State>
  friend State AbslHashValue(State state,  // NOLINT(readability-identifier-naming)
                             const LockKey& key) {
    return State::combine(std::move(state), key.scope, key.inode, key.qualifier);
  }
};

enum class LockMode : uint8_t { kExclusive, kShared };

struct LockClaim {
  LockKey key;
  LockMode mode = LockMode::kShared;

  friend auto operator<=>(const LockClaim&, const LockClaim&) = default;
};

inline LockClaim make_inode_claim(InodeId inode, LockMode mode = LockMode::kShared) {
  return {{LockScope::kInode, inode}, mode};
}

using LockClaims = absl::InlinedVector<LockClaim, 6>;

// The priority of an operation. A smaller value is older and wins conflicts. Retries keep it.
struct Age {
  WallTime start_time;
  uint64_t tie_breaker = 0;

  friend auto operator<=>(const Age&, const Age&) = default;
};

enum class WaitPolicy : uint8_t {
  // For an operation that holds no other transaction lock, and so cannot be part of a deadlock.
  kWaitForAny,
  // Wait-die: a conflict with an older claim fails with kConflict.
  kWaitForYounger,
};

class LockHolder;

// Each operation takes logarithmic time in the number of holders and waiters of a key.
class LockTable {
 public:
  // True if an intent conflicts with `claim`, so that a committed change may not be stored yet.
  [[nodiscard]] bool has_intent(const LockClaim& claim) const;
  // Includes the holders that wait.
  [[nodiscard]] size_t count_shared_holders(const LockKey& key) const;
  // Waits until the intents that conflict with `claims` now are resolved. Later intents commit
  // after this call began, so a reader may ignore them, and they cannot starve it.
  Task<Status> wait_for_intents(LockClaims claims);

 private:
  friend class LockHolder;
  // One claim of a holder.
  struct Claimant
      : boost::intrusive::set_base_hook<boost::intrusive::link_mode<boost::intrusive::normal_link>,
                                        boost::intrusive::optimize_size<true>> {
    LockHolder* holder = nullptr;
  };
  struct ClaimantAge {
    using type = Age;  // NOLINT(readability-identifier-naming)
    const Age& operator()(const Claimant& claimant) const;
  };
  // The oldest is first.
  using ClaimantSet =
      boost::intrusive::multiset<Claimant, boost::intrusive::key_of_value<ClaimantAge>>;
  struct Claimants {
    ClaimantSet& get_set(LockMode mode, bool is_granted) {
      return (is_granted ? granted : ungranted)[static_cast<size_t>(mode)];
    }

    // By LockMode.
    std::array<ClaimantSet, 2> granted;
    std::array<ClaimantSet, 2> ungranted;
  };

  // Returns a conflicting intent whose number is at most `last_intent_number`, or nullptr.
  [[nodiscard]] LockHolder* find_intent(const LockClaim& claim, uint64_t last_intent_number) const;

  absl::flat_hash_map<LockKey, Claimants> claimants_;
  // By claim and intent number.
  absl::btree_map<std::pair<LockClaim, uint64_t>, LockHolder*> intents_;
  uint64_t last_intent_number_ = 0;
};

// A set of locks that is granted all at once and released on destruction.
class LockHolder {
 public:
  LockHolder(LockTable& table, Age age) : table_(table), age_(age) {}
  LockHolder(const LockHolder&) = delete;
  LockHolder& operator=(const LockHolder&) = delete;
  ~LockHolder() { release_locks(); }

  // Releases the locks held so far and acquires `claims`. While it waits, it blocks younger claims.
  // Returns kConflict after `timeout`.
  Task<Status> acquire_locks(LockClaims claims, WaitPolicy policy, Duration timeout);
  // Like acquire_locks with kWaitForAny, but leaves the claims ungranted: until their release they
  // block younger claims, and no others.
  Task<Status> reserve_locks(LockClaims claims, Duration timeout);
  // Grants `claims` without a check, for an intent that an earlier leader logged.
  void restore_locks(LockClaims claims);
  // Declares that the locks protect a logged intent, or a move that validates its ancestors. Only
  // such locks delay readers.
  void mark_as_intent();
  void release_locks();

  [[nodiscard]] bool holds_claims(const LockClaims& claims) const;
  [[nodiscard]] Age get_age() const { return age_; }

 private:
  friend class LockTable;

  // Sorts `claims` into claims_, with one claim for each key.
  void assign_claims(LockClaims claims);
  void register_claims(bool is_granted);
  void set_granted(bool is_granted);
  // Returns the holder to wait for, or nullptr if the claims can be granted.
  [[nodiscard]] Result<LockHolder*> find_blocker(WaitPolicy policy) const;

  LockTable& table_;
  Age age_;
  LockClaims claims_;
  // One for each of claims_, while they are in the table.
  absl::InlinedVector<LockTable::Claimant, 4> claimants_;
  bool is_granted_ = false;
  // 0 unless the holder is an intent.
  uint64_t intent_number_ = 0;
  WaitList release_waiters_;
};

}  // namespace reelfs::metadata
