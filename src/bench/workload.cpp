#include "bench/workload.h"

#include <fmt/format.h>

#include <cmath>

#include "bench/task/task_agents.h"

namespace reelfs::bench {
namespace {

constexpr std::array kPathWorkloadNames = {"farm",       "render",      "storm",
                                           "hot-create", "hot-publish", "hot-read",
                                           "stream",     "playback",    "task"};
constexpr uint64_t kPlaybackFrameSize = 50'000'000;
constexpr uint64_t kMaximumPlaybackFrameCount = 10'000;
constexpr size_t kLargeTextureCount = 4;
constexpr uint64_t kRenderFrameSize = 256 << 10;
constexpr uint64_t kPeakFrameSize = 16 << 10;
constexpr uint64_t kHotFrameSize = 1 << 10;
constexpr size_t kToolDirectoryCount = 256;
constexpr size_t kShotCount = 128;
constexpr size_t kFarmWorkersPerShot = 5;
// The operations per second of one session beside the main load. Publishes stand for independent
// workers, so each event loop needs so many sessions that a due publish finds a free one.
constexpr double kSideMoveRatePerSession = 8;
constexpr double kMoveRatePerMount = 1;
constexpr double kSidePublishRatePerSession = 1;
constexpr double kSideStreamBytesPerSession = 16 << 20;

size_t get_side_session_count(double rate, double rate_per_session) {
  return static_cast<size_t>(std::ceil(rate / rate_per_session));
}

PublishOptions configure_publishing(Workload& workload, const Options& options,
                                    uint64_t default_frame_size, size_t session_count) {
  workload.frame_size = options.frame_size.value_or(default_frame_size);
  const uint64_t frame_count =
      options.frame_space_limit / std::max<uint64_t>(workload.frame_size, 1);
  return {.frame_size = workload.frame_size,
          .frame_limit = std::max<size_t>(frame_count / session_count, 1),
          .manifest = workload.manifest.get()};
}

void add_main_load(Workload& workload, const Options& options,
                   decltype(Load::make_agent) make_agent) {
  workload.loads.push_back({Metric::kOperation, options.session_count, options.rate,
                            std::move(make_agent), options.uses_full_paths});
}

void add_side_moves(Workload& workload, const Options& options, size_t shot_count = kShotCount) {
  workload.shape.shot_count = shot_count;
  workload.shot_locations.resize(shot_count);
  if (options.move_rate <= 0) return;
  const MovePattern pattern =
      options.uses_full_paths ? MovePattern::kTwoSequences : MovePattern::kAnySequence;
  workload.loads.push_back(
      {Metric::kMove,
       std::min(get_side_session_count(options.move_rate, options.uses_full_paths
                                                              ? kMoveRatePerMount
                                                              : kSideMoveRatePerSession),
                kShotCount),
       options.move_rate, [&workload, pattern](const AgentContext& context) {
         return make_move_agent(context, workload.shot_locations, pattern);
       }});
}

void add_side_streams(Workload& workload, const Options& options) {
  if (options.stream_rate <= 0) return;
  const uint64_t frame_size = options.stream_frame_size;
  const size_t session_count = get_side_session_count(
      options.stream_rate, kSideStreamBytesPerSession / static_cast<double>(frame_size));
  const PublishOptions publishing{
      .frame_size = frame_size,
      .frame_limit = std::max<size_t>(options.frame_space_limit / frame_size / session_count, 1),
      .manifest = workload.manifest.get(),
      .is_side_stream = true};
  workload.loads.push_back({Metric::kStreamFrame, session_count, options.stream_rate,
                            [publishing](const AgentContext& context) {
                              return make_publish_agent(context, publishing);
                            }});
}

void define_stream(Workload& workload, const Options& options) {
  workload.shape.shot_count = kShotCount;
  const PublishOptions publishing =
      configure_publishing(workload, options, options.stream_frame_size, options.session_count);
  add_main_load(workload, options, [publishing](const AgentContext& context) {
    return make_publish_agent(context, publishing);
  });
}

void define_playback(Workload& workload, const Options& options) {
  workload.frame_size = options.frame_size.value_or(kPlaybackFrameSize);
  workload.shape.large_file_size = workload.frame_size;
  workload.shape.large_file_count =
      std::clamp<uint64_t>(options.frame_space_limit / std::max<uint64_t>(workload.frame_size, 1),
                           1, kMaximumPlaybackFrameCount);
  add_main_load(workload, options, make_playback_agent);
}

void define_farm(Workload& workload, const Options& options) {
  workload.shape = {.tool_directory_count = options.directory_count};
  const PublishOptions publishing =
      configure_publishing(workload, options, kPeakFrameSize, options.session_count);
  add_main_load(workload, options, [publishing](const AgentContext& context) {
    return make_farm_agent(context, publishing);
  });
  workload.loads.back().has_independent_sessions = true;
  add_side_moves(workload, options,
                 std::max(kShotCount, options.session_count / kFarmWorkersPerShot));
}

void define_render(Workload& workload, const Options& options) {
  workload.shape = {.tool_directory_count = kToolDirectoryCount, .texture_counts = {256, 64, 8}};
  const PublishOptions publishing =
      configure_publishing(workload, options, kRenderFrameSize, options.session_count);
  if (options.tile_read_count > 0) {
    workload.shape.large_file_count = kLargeTextureCount;
    workload.shape.large_file_size = options.large_texture_size;
  }
  add_main_load(
      workload, options,
      [publishing, tile_read_count = options.tile_read_count](const AgentContext& context) {
        return make_render_agent(context, publishing, tile_read_count);
      });
  add_side_moves(workload, options);
}

void define_task(Workload& workload, const Options& options) {
  const auto tree = std::make_shared<StudioTree>();
  const PublishOptions publishing =
      configure_publishing(workload, options, kRenderFrameSize, options.session_count);
  add_main_load(workload, options, [tree, publishing](const AgentContext& context) {
    return make_task_agent(context, tree, publishing);
  });
  const auto add_side_load = [&](Metric metric, double rate, auto* make_agent) {
    workload.loads.push_back(
        {.metric = metric,
         .session_count = 1,
         .rate = rate,
         .make_agent = [=](const AgentContext& context) { return make_agent(context, tree); },
         .runs_operations = rate > 0});
  };
  add_side_load(Metric::kRelease, options.release_rate, make_release_agent);
  add_side_load(Metric::kMove, options.move_rate, make_shot_agent);
}

void define_peak(Workload& workload, const Options& options) {
  workload.shape = {.tool_directory_count = kToolDirectoryCount};
  add_main_load(workload, options, make_peak_agent);
  add_side_moves(workload, options);
  if (options.publish_rate <= 0) return;
  const size_t session_count =
      get_side_session_count(options.publish_rate, kSidePublishRatePerSession);
  const PublishOptions publishing =
      configure_publishing(workload, options, kPeakFrameSize, session_count);
  workload.loads.push_back({Metric::kPublish, session_count, options.publish_rate,
                            [publishing](const AgentContext& context) {
                              return make_publish_agent(context, publishing);
                            }});
}

void define_hot_publish(Workload& workload, const Options& options) {
  PublishOptions publishing =
      configure_publishing(workload, options, kHotFrameSize, options.session_count);
  publishing.uses_hot_directory = true;
  add_main_load(workload, options, [publishing](const AgentContext& context) {
    return make_publish_agent(context, publishing);
  });
}

void define_storm(Workload& workload, const Options& options) {
  workload.shape.shot_count = kShotCount;
  const PublishOptions publishing =
      configure_publishing(workload, options, kHotFrameSize, options.session_count);
  add_main_load(workload, options, [publishing](const AgentContext& context) {
    return make_storm_agent(context, publishing);
  });
}

void define_move(Workload& workload, const Options& options) {
  workload.shape.shot_count = options.session_count;
  workload.shot_locations.resize(options.session_count);
  add_main_load(workload, options, [&workload](const AgentContext& context) {
    return make_move_agent(context, workload.shot_locations, MovePattern::kNested);
  });
}

Status define_verify(Workload& workload, const Options& options) {
  if (options.manifest_path.empty()) {
    return make_error(ErrorCode::kInvalidArgument, "workload verify requires --manifest");
  }
  workload.is_timed = false;
  ASSIGN_OR_RETURN(workload.recorded_frames, read_manifest(options.manifest_path));
  add_main_load(workload, options, [&workload](const AgentContext& context) {
    return make_verify_agent(context, *workload.recorded_frames);
  });
  return {};
}

Status validate_options(const Options& options) {
  if (options.session_count == 0) {
    return make_error(ErrorCode::kInvalidArgument, "session_count must be at least 1");
  }
  if (options.uses_full_paths && std::ranges::count(kPathWorkloadNames, options.workload) == 0) {
    return make_error(ErrorCode::kInvalidArgument,
                      "workload {} does not run on mounts; these do: {}", options.workload,
                      fmt::join(kPathWorkloadNames, ", "));
  }
  // A task compares its answers with the releases and moves of its own process.
  if (options.workload == "task" &&
      (!options.uses_full_paths || options.process_count > 1 || !options.manifest_path.empty())) {
    return make_error(ErrorCode::kInvalidArgument,
                      "workload task needs --protocol mount, one process and no --manifest");
  }
  if (options.workload != "task" && (options.release_rate > 0 || options.allows_stale_tasks)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--release-rate and --allow-stale need the workload task, not {}",
                      options.workload);
  }
  if (options.workload != "farm" && options.frame_interval) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--frame-interval needs the workload farm; use --idle-time for {}",
                      options.workload);
  }
  if (options.inline_percent + options.extent_percent > 100) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--inline-percent {} and --extent-percent {} add up to more than 100",
                      options.inline_percent, options.extent_percent);
  }
  return {};
}

}  // namespace

Result<std::unique_ptr<Workload>> make_workload(const Options& options) {
  RETURN_IF_ERROR(validate_options(options));
  auto workload = std::make_unique<Workload>();
  if (options.workload == "verify") {
    RETURN_IF_ERROR(define_verify(*workload, options));
    return workload;
  }
  if (!options.manifest_path.empty()) {
    ASSIGN_OR_RETURN(workload->manifest, ManifestWriter::create_manifest(options.manifest_path));
  }
  if (options.workload == "farm") {
    define_farm(*workload, options);
  } else if (options.workload == "task") {
    define_task(*workload, options);
  } else if (options.workload == "render") {
    define_render(*workload, options);
  } else if (options.workload == "peak") {
    define_peak(*workload, options);
  } else if (options.workload == "hot-create") {
    add_main_load(*workload, options, make_create_agent);
  } else if (options.workload == "hot-publish") {
    define_hot_publish(*workload, options);
  } else if (options.workload == "hot-read") {
    workload->shape.texture_counts = {4, 2, 0};
    add_main_load(*workload, options,
                  [walks_paths = options.walks_paths](const AgentContext& context) {
                    return make_read_agent(context, walks_paths);
                  });
  } else if (options.workload == "stream") {
    define_stream(*workload, options);
  } else if (options.workload == "playback") {
    define_playback(*workload, options);
  } else if (options.workload == "storm") {
    define_storm(*workload, options);
  } else if (options.workload == "recall") {
    add_main_load(*workload, options, make_path_holder_agent);
    workload->loads.push_back({Metric::kMove, 1, 0, make_recall_agent});
  } else if (options.workload == "move") {
    define_move(*workload, options);
  } else if (options.workload == "fill") {
    workload->is_timed = false;
    add_main_load(*workload, options, [count = options.file_count](const AgentContext& context) {
      return make_fill_agent(context, count);
    });
  } else if (options.workload == "random-stat") {
    add_main_load(*workload, options, [count = options.file_count](const AgentContext& context) {
      return make_random_stat_agent(context, count);
    });
  } else {
    return make_error(ErrorCode::kInvalidArgument, "unknown workload '{}'", options.workload);
  }
  if (options.stream_rate > 0 && workload->shape.shot_count == 0) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--stream-rate needs a workload with shots, and {} has none",
                      options.workload);
  }
  add_side_streams(*workload, options);
  workload->shape.texture_size = options.texture_size;
  return workload;
}

}  // namespace reelfs::bench
