#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "base/time.h"

namespace reelfs::bench {

struct Options {
  std::string workload;
  // The sessions of the main load. The loads beside it have their own.
  size_t session_count = 64;
  Duration duration = 10s;
  // The load runs for this long before the measurement starts.
  Duration warm_up{};
  // Operations per second of the main load, or 0 for a closed loop.
  double rate = 0;
  // An open main load has this multiple of its rate for the first surge_duration of the
  // measurement. Operations that have not started by the end of the surge are dropped.
  double surge_factor = 2;
  Duration surge_duration{};
  uint64_t seed = 1;
  // A session of a closed main load waits for this long after each operation.
  Duration idle_time{};
  // If set, a worker of `farm` publishes at this interval instead of at the studio's peak rate.
  std::optional<Duration> frame_interval;
  // If set, each session deletes the files that it has written when they reach this age.
  std::optional<Duration> retention;
  // This many sessions of the main load share a mount.
  size_t sessions_per_mount = 1;
  // Default: the workload's own frame size.
  std::optional<uint64_t> frame_size;
  // When the frames occupy this many bytes, new frames replace old ones.
  uint64_t frame_space_limit = uint64_t{1} << 30;
  // The size of every texture. Default: the sizes of kTextureClasses.
  std::optional<uint64_t> texture_size;
  // Each task of `render` also reads this many scattered tiles of a large texture.
  size_t tile_read_count = 0;
  uint64_t large_texture_size = uint64_t{256} << 20;
  // `hot-read` resolves the path of a texture from the root before each read.
  bool walks_paths = false;
  // Workers find files by their paths, so each shot moves between just two parents.
  bool uses_full_paths = false;
  // The asset directories of `farm`, at least 16. At the studio's peak rate, a worker finds unused
  // ones for 15 minutes.
  size_t directory_count = 1024;
  // The size of the archive of `fill` and `random-stat`. At least 1.
  uint64_t file_count = 1'000'000;
  // The shares of the archive's files with inline data and with an extent. The others are empty.
  uint64_t inline_percent = 10;
  uint64_t extent_percent = 1;
  // Package releases per second beside `task`.
  double release_rate = 0;
  // A task that misses a release or a move is counted, but is no violation.
  bool allows_stale_tasks = false;
  // The loads beside `render` (moves) and `peak` (both). 0 turns a load off.
  double move_rate = 100;
  double publish_rate = 1000;
  // Large frames per second beside `farm`, `render` and `peak`.
  double stream_rate = 0;
  uint64_t stream_frame_size = uint64_t{32} << 20;
  // Workloads record their acknowledged frames in this file, and `verify` reads it.
  std::string manifest_path;
  // If set, the measurements list every publish, for the caller to write to this file.
  std::string publish_trace_path;
  // Processes with the same group name, and otherwise equal options, share the sessions and the
  // rates of one run. They must have equally many event loops.
  std::string group_name;
  size_t process_count = 1;
  size_t process_index = 0;
  // A phase fails if no call finishes for this long.
  Duration progress_timeout = 2min;
};

}  // namespace reelfs::bench
