#include "runtime/simulated/hooks.h"

#include <utility>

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
  ++get_site(name).hit_count;
  return true;
}

void SimulatedHooks::reach_crash_point(std::string_view name) {
  const bool has_triggered = visit_site(name);
  Site& site = get_site(name);
  site.hit_count += has_triggered ? 1 : 0;
  SimulatedProcess& process = get_simulated_loop().get_process();
  if (!armed_crash_point_ || !process.is_alive()) return;
  if (!armed_crash_point_->empty() && *armed_crash_point_ != name) return;
  armed_crash_point_.reset();
  ++site.hit_count;
  process.get_host().kill_process();
}

void SimulatedHooks::record_coverage(std::string_view name) {
  ++get_site(name).hit_count;
  visit_site(name);
}

bool SimulatedHooks::visit_site(std::string_view name) {
  constexpr double kFirstVisitProbability = 0.2;
  const auto visit_count = static_cast<double>(++get_site(name).visit_count);
  if (!trigger_ || !random_.generate_bool(kFirstVisitProbability / visit_count)) return false;
  // The trigger may reach further sites.
  Trigger trigger = std::exchange(trigger_, nullptr);
  if (trigger(name)) return true;
  trigger_ = std::move(trigger);
  return false;
}

std::map<std::string, uint64_t> SimulatedHooks::get_coverage() const {
  std::map<std::string, uint64_t> coverage;
  for (const auto& [name, site] : sites_) coverage[name] = site.hit_count;
  return coverage;
}

}  // namespace reelfs
