// The stored state of two-phase commit, and its messages.
#pragma once

#include <vector>

#include "metadata/transaction/steps.h"
#include "rpc/method.h"

namespace reelfs::metadata {

// A value that one shard issues once, across all of its leaders.
struct TermScopedId {
  ShardId shard;
  Term term;
  uint64_t counter = 0;

  friend auto operator<=>(const TermScopedId&, const TermScopedId&) = default;
};

// Issued by the coordinator. The attempt can commit only in id.term.
struct AttemptId {
  TermScopedId id;
};

// Issued by the participant for each intent. A commit names its intents, so a second intent of a
// duplicated prepare is never part of it.
struct IntentId {
  TermScopedId id;

  friend auto operator<=>(const IntentId&, const IntentId&) = default;
};

struct IntentRow {
  AttemptId attempt;
  Age age;
  ParticipantPlan steps;
};

// Kept until every intent is durably resolved. An attempt without one is pending or aborted.
struct CommitRecord {
  WallTime commit_time;
  std::vector<IntentId> intents;
};

inline Key make_intent_key(const IntentId& intent) {
  return {Table::kIntent, intent.id.term.value, intent.id.counter};
}
inline Key make_commit_key(const AttemptId& attempt) {
  return {Table::kCommitRecord, attempt.id.term.value, attempt.id.counter};
}
inline TermScopedId parse_term_scoped_id(ShardId shard, std::string_view key) {
  return {shard, Term(Key::parse_integer(key, 0)), Key::parse_integer(key, 1)};
}

// Bounds the time for which an unavailable participant keeps the locks on the other shards.
inline constexpr Duration kPrepareTimeout = 500ms;

// Locks, validates and logs the steps. kConflict if a check fails or an older claim conflicts.
struct PrepareRequest {
  static constexpr MethodId kMethod{400};
  using Response = IntentId;

  IntentRow intent;
};

// Like PrepareRequest for steps that are all CheckParent with a change_counter, but keeps no locks
// and logs nothing. It is sent while the transaction holds its other locks, and proves that the
// checks held at that time.
struct ValidateRequest {
  static constexpr MethodId kMethod{403};
  using Response = rpc::Empty;

  Age age;
  ParticipantPlan steps;
};

// Replaces the reservation of the operation with `age`; see reservations.h. Succeeds when no
// conflicting lock is granted and no older operation awaits one. No claims release it.
struct ReserveLocksRequest {
  static constexpr MethodId kMethod{404};
  using Response = rpc::Empty;

  Age age;
  std::vector<LockClaim> claims;
};

// Applies or drops an intent. The reply to a commit means that the resolution is durable.
struct ResolveRequest {
  static constexpr MethodId kMethod{401};
  using Response = rpc::Empty;

  IntentId intent;
  // Absent for an abort.
  std::optional<WallTime> commit_time;
};

struct Outcome {
  bool is_pending = false;
  std::optional<WallTime> commit_time;
};

struct GetOutcomeRequest {
  static constexpr MethodId kMethod{402};
  using Response = Outcome;

  AttemptId attempt;
  IntentId intent;
};

}  // namespace reelfs::metadata
