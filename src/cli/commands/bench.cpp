#include "bench/workload.h"
#include "cli/benchmark/run_bench.h"
#include "cli/commands/commands.h"

namespace reelfs::cli {
namespace {

// `target` is a Duration, or an optional one.
CLI::Option* add_seconds_option(CLI::App& command, const std::string& name, auto& target,
                                const std::string& description) {
  const auto assign = [&target](double seconds) {
    target = std::chrono::round<Duration>(std::chrono::duration<double>(seconds));
  };
  return command.add_option_function<double>(name, assign, description)
      ->check(CLI::Range(0.0, 1e6));
}

void add_worker_options(CLI::App& command, bench::Options& options) {
  add_seconds_option(command, "--idle-time", options.idle_time,
                     "Seconds for which a session waits after each operation")
      ->excludes("--rate");
  add_seconds_option(command, "--frame-interval", options.frame_interval,
                     "Seconds between the frames of a worker of farm; by default 9.5 on average");
  add_seconds_option(command, "--delete-after", options.retention,
                     "Seconds after which a session deletes each file that it has written")
      ->excludes("--manifest");
  command
      .add_option("--release-rate", options.release_rate, "Package releases per second beside task")
      ->check(CLI::Range(0.0, 1e4));
  command.add_flag("--allow-stale", options.allows_stale_tasks,
                   "Only count the tasks that miss a release or a move");
}

void add_bench_mount_options(CLI::App& command, BenchArguments& arguments) {
  command.add_flag_callback(
      "--headline",
      [&arguments] {
        arguments.uses_export = arguments.uses_ordinary_users = arguments.truncates_files = true;
      },
      "Use mounts as a studio does: --export, --ordinary-users and --truncate");
  command.add_flag("--export", arguments.uses_export,
                   "Add the export /bench-export to a local cluster, and mount it");
  command.add_flag("--ordinary-users", arguments.uses_ordinary_users,
                   "Give each mount a user without privileges, and directories mode 0770");
  command.add_flag(
      "--truncate", arguments.truncates_files,
      "Open frames with O_CREAT|O_TRUNC instead of O_CREAT|O_EXCL, as task always does");
  command
      .add_option("--sessions-per-mount", arguments.options.sessions_per_mount,
                  "Sessions that run at once on one mount")
      ->check(CLI::Range(1, 1'000'000));
  command
      .add_option("--mount-config", arguments.mount_config_path,
                  "The client.toml of the mounts, instead of --config or that of --export")
      ->check(CLI::ExistingFile);
  CLI::Option* mounts =
      command
          .add_option(
              "--mounts", arguments.existing_mounts,
              "Use these existing mounts of one directory of any file system, without --config")
          ->delimiter(',')
          ->check(CLI::ExistingDirectory)
          ->excludes("--headline", "--export", "--mount-config");
  command
      .add_option("--mount-pids", arguments.mount_process_ids,
                  "The daemons of --mounts, for their CPU time")
      ->delimiter(',')
      ->check(CLI::PositiveNumber)
      ->needs(mounts);
  command
      .add_option("--server-pids", arguments.server_process_ids,
                  "The servers of --mounts, for their CPU time")
      ->delimiter(',')
      ->check(CLI::PositiveNumber)
      ->needs(mounts);
}

void add_load_options(CLI::App& command, bench::Options& options) {
  const auto is_rate = CLI::Range(0.0, 1e9);
  command
      .add_option("--sessions", options.session_count, "Sessions, each with one call outstanding")
      ->check(CLI::Range(1, 1'000'000));
  command.add_option("--rate", options.rate, "Operations per second, open loop; 0 is closed loop")
      ->check(is_rate);
  command.add_option("--seed", options.seed, "Seed of the tree and of the sequence of operations");
  command
      .add_option_function<uint64_t>(
          "--frame-size", [&options](uint64_t size) { options.frame_size = size; },
          "Size of a frame; by default 50MB in playback, 32MiB in stream, 256KiB in render, 16KiB "
          "in farm and peak, else 1KiB")
      ->transform(CLI::AsSizeValue(false));
  command
      .add_option("--frame-space", options.frame_space_limit,
                  "Total size of the frames at which new frames start to replace old ones")
      ->transform(CLI::AsSizeValue(false));
  command.add_option("--directory-count", options.directory_count, "Asset directories of farm")
      ->check(CLI::Range(16, 100'000));
  command.add_option("--file-count", options.file_count, "Files of fill and random-stat")
      ->check(CLI::PositiveNumber);
  command
      .add_option("--inline-percent", options.inline_percent,
                  "Files of fill with 2KiB of inline data")
      ->check(CLI::Range(0, 100));
  command
      .add_option("--extent-percent", options.extent_percent,
                  "Files of fill with an extent of 80KiB")
      ->check(CLI::Range(0, 100));
  command
      .add_option_function<uint64_t>(
          "--texture-size", [&options](uint64_t size) { options.texture_size = size; },
          "Size of every texture of render and hot-read; by default the sizes vary")
      ->transform(CLI::AsSizeValue(false));
  command
      .add_option("--tile-reads", options.tile_read_count,
                  "Scattered 64KiB reads of a large texture in each task of render")
      ->check(CLI::Range(0, 1'000'000));
  command
      .add_option("--large-texture-size", options.large_texture_size,
                  "Size of the four textures of --tile-reads")
      ->transform(CLI::AsSizeValue(false))
      ->check(CLI::PositiveNumber);
  command
      .add_option("--stream-rate", options.stream_rate,
                  "Large frames per second beside farm, render and peak")
      ->check(CLI::Range(0.0, 1e4));
  command
      .add_option("--stream-frame-size", options.stream_frame_size,
                  "Size of the frames of --stream-rate")
      ->transform(CLI::AsSizeValue(false))
      ->check(CLI::PositiveNumber);
  command.add_flag("--walk-paths", options.walks_paths,
                   "Resolve the path from the root before each read of hot-read");
  command
      .add_option(
          "--move-rate", options.move_rate,
          "Moves per second beside farm, render, peak and task; by default none beside task")
      ->check(is_rate);
  command.add_option("--publish-rate", options.publish_rate, "Publishes per second beside peak")
      ->check(CLI::Range(0.0, 1e6));
}

void add_group_options(CLI::App& command, bench::Options& options) {
  CLI::Option* group = command.add_option("--group", options.group_name,
                                          "A new name, shared by the processes that form one run");
  command.add_option("--process-count", options.process_count, "The size of the group")
      ->check(CLI::Range(1, 1024))
      ->needs(group);
  command.add_option("--process-index", options.process_index, "This process's index in the group")
      ->needs(group);
}

}  // namespace

void add_bench_command(CLI::App& app) {
  auto arguments = std::make_shared<BenchArguments>();
  CLI::App& command = *app.add_subcommand(
      "bench",
      "Run a workload and verify every answer. A wrong one or an error gives exit code 1.");
  command.option_defaults()->always_capture_default();
  command
      .add_option("workload", arguments->options.workload, "verify checks a recorded --manifest")
      ->required()
      ->check(CLI::IsMember(bench::kWorkloadNames));
  add_config_option(command, arguments->config_path, "A client.toml whose root is not squashed");
  command.get_option("--config")->required(false);
  command.add_option("--duration", arguments->duration_seconds, "Seconds of measured load")
      ->check(CLI::Range(0.001, 1e6));
  command.add_option("--warm-up", arguments->warm_up_seconds, "Seconds of load before that")
      ->check(CLI::Range(0.0, 1e6));
  add_load_options(command, arguments->options);
  command
      .add_option("--surge-duration", arguments->surge_seconds,
                  "Seconds at the start of the measurement with a multiple of --rate")
      ->check(CLI::Range(0.0, 1e6))
      ->needs("--rate");
  command.add_option("--surge-factor", arguments->options.surge_factor, "That multiple")
      ->check(CLI::Range(1.0, 1e3))
      ->needs("--surge-duration");
  command
      .add_option("--protocol", arguments->protocol,
                  "mount and nfs give each session its own mount or NFSv4.1 client; by default "
                  "mount for farm, else native")
      ->check(CLI::IsMember({"native", "mount", "nfs"}));
  command
      .add_option("--mount-executable", arguments->mount_executable,
                  "The reelfs program that mounts; by default this one")
      ->check(CLI::ExistingFile);
  command
      .add_option("--mount-argument", arguments->mount_arguments,
                  "Passed to each mount, as in --mount-argument=--busy-poll=0")
      ->allow_extra_args(false);
  command
      .add_option("--echo-address", arguments->echo_addresses,
                  "A 'reelfs echo-server' through which to time the network; repeat it for each")
      ->type_name("IP:PORT");
  command
      .add_option("--nfs-address", arguments->nfs_addresses,
                  "An NFS server; repeat it for each. Default: the nodes of a local cluster")
      ->type_name("IP:PORT");
  command.add_option("--nfs-options", arguments->nfs_options,
                     "Send what Linux sends with lookupcache=none (default of farm and render), "
                     "actimeo=SECONDS or defaults; or handles, for no paths and no cache");
  command.add_option("--manifest", arguments->options.manifest_path,
                     "File in which to record the acknowledged frames");
  command.add_option("--publish-trace", arguments->options.publish_trace_path,
                     "CSV file that gets the shard and the step durations of every publish");
  command
      .add_option("--loops", arguments->loop_count, "Event loops; 0 chooses by cores and sessions")
      ->check(CLI::Range(0, 1024));
  command
      .add_option("--sessions-per-connection", arguments->sessions_per_connection,
                  "The most sessions that share a connection; 0 is all sessions of an event loop")
      ->check(CLI::Range(0, 1'000'000));
  add_group_options(command, arguments->options);
  add_worker_options(command, arguments->options);
  add_bench_mount_options(command, *arguments);
  command
      .add_option("--server", arguments->server_address,
                  "Send every request through this node whenever it works")
      ->check(create_address_validator());
  command.add_flag("--no-cache", arguments->disables_cache,
                   "Send every read to the cluster, as peak and random-stat always do");
  command.add_flag("--count-requests", arguments->counts_requests,
                   "Report the requests that a local cluster receives per operation, by method");
  command.add_flag("--json", arguments->prints_json, "Print one line of JSON");
  set_command_action(command, [arguments, &command] {
    if (arguments->options.workload == "task" && command.count("--move-rate") == 0)
      arguments->options.move_rate = 0;
    return run_bench(*arguments);
  });
}

}  // namespace reelfs::cli
