#pragma once

#include <cstdint>
#include <iterator>

#include "base/time.h"

namespace reelfs {

// SplitMix64. Unlike the standard distributions, its results are the same in every C++ library.
class Random {
 public:
  explicit Random(uint64_t seed) : state_(seed) {}

  uint64_t generate_bits() {
    uint64_t value = state_ += 0x9e3779b97f4a7c15;
    value = (value ^ (value >> 30)) * 0xbf58476d1ce4e5b9;
    value = (value ^ (value >> 27)) * 0x94d049bb133111eb;
    return value ^ (value >> 31);
  }
  // Requires bound > 0.
  uint64_t generate_below(uint64_t bound) { return generate_bits() % bound; }
  // Both limits are included.
  uint64_t generate_between(uint64_t minimum, uint64_t maximum) {
    return minimum + generate_below(maximum - minimum + 1);
  }
  Duration generate_duration(Duration minimum, Duration maximum) {
    return minimum + Duration(generate_below((maximum - minimum).count() + 1));
  }
  // Returns a value in [0, 1).
  double generate_fraction() { return static_cast<double>(generate_bits() >> 11) * 0x1p-53; }
  bool generate_bool(double probability = 0.5) {
    return probability > 0 && generate_fraction() < probability;
  }
  // Requires a non-empty `range`.
  template <typename Range>
  auto& choose_element(Range& range) {
    return *std::next(std::begin(range), generate_below(std::size(range)));
  }
  template <typename T>
  T choose_value(std::initializer_list<T> values) {
    return choose_element(values);
  }

 private:
  uint64_t state_;
};

}  // namespace reelfs
