#pragma once

#include <cstdint>
#include <cstdlib>
#include <ranges>
#include <string>

namespace reelfs::raft {

inline uint64_t get_environment_number(const char* name, uint64_t default_value) {
  const char* text = std::getenv(name);  // NOLINT(concurrency-mt-unsafe)
  return text != nullptr ? std::stoull(text) : default_value;
}

// RAFT_FIRST_SEED and RAFT_SEED_COUNT select other seeds than the default ones.
inline auto get_test_seeds(uint64_t default_count) {
  const uint64_t first = get_environment_number("RAFT_FIRST_SEED", 1);
  return std::views::iota(first, first + get_environment_number("RAFT_SEED_COUNT", default_count));
}

inline std::string describe_seed(uint64_t seed) {
  return "replay with RAFT_FIRST_SEED=" + std::to_string(seed) + " RAFT_SEED_COUNT=1";
}

}  // namespace reelfs::raft
