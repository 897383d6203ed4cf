#include "metadata/transaction/lock_table.h"

#include <algorithm>
#include <span>

#include "runtime/test_hooks.h"

namespace reelfs::metadata {
namespace {

// An intent lasts this long only while its coordinator's shard is unavailable.
constexpr Duration kIntentWaitTimeout = 2s;

std::span<const LockMode> list_conflicting_modes(LockMode mode) {
  static constexpr std::array kModes{LockMode::kExclusive, LockMode::kShared};
  return std::span(kModes).first(mode == LockMode::kShared ? 1 : 2);
}

}  // namespace

const Age& LockTable::ClaimantAge::operator()(const Claimant& claimant) const {
  record_coverage("metadata.lock_claimant_visited");
  return claimant.holder->age_;
}

LockHolder* LockTable::find_intent(const LockClaim& claim, uint64_t last_intent_number) const {
  if (intents_.empty()) return nullptr;
  for (const LockMode mode : list_conflicting_modes(claim.mode)) {
    // The newest is usually resolved last, so that its waiter is woken once.
    const LockClaim conflict{claim.key, mode};
    const auto successor = intents_.upper_bound({conflict, last_intent_number});
    if (successor == intents_.begin()) continue;
    if (const auto& [key, intent] = *std::prev(successor); key.first == conflict) return intent;
  }
  return nullptr;
}

bool LockTable::has_intent(const LockClaim& claim) const {
  return find_intent(claim, last_intent_number_) != nullptr;
}

size_t LockTable::count_shared_holders(const LockKey& key) const {
  const auto iterator = claimants_.find(key);
  if (iterator == claimants_.end()) return 0;
  constexpr auto kIndex = static_cast<size_t>(LockMode::kShared);
  return iterator->second.granted[kIndex].size() + iterator->second.ungranted[kIndex].size();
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
  assign_claims(std::move(claims));
  Result<LockHolder*> blocker = find_blocker(policy);
  register_claims(/*is_granted=*/blocker == nullptr);
  if (is_granted_) co_return {};
  const TimePoint deadline = get_loop().get_time() + timeout;
  while (blocker.has_value() && *blocker != nullptr &&
         co_await (*blocker)->release_waiters_.wait_for(deadline - get_loop().get_time())) {
    blocker = find_blocker(policy);
  }
  if (blocker != nullptr) {
    release_locks();
    co_return make_error(ErrorCode::kConflict);
  }
  set_granted(true);
  co_return {};
}

Task<Status> LockHolder::reserve_locks(LockClaims claims, Duration timeout) {
  const Status status = co_await acquire_locks(std::move(claims), WaitPolicy::kWaitForAny, timeout);
  set_granted(false);
  co_return status;
}

void LockHolder::restore_locks(LockClaims claims) {
  release_locks();
  assign_claims(std::move(claims));
  register_claims(/*is_granted=*/true);
}

void LockHolder::mark_as_intent() {
  if (intent_number_ != 0) return;
  intent_number_ = ++table_.last_intent_number_;
  for (const LockClaim& claim : claims_) table_.intents_[{claim, intent_number_}] = this;
}

void LockHolder::release_locks() {
  for (size_t index = 0; index < claims_.size(); ++index) {
    const LockClaim& claim = claims_[index];
    const auto iterator = table_.claimants_.find(claim.key);
    LockTable::Claimants& claimants = iterator->second;
    claimants.get_set(claim.mode, is_granted_)
        .erase(LockTable::ClaimantSet::s_iterator_to(claimants_[index]));
    if (std::ranges::all_of(claimants.granted, &LockTable::ClaimantSet::empty) &&
        std::ranges::all_of(claimants.ungranted, &LockTable::ClaimantSet::empty)) {
      table_.claimants_.erase(iterator);
    }
    if (intent_number_ != 0) table_.intents_.erase({claim, intent_number_});
  }
  claims_.clear();
  claimants_.clear();
  is_granted_ = false;
  intent_number_ = 0;
  release_waiters_.notify_all();
}

bool LockHolder::holds_claims(const LockClaims& claims) const {
  return std::ranges::all_of(claims, [this](const LockClaim& claim) {
    const auto held = std::ranges::find(claims_, claim.key, &LockClaim::key);
    return held != claims_.end() &&
           (held->mode == LockMode::kExclusive || held->mode == claim.mode);
  });
}

void LockHolder::assign_claims(LockClaims claims) {
  // An exclusive claim sorts before a shared claim of the same key, and so replaces it.
  std::ranges::sort(claims);
  claims.erase(std::ranges::unique(claims, {}, &LockClaim::key).begin(), claims.end());
  claims_ = std::move(claims);
}

void LockHolder::register_claims(bool is_granted) {
  is_granted_ = is_granted;
  claimants_.resize(claims_.size());
  for (size_t index = 0; index < claims_.size(); ++index) {
    const auto& [key, mode] = claims_[index];
    claimants_[index].holder = this;
    table_.claimants_[key].get_set(mode, is_granted).insert(claimants_[index]);
  }
}

void LockHolder::set_granted(bool is_granted) {
  for (size_t index = 0; index < claims_.size(); ++index) {
    const auto& [key, mode] = claims_[index];
    LockTable::Claimants& claimants = table_.claimants_.at(key);
    claimants.get_set(mode, is_granted_)
        .erase(LockTable::ClaimantSet::s_iterator_to(claimants_[index]));
    claimants.get_set(mode, is_granted).insert(claimants_[index]);
  }
  is_granted_ = is_granted;
}

Result<LockHolder*> LockHolder::find_blocker(WaitPolicy policy) const {
  LockHolder* blocker = nullptr;
  bool has_older_conflict = false;
  // Each waiter follows its predecessor in age order, so that a release wakes one of a queue.
  const auto add_candidate = [&blocker](LockHolder& other) {
    if (blocker == nullptr || std::pair(!other.is_granted_, other.age_) >
                                  std::pair(!blocker->is_granted_, blocker->age_)) {
      blocker = &other;
    }
  };
  for (const LockClaim& claim : claims_) {
    const auto claimants = table_.claimants_.find(claim.key);
    if (claimants == table_.claimants_.end()) continue;
    for (const LockMode mode : list_conflicting_modes(claim.mode)) {
      const LockTable::ClaimantSet& ungranted = claimants->second.get_set(mode, false);
      if (auto successor = ungranted.lower_bound(age_); successor != ungranted.begin()) {
        has_older_conflict = true;
        add_candidate(*(--successor)->holder);
      }
      if (const auto& granted = claimants->second.get_set(mode, true); !granted.empty()) {
        has_older_conflict |= granted.begin()->holder->age_ <= age_;
        add_candidate(*granted.rbegin()->holder);
      }
    }
  }
  if (has_older_conflict && policy == WaitPolicy::kWaitForYounger) {
    return make_error(ErrorCode::kConflict);
  }
  return blocker;
}

}  // namespace reelfs::metadata
