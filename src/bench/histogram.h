#pragma once

#include <cstdint>
#include <vector>

#include "base/time.h"

namespace reelfs::bench {

// A log-linear latency histogram with a resolution of 1 us or 1/64 of the value.
struct Histogram {
  void add_sample(Duration latency);
  void merge_from(const Histogram& other);

  [[nodiscard]] uint64_t get_count() const { return count; }
  [[nodiscard]] Duration get_maximum() const { return maximum; }
  // Returns an upper bound of the quantile `fraction`, or 0 if the histogram is empty.
  [[nodiscard]] Duration get_quantile(double fraction) const;

  // Public, so that the codec can encode them.
  std::vector<uint64_t> buckets;
  uint64_t count = 0;
  Duration maximum{};
};

}  // namespace reelfs::bench
