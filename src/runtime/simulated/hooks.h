#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <map>
#include <optional>
#include <string>

#include "runtime/simulated/random.h"
#include "runtime/test_hooks.h"

namespace reelfs {

// By default no path is forced, no bug is planted and no crash point kills.
class SimulatedHooks final : public TestHooks {
 public:
  using Trigger = std::function<bool(std::string_view site_name)>;

  explicit SimulatedHooks(Random& random) : random_(random) {}

  bool should_force_path(std::string_view name) override;
  void record_coverage(std::string_view name) override;
  bool is_bug_planted(std::string_view name) override;
  void reach_crash_point(std::string_view name) override;

  void set_path_probability(std::string_view name, double probability) {
    get_site(name).path_probability = probability;
  }
  // Each path without a probability of its own draws one when it is first reached. Half draw 0, so
  // that every seed forces a different combination.
  void set_random_paths_enabled(bool is_enabled) { are_random_paths_enabled_ = is_enabled; }
  void plant_bug(std::string_view name) { planted_bug_ = name; }
  // Kills the next process that reaches the crash point `name`, or any crash point if it is empty.
  void arm_crash_point(std::string_view name) { armed_crash_point_ = name; }
  void disarm_crash_point() { armed_crash_point_.reset(); }
  // Calls `trigger` in the process that reaches a crash point or a coverage site, the more likely
  // the less often that site has been reached. It is removed once it returns true, or by nullptr.
  void set_trigger(Trigger trigger) { trigger_ = std::move(trigger); }

  // Counts record_coverage calls, forced paths, executions of the planted bug and crashes.
  [[nodiscard]] uint64_t get_coverage_count(std::string_view name) {
    return get_site(name).hit_count;
  }
  // Paths and crash points that were reached but never taken have the count 0.
  [[nodiscard]] std::map<std::string, uint64_t> get_coverage() const;

 private:
  struct Site {
    uint64_t hit_count = 0;
    uint64_t visit_count = 0;
    std::optional<double> path_probability;
    std::optional<double> drawn_probability;
  };

  Site& get_site(std::string_view name) {
    return sites_[absl::string_view(name.data(), name.size())];
  }

  // Returns true if the trigger fired.
  bool visit_site(std::string_view name);

  Random& random_;
  Trigger trigger_;
  absl::flat_hash_map<std::string, Site> sites_;
  bool are_random_paths_enabled_ = false;
  std::string planted_bug_;
  std::optional<std::string> armed_crash_point_;
};

}  // namespace reelfs
