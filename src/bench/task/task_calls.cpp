#include "bench/task/task_calls.h"

#include <thread>

#include "bench/system_calls.h"

namespace reelfs::bench {
namespace {

constexpr Duration kShotSearchTimeout = 90s;
constexpr Duration kShotSearchInterval = 1ms;

}  // namespace

std::string TaskCalls::get_current_path(size_t package, std::string_view relative_path) const {
  return fmt::format("{}{}/current{}", mount_point_, tree_.get_package_path(package),
                     relative_path);
}

void TaskCalls::record_stale_answer(std::string description) {
  if (report_.stale_answer.empty()) report_.stale_answer = std::move(description);
}

Status TaskCalls::check_version(size_t package, const std::string& relative_path,
                                uint64_t minimum_version,
                                absl::FunctionRef<bool(const StudioFile&)> matches) {
  for (uint64_t version = tree_.get_releases(package).started + 1; version-- > 0;) {
    if (!matches(tree_.get_version(package, version).at(relative_path))) continue;
    if (version < minimum_version) {
      record_stale_answer(fmt::format("{} had version {} after the release of version {}",
                                      get_current_path(package, relative_path), version,
                                      minimum_version));
    }
    return {};
  }
  return make_error(kWrongAnswer, "{} matches no released version",
                    get_current_path(package, relative_path));
}

Status TaskCalls::check_release_markers(size_t package) {
  const ChangeCounter& releases = tree_.get_releases(package);
  const uint64_t latest_version = releases.acknowledged;
  const std::string directory = mount_point_ + tree_.get_package_path(package);
  ASSIGN_OR_RETURN(const auto names, time_call(5, [&] { return list_sorted_names(directory); }));
  if (!std::ranges::binary_search(names, get_marker_name(latest_version)))
    record_stale_answer(
        fmt::format("the listing of {} lacked version {}", directory, latest_version));
  for (const uint64_t version : {latest_version, latest_version + 1}) {
    const std::string path = directory + '/' + get_marker_name(version);
    const Result<FileInfo> marker = time_call(1, [&] { return stat_path(path); });
    if (!marker && !has_error(marker, ErrorCode::kNotFound)) return make_error(marker.error());
    if (!marker && version == latest_version) record_stale_answer(describe_error(marker.error()));
    if (marker && version > releases.started)
      return make_error(kWrongAnswer, "{} exists before its release", path);
  }
  return {};
}

Status TaskCalls::check_release_time(size_t package) {
  const std::string directory = mount_point_ + tree_.get_package_path(package);
  const int64_t outdated_time = tree_.get_outdated_time(package);
  ASSIGN_OR_RETURN(const int64_t time,
                   time_call(1, [&] { return read_modification_time(directory); }));
  if (time <= outdated_time) {
    record_stale_answer(
        fmt::format("{} had modification time {} ns after a release, expected more than {}",
                    directory, time, outdated_time));
  }
  return {};
}

Status TaskCalls::call_in_shot(size_t shot,
                               absl::FunctionRef<Status(const std::string&)> function) {
  const ChangeCounter& moves = tree_.get_moves(shot);
  const auto deadline = std::chrono::steady_clock::now() + kShotSearchTimeout;
  return time_call(1, [&] {
    for (bool tries_destination = false;; tries_destination = !tries_destination) {
      const uint64_t move_count = moves.acknowledged;
      Status status =
          function(mount_point_ + tree_.get_output_path(
                                      shot, tries_destination ? moves.started.load() : move_count));
      const bool is_stale_inode = has_error(status, ErrorCode::kStaleInode);
      if ((!is_stale_inode && !has_error(status, ErrorCode::kNotFound)) || moves.started == 0 ||
          std::chrono::steady_clock::now() > deadline) {
        return status;
      }
      if (is_stale_inode || moves.started == move_count)
        record_stale_answer(describe_error(status.error()));
      if (tries_destination) std::this_thread::sleep_for(kShotSearchInterval);
      ++report_.system_call_count;
    }
  });
}

Status TaskCalls::check_shot_location(size_t shot) {
  const ChangeCounter& moves = tree_.get_moves(shot);
  const uint64_t move_count = moves.acknowledged;
  const std::string other_path = mount_point_ + tree_.get_output_path(shot, move_count + 1);
  const Result<FileInfo> other = time_call(1, [&] { return stat_path(other_path); });
  if (other) {
    if (moves.started == 0) return make_error(kWrongAnswer, "{} exists before a move", other_path);
    if (moves.started == move_count) record_stale_answer(other_path + " existed after its move");
  } else if (has_error(other, ErrorCode::kStaleInode)) {
    record_stale_answer(describe_error(other.error()));
  } else if (!has_error(other, ErrorCode::kNotFound)) {
    return make_error(other.error());
  }
  return call_in_shot(shot, [&](const std::string& directory) -> Status {
    ASSIGN_OR_RETURN(const FileInfo info, stat_path(directory));
    if (info.inode == tree_.get_output_inode(shot)) return {};
    return make_error(kWrongAnswer, "{} has inode {}, expected {}", directory, info.inode,
                      tree_.get_output_inode(shot));
  });
}

}  // namespace reelfs::bench
