#pragma once

#include <absl/functional/function_ref.h>

#include "bench/recorder.h"
#include "bench/task/studio_tree.h"

namespace reelfs::bench {

// What one task measured.
struct TaskReport {
  std::map<Metric, Duration> phase_durations;
  std::vector<PublishSample> publishes;
  Duration longest_call{};
  uint64_t system_call_count = 0;
  uint64_t read_bytes = 0;
  uint64_t written_bytes = 0;
  // Describes the first answer that a change had replaced before the call started, if any.
  std::string stale_answer;
};

// Times the blocking calls of one task, and judges their answers beside releases and moves.
class TaskCalls {
 public:
  TaskCalls(StudioTree& tree, std::string mount_point, TaskReport& report)
      : tree_(tree), mount_point_(std::move(mount_point)), report_(report) {}

  // Runs `function`, and adds its duration to `total`.
  static auto add_duration(Duration& total, const auto& function) {
    const auto start_time = std::chrono::steady_clock::now();
    auto result = function();
    total += std::chrono::steady_clock::now() - start_time;
    return result;
  }
  auto time_phase(Metric phase, const auto& function) {
    return add_duration(report_.phase_durations[phase], function);
  }
  // `function` accesses one file with `system_call_count` system calls.
  auto time_call(size_t system_call_count, const auto& function) {
    Duration duration{};
    auto result = add_duration(duration, function);
    report_.longest_call = std::max(report_.longest_call, duration);
    report_.system_call_count += system_call_count;
    return result;
  }

  // Returns the full path of a file of a package, through its symbolic link.
  [[nodiscard]] std::string get_current_path(size_t package, std::string_view relative_path) const;
  // Calls `read` with that path, and requires that `matches(answer, file)` holds for a version that
  // was current during the call. An earlier version makes the task stale.
  Status check_package_file(size_t package, const std::string& relative_path,
                            size_t system_call_count, const auto& read, const auto& matches) {
    const std::string path = get_current_path(package, relative_path);
    const uint64_t minimum_version = tree_.get_releases(package).acknowledged;
    ASSIGN_OR_RETURN(const auto answer, time_call(system_call_count, [&] { return read(path); }));
    return check_version(package, relative_path, minimum_version,
                         [&](const StudioFile& file) { return matches(answer, file); });
  }

  // Requires the latest release's marker in a listing and a lookup. Also looks the next one up, so
  // that a later task detects a cached miss.
  Status check_release_markers(size_t package);
  // Requires that the latest release shows in the modification time of the package's directory. The
  // package manager rez validates its cached versions with that time.
  Status check_release_time(size_t package);

  // Calls `function` with the shot's output directory, and again while a move explains its ENOENT.
  Status call_in_shot(size_t shot, absl::FunctionRef<Status(const std::string&)> function);
  // Requires that the shot is at its acknowledged path, and not at the other one.
  Status check_shot_location(size_t shot);

  StudioTree& get_tree() { return tree_; }
  TaskReport& get_report() { return report_; }
  [[nodiscard]] const std::string& get_mount_point() const { return mount_point_; }

 private:
  Status check_version(size_t package, const std::string& relative_path, uint64_t minimum_version,
                       absl::FunctionRef<bool(const StudioFile&)> matches);
  void record_stale_answer(std::string description);

  StudioTree& tree_;
  std::string mount_point_;
  TaskReport& report_;
};

}  // namespace reelfs::bench
