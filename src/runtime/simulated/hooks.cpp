#include "runtime/simulated/hooks.h"

#include <algorithm>

#include "runtime/simulated/host.h"

namespace reelfs {

bool SimulatedHooks::should_force_path(std::string_view name) {
  Site& site = get_site(name);
  double probability = 0;
  if (site.path_probability) {
    probability = *site.path_probability;
  } else if (are_random_paths_enabled_) {
    if (!site.drawn_probability) {
      site.drawn_probability = random_.choose_value({0.0, 0.0, 0.0, 0.02, 0.1, 0.3});
    }
    probability = *site.drawn_probability;
  }
  const bool is_forced = random_.generate_bool(probability);
  site.hit_count += is_forced ? 1 : 0;
  return is_forced;
}

bool SimulatedHooks::is_bug_planted(std::string_view name) {
  if (name != planted_bug_) return false;
  record_coverage(name);
  return true;
}

void SimulatedHooks::reach_crash_point(std::string_view name) {
  Site& site = get_site(name);
  site.is_crash_point = true;
  SimulatedProcess& process = get_simulated_loop().get_process();
  if (!armed_crash_point_ || !process.is_alive()) return;
  if (!armed_crash_point_->empty() && *armed_crash_point_ != name) return;
  armed_crash_point_.reset();
  ++site.hit_count;
  process.get_host().kill_process();
}

std::vector<std::string> SimulatedHooks::list_reached_crash_points() const {
  std::vector<std::string> names;
  for (const auto& [name, site] : sites_) {
    if (site.is_crash_point) names.push_back(name);
  }
  std::ranges::sort(names);
  return names;
}

std::map<std::string, uint64_t> SimulatedHooks::get_coverage() const {
  std::map<std::string, uint64_t> coverage;
  for (const auto& [name, site] : sites_) coverage[name] = site.hit_count;
  return coverage;
}

}  // namespace reelfs
