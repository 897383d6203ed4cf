#include "metadata/transaction/lock_table.h"

#include <algorithm>

#include "runtime/test_hooks.h"

namespace reelfs::metadata {
namespace {

// An intent lasts this long only while its coordinator's shard is unavailable.
constexpr Duration kIntentWaitTimeout = 2s;

}  // namespace

template <typename Visitor>
void LockTable::visit_conflicts(const LockClaim& claim, Visitor visit) const {
  const auto iterator = claimants_.find(claim.key);
  if (iterator == claimants_.end()) return;
  for (LockHolder* holder : iterator->second.exclusive) visit(*holder);
  if (claim.mode == LockMode::kShared) return;
  for (LockHolder* holder : iterator->second.shared) visit(*holder);
}

LockHolder* LockTable::find_intent(const LockClaim& claim, uint64_t last_intent_number) const {
  LockHolder* intent = nullptr;
  if (intent_count_ == 0) return intent;
  visit_conflicts(claim, [&](LockHolder& holder) {
    if (holder.intent_number_ != 0 && holder.intent_number_ <= last_intent_number) intent = &holder;
  });
  return intent;
}

bool LockTable::has_intent(const LockClaim& claim) const {
  return find_intent(claim, last_intent_number_) != nullptr;
}

size_t LockTable::count_shared_holders(const LockKey& key) const {
  const auto iterator = claimants_.find(key);
  return iterator == claimants_.end() ? 0 : iterator->second.shared.size();
}

Task<Status> LockTable::wait_for_intents(LockClaims claims) {
  if (is_bug_planted("metadata.reader_ignores_intent")) co_return {};
  const uint64_t last_intent_number = last_intent_number_;
  for (const LockClaim& claim : claims) {
    while (LockHolder* intent = find_intent(claim, last_intent_number)) {
      record_coverage("metadata.reader_waits_for_intent");
      if (!co_await intent->release_waiters_.wait_for(kIntentWaitTimeout)) {
        co_return make_error(ErrorCode::kUnavailable, "a transaction on inode {} is unresolved",
                             claim.key.inode);
      }
    }
  }
  co_return {};
}

Task<Status> LockHolder::acquire_locks(LockClaims claims, WaitPolicy policy, Duration timeout) {
  release_locks();
  register_claims(std::move(claims));
  Result<LockHolder*> blocker = find_blocker(policy);
  if (blocker != nullptr) {
    const TimePoint deadline = get_loop().get_time() + timeout;
    while (blocker.has_value() && *blocker != nullptr &&
           co_await (*blocker)->release_waiters_.wait_for(deadline - get_loop().get_time())) {
      blocker = find_blocker(policy);
    }
  }
  is_granted_ = blocker == nullptr;
  if (is_granted_) co_return {};
  release_locks();
  co_return make_error(ErrorCode::kConflict);
}

Task<Status> LockHolder::reserve_locks(LockClaims claims, Duration timeout) {
  const Status status = co_await acquire_locks(std::move(claims), WaitPolicy::kWaitForAny, timeout);
  is_granted_ = false;
  co_return status;
}

void LockHolder::restore_locks(LockClaims claims) {
  register_claims(std::move(claims));
  is_granted_ = true;
}

void LockHolder::mark_as_intent() {
  intent_number_ = ++table_.last_intent_number_;
  ++table_.intent_count_;
}

void LockHolder::release_locks() {
  for (const LockClaim& claim : claims_) {
    const auto iterator = table_.claimants_.find(claim.key);
    auto& [exclusive, shared] = iterator->second;
    LockTable::Holders& holders = claim.mode == LockMode::kExclusive ? exclusive : shared;
    holders.erase(std::ranges::find(holders, this));
    if (exclusive.empty() && shared.empty()) table_.claimants_.erase(iterator);
  }
  claims_.clear();
  is_granted_ = false;
  if (std::exchange(intent_number_, 0) != 0) --table_.intent_count_;
  release_waiters_.notify_all();
}

bool LockHolder::holds_claims(const LockClaims& claims) const {
  return std::ranges::all_of(claims, [this](const LockClaim& claim) {
    const auto held = std::ranges::find(claims_, claim.key, &LockClaim::key);
    return held != claims_.end() &&
           (held->mode == LockMode::kExclusive || held->mode == claim.mode);
  });
}

void LockHolder::register_claims(LockClaims claims) {
  // An exclusive claim sorts before a shared claim of the same key, and so replaces it.
  std::ranges::sort(claims);
  claims.erase(std::ranges::unique(claims, {}, &LockClaim::key).begin(), claims.end());
  claims_ = std::move(claims);
  for (const LockClaim& claim : claims_) {
    auto& [exclusive, shared] = table_.claimants_[claim.key];
    (claim.mode == LockMode::kExclusive ? exclusive : shared).push_back(this);
  }
}

Result<LockHolder*> LockHolder::find_blocker(WaitPolicy policy) const {
  LockHolder* blocker = nullptr;
  bool has_older_conflict = false;
  for (const LockClaim& claim : claims_) {
    table_.visit_conflicts(claim, [&](LockHolder& other) {
      if (&other == this || (!other.is_granted_ && other.age_ >= age_)) return;
      has_older_conflict |= other.age_ <= age_;
      // Each waiter follows its predecessor in age order, so that a release wakes one of a queue.
      if (blocker == nullptr || std::pair(!other.is_granted_, other.age_) >
                                    std::pair(!blocker->is_granted_, blocker->age_)) {
        blocker = &other;
      }
    });
  }
  if (has_older_conflict && policy == WaitPolicy::kWaitForYounger) {
    return make_error(ErrorCode::kConflict);
  }
  return blocker;
}

}  // namespace reelfs::metadata
