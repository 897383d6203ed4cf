#include "metadata/lock/lock_list.h"

#include <gtest/gtest.h>

#include <array>
#include <random>

namespace reelfs::metadata::file {
namespace {

constexpr size_t kLockModelSize = 24;
using OwnerBytes = std::array<LockType, kLockModelSize>;
using LockModel = std::array<OwnerBytes, 3>;

bool has_model_conflict(const LockModel& model, const FileLock& lock) {
  for (size_t owner = 0; owner < model.size(); ++owner) {
    for (uint64_t byte = lock.first_byte; byte <= lock.last_byte; ++byte) {
      const LockType held = model[owner][byte];
      if (owner != lock.owner.value && std::min(held, lock.type) != LockType::kUnlock &&
          std::max(held, lock.type) == LockType::kExclusive) {
        return true;
      }
    }
  }
  return false;
}

size_t count_model_ranges(const LockModel& model) {
  size_t count = 0;
  for (const OwnerBytes& bytes : model) {
    LockType previous = LockType::kUnlock;
    for (const LockType type : bytes) {
      if (std::exchange(previous, type) != type && type != LockType::kUnlock) ++count;
    }
  }
  return count;
}

TEST(LockListTest, SplitsMergesAndConflictsMatchByteModel) {
  std::mt19937_64 random(1);
  LockModel model{};
  LockList locks;
  for (int step = 0; step < 20'000; ++step) {
    FileLock lock{.owner = LockOwnerId(random() % model.size()),
                  .type = static_cast<LockType>(random() % 3),
                  .first_byte = random() % kLockModelSize};
    lock.last_byte = std::min(lock.first_byte + random() % 8, kLockModelSize - 1);
    ASSERT_EQ(find_conflicting_lock(locks, lock).has_value(), has_model_conflict(model, lock));
    if (has_model_conflict(model, lock)) continue;
    apply_lock(locks, lock);
    for (uint64_t byte = lock.first_byte; byte <= lock.last_byte; ++byte) {
      model[lock.owner.value][byte] = lock.type;
    }
    ASSERT_EQ(locks.size(), count_model_ranges(model));
  }
}

TEST(LockListTest, FamiliesAndSessionsAreIndependent) {
  LockList locks;
  apply_lock(locks, {.session = SessionId(1), .type = LockType::kExclusive, .process_id = 7});
  EXPECT_TRUE(find_conflicting_lock(locks, {.session = SessionId(2), .type = LockType::kShared}));
  EXPECT_FALSE(find_conflicting_lock(
      locks,
      {.session = SessionId(2), .family = LockFamily::kFlock, .type = LockType::kExclusive}));
  apply_lock(locks, {.session = SessionId(1), .family = LockFamily::kFlock});
  EXPECT_EQ(locks.size(), 1);
}

TEST(LockListTest, NfsLockAndFlockOfAnotherSessionConflict) {
  const FileLock nfs_lock{.session = SessionId(1), .type = LockType::kShared};
  FileLock flock_lock{
      .session = SessionId(2), .family = LockFamily::kFlock, .type = LockType::kExclusive};
  EXPECT_TRUE(find_conflicting_lock({nfs_lock}, flock_lock));
  EXPECT_TRUE(find_conflicting_lock({flock_lock}, nfs_lock));
  flock_lock.type = LockType::kShared;
  EXPECT_FALSE(find_conflicting_lock({nfs_lock}, flock_lock));
}

TEST(LockListTest, RangesAtBothLimitsDoNotMerge) {
  LockList locks;
  apply_lock(locks, {.type = LockType::kShared, .first_byte = 10});
  apply_lock(locks, {.type = LockType::kShared, .first_byte = 0, .last_byte = 5});
  EXPECT_EQ(locks.size(), 2);
}

}  // namespace
}  // namespace reelfs::metadata::file
