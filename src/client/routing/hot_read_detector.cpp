#include "client/routing/hot_read_detector.h"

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
// One key adds at most this fraction of an even share of the reads to a gateway.
constexpr size_t kGatewaysPerLaneShare = 4;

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

size_t HotReadDetector::count_read(uint32_t read_hash, size_t lane_index, size_t lane_count) {
  read_counts_.resize(kReadCounterCount);
  if (lane_index >= direct_counts_.size()) direct_counts_.resize(lane_index + 1);
  if (++total_count_ == kMaximumTotalCount) {
    for (uint16_t& count : read_counts_) count /= 2;
    for (uint16_t& count : direct_counts_) count /= 2;
    total_count_ /= 2;
  }
  const size_t read_count = ++read_counts_[read_hash % kReadCounterCount];
  uint16_t& direct_count = direct_counts_[lane_index];
  if (read_count >= kMinimumHotCount &&
      100 * lane_count * direct_count > kMaximumSharePercent * total_count_) {
    return 1 + (kGatewaysPerLaneShare * lane_count * read_count / total_count_);
  }
  ++direct_count;
  return 0;
}

}  // namespace reelfs::client
