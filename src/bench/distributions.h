#pragma once

#include <algorithm>
#include <boost/random/discrete_distribution.hpp>
#include <cstdint>
#include <vector>

namespace reelfs::bench {

// The SplitMix64 generator. Its state is one word, so each of thousands of sessions can have one.
class Random {
 public:
  using result_type = uint64_t;  // NOLINT(readability-identifier-naming)

  explicit Random(uint64_t seed) : state_(seed) {}

  static constexpr uint64_t min() { return 0; }
  static constexpr uint64_t max() { return UINT64_MAX; }
  uint64_t operator()() {
    uint64_t value = state_ += 0x9e3779b97f4a7c15;
    value = (value ^ (value >> 30)) * 0xbf58476d1ce4e5b9;
    value = (value ^ (value >> 27)) * 0x94d049bb133111eb;
    return value ^ (value >> 31);
  }

 private:
  uint64_t state_;
};

// Returns a well-distributed function of both values.
inline uint64_t mix_seeds(uint64_t first, uint64_t second) {
  return Random(Random(first)() ^ second)();
}

// Returns a value in [0, 1).
inline double generate_fraction(Random& random) {
  return static_cast<double>(random() >> 11) * 0x1p-53;
}

// Chooses index i of `count` with a probability proportional to 1 / (i + 1), in constant time.
class ZipfDistribution {
 public:
  explicit ZipfDistribution(size_t count = 1) {
    std::vector<double> weights(std::max<size_t>(count, 1));
    for (size_t index = 0; index < weights.size(); ++index) {
      weights[index] = 1 / static_cast<double>(index + 1);
    }
    distribution_ = Distribution(weights);
  }

  size_t choose_index(Random& random) const { return distribution_(random); }

 private:
  using Distribution = boost::random::discrete_distribution<size_t>;

  Distribution distribution_;
};

}  // namespace reelfs::bench
