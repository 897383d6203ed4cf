#include "bench/histogram.h"

#include <algorithm>
#include <bit>
#include <cmath>

namespace reelfs::bench {
namespace {

constexpr int kMantissaBits = 6;

size_t get_bucket_index(uint64_t microseconds) {
  const int shift = std::max(0, static_cast<int>(std::bit_width(microseconds)) - kMantissaBits - 1);
  return (static_cast<size_t>(shift) << kMantissaBits) + (microseconds >> shift);
}

Duration get_bucket_end(size_t index) {
  const size_t shift = std::max<size_t>(index >> kMantissaBits, 1) - 1;
  return std::chrono::microseconds((index - (shift << kMantissaBits) + 1) << shift);
}

}  // namespace

void Histogram::add_sample(Duration latency) {
  const size_t index = get_bucket_index(std::max(latency, Duration()) / 1us);
  if (index >= buckets.size()) buckets.resize(index + 1);
  ++buckets[index];
  ++count;
  maximum = std::max(maximum, latency);
}

void Histogram::merge_from(const Histogram& other) {
  buckets.resize(std::max(buckets.size(), other.buckets.size()));
  for (size_t index = 0; index < other.buckets.size(); ++index) {
    buckets[index] += other.buckets[index];
  }
  count += other.count;
  maximum = std::max(maximum, other.maximum);
}

Duration Histogram::get_quantile(double fraction) const {
  const auto rank = static_cast<uint64_t>(std::ceil(fraction * static_cast<double>(count)));
  uint64_t cumulative_count = 0;
  for (size_t index = 0; index < buckets.size(); ++index) {
    cumulative_count += buckets[index];
    if (cumulative_count >= rank) return std::min(get_bucket_end(index), maximum);
  }
  return maximum;
}

}  // namespace reelfs::bench
