// Hooks through which the simulation forces rare paths, records that they ran, and plants bugs to
// prove that its checkers detect them. Outside the simulation each hook is one predictable branch.
#pragma once

#include <string_view>

namespace reelfs {

class TestHooks {
 public:
  virtual ~TestHooks() = default;
  virtual bool should_force_path(std::string_view name) = 0;
  virtual void record_coverage(std::string_view name) = 0;
  virtual bool is_bug_planted(std::string_view name) = 0;
  virtual void reach_crash_point(std::string_view name) = 0;
};

// Only the simulation assigns it.
inline thread_local TestHooks* current_test_hooks = nullptr;

// Returns true at random in the simulation. The forced path must be a legal behavior.
inline bool should_force_path(std::string_view name) {
  return current_test_hooks != nullptr && current_test_hooks->should_force_path(name);
}

// Counts `name` in the simulation's coverage report.
inline void record_coverage(std::string_view name) {
  if (current_test_hooks != nullptr) current_test_hooks->record_coverage(name);
}

// Returns true only in the simulation run that plants the bug `name`.
inline bool is_bug_planted(std::string_view name) {
  return current_test_hooks != nullptr && current_test_hooks->is_bug_planted(name);
}

// The simulation may kill the calling process when the current callback returns.
inline void reach_crash_point(std::string_view name) {
  if (current_test_hooks != nullptr) current_test_hooks->reach_crash_point(name);
}

}  // namespace reelfs
