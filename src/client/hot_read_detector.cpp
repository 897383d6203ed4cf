#include "client/hot_read_detector.h"

#include <algorithm>

#include "base/hash.h"

namespace reelfs::client {
namespace {

constexpr size_t kReadCounterCount = 1024;
// All counts are halved at this total, so that they follow the recent reads.
constexpr size_t kMaximumTotalCount = 8192;
// A smaller count can result from collisions alone.
constexpr size_t kMinimumHotCount = 32;
// Of an even share. The slack spares a nearly even load the second hop.
constexpr size_t kMaximumSharePercent = 125;

uint32_t hash_integers(uint64_t first, uint64_t second = 0) {
  constexpr uint64_t kMultiplier = 0x9e3779b97f4a7c15;
  const uint64_t mixed = (first + second * kMultiplier) * kMultiplier;
  return ((mixed ^ (mixed >> 32)) * kMultiplier) >> 32;
}

}  // namespace

std::optional<uint32_t> hash_mergeable_read(const LookupRequest& request) {
  return hash_integers(request.entry.directory.value, compute_crc32c(request.entry.name));
}

std::optional<uint32_t> hash_mergeable_read(const GetAttributesRequest& request) {
  return hash_integers(request.inode.value);
}

std::optional<uint32_t> hash_mergeable_read(const CheckAccessRequest& request) {
  return hash_integers(request.inode.value);
}

std::optional<uint32_t> hash_mergeable_read(const OpenRequest& request) {
  return hash_integers(request.inode.value);
}

std::optional<uint32_t> hash_mergeable_read(const ReadRequest& request) {
  return hash_integers(request.inode.value, request.offset);
}

bool HotReadDetector::should_forward(uint32_t read_hash, size_t lane_index, size_t lane_count) {
  read_counts_.resize(kReadCounterCount);
  if (lane_index >= direct_counts_.size()) direct_counts_.resize(lane_index + 1);
  if (++total_count_ == kMaximumTotalCount) {
    for (uint16_t& count : read_counts_) count /= 2;
    for (uint16_t& count : direct_counts_) count /= 2;
    total_count_ /= 2;
  }
  const bool is_popular = ++read_counts_[read_hash % kReadCounterCount] >= kMinimumHotCount;
  uint16_t& direct_count = direct_counts_[lane_index];
  if (is_popular && 100 * lane_count * direct_count > kMaximumSharePercent * total_count_)
    return true;
  ++direct_count;
  return false;
}

}  // namespace reelfs::client
