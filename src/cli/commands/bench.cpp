#include <fstream>
#include <thread>

#include "bench/file_process_group.h"
#include "bench/meters.h"
#include "bench/mount_protocol.h"
#include "bench/native_protocol.h"
#include "bench/nfs_protocol.h"
#include "bench/report.h"
#include "bench/workload.h"
#include "cli/commands/commands.h"
#include "cli/config/client_config.h"
#include "cli/local_cluster/node_records.h"
#include "runtime/real/network/tcp_record_network.h"
#include "runtime/real/network/tcp_socket.h"
#include "runtime/real/run_on_loop.h"

namespace reelfs::cli {
namespace {

// The workloads that run on mounts by default.
constexpr std::array kMountWorkloadNames = {"farm", "stream", "playback"};
// By default the load generator has one event loop for this many cores, and for this many sessions.
constexpr size_t kCoresPerBenchLoop = 4;
constexpr size_t kSessionsPerBenchLoop = 16;

struct BenchArguments {
  std::string config_path;
  bench::Options options;
  // Empty selects the workload's default.
  std::string protocol;
  std::string mount_executable;
  std::vector<std::string> mount_arguments;
  std::vector<std::string> echo_addresses;
  std::vector<std::string> nfs_addresses;
  // Empty selects the workload's default.
  std::string nfs_options;
  double duration_seconds = 10;
  double warm_up_seconds = 0;
  double surge_seconds = 0;
  // 0 selects the default.
  size_t loop_count = 0;
  size_t sessions_per_connection = 0;
  std::string server_address;
  bool disables_cache = false;
  bool prints_json = false;
};

size_t choose_loop_count(const BenchArguments& arguments) {
  if (arguments.loop_count > 0) return arguments.loop_count;
  return std::max<size_t>(1, std::min(std::thread::hardware_concurrency() / kCoresPerBenchLoop,
                                      arguments.options.session_count / kSessionsPerBenchLoop));
}

// The default is the nodes of the local cluster that the config file belongs to.
Result<std::vector<std::string>> list_nfs_addresses(const BenchArguments& arguments) {
  std::vector<std::string> addresses = arguments.nfs_addresses;
  if (addresses.empty()) {
    const auto nodes =
        load_node_records(std::filesystem::absolute(arguments.config_path).parent_path());
    if (!nodes) {
      return make_error(ErrorCode::kInvalidArgument, "--protocol nfs needs --nfs-address: {}",
                        describe_error(nodes.error()));
    }
    for (const NodeRecord& node : *nodes) addresses.push_back(node.nfs_address);
  }
  for (const std::string& address : addresses) RETURN_IF_ERROR(resolve_numeric_address(address));
  return addresses;
}

Result<std::optional<nfs_client::CacheOptions>> parse_nfs_options(const BenchArguments& arguments) {
  const std::string& text = arguments.nfs_options;
  const std::string& workload = arguments.options.workload;
  if (text == "handles" || (text.empty() && workload != "farm" && workload != "render"))
    return std::nullopt;
  return nfs_client::parse_mount_options(text.empty() ? "lookupcache=none" : text);
}

std::vector<std::string> make_mount_command(const BenchArguments& arguments) {
  std::vector<std::string> command = {arguments.mount_executable, "mount", "--foreground",
                                      "--config", arguments.config_path};
  if (command.front().empty()) command.front() = std::filesystem::read_symlink("/proc/self/exe");
  if (!arguments.server_address.empty()) command.push_back("--server=" + arguments.server_address);
  command.insert(command.end(), arguments.mount_arguments.begin(), arguments.mount_arguments.end());
  return command;
}

void use_mounts(bench::MountContext& mounts, bench::Environment& environment) {
  environment.make_connector = bench::make_mount_connector_factory(mounts);
  environment.adopt_dataset = [&mounts](const bench::Dataset& dataset) {
    mounts.paths.add_dataset(dataset);
  };
  environment.meters["mount_cpu_us"] = bench::make_cpu_meter([&mounts] {
    const std::scoped_lock lock(mounts.daemon_mutex);
    return mounts.daemon_ids;
  });
}

Result<bench::RunResult> run_on_cluster(const BenchArguments& arguments, size_t loop_count) {
  ASSIGN_OR_RETURN(ClientConfig config, load_client_config(arguments.config_path));
  ASSIGN_OR_RETURN(const auto process, create_client_process(config));
  config.client.name = "bench " + arguments.options.workload;
  config.client.preferred_address = arguments.server_address;
  if (arguments.disables_cache || arguments.options.workload == "peak" ||
      arguments.options.workload == "fill" || arguments.options.workload == "random-stat")
    config.client.metadata_cache_bytes = 0;
  const size_t sessions_per_client =
      arguments.sessions_per_connection > 0 ? arguments.sessions_per_connection : SIZE_MAX;
  for (const std::string& address : arguments.echo_addresses)
    RETURN_IF_ERROR(resolve_numeric_address(address));
  TcpRecordNetwork record_network;
  bench::MountContext mounts{*process, make_mount_command(arguments)};
  bench::Environment environment{
      .make_connector = bench::make_native_connector_factory(process->get_network(), config.client,
                                                             sessions_per_client),
      .meters = {{"client_cpu_us", bench::make_cpu_meter([] { return std::vector{getpid()}; })},
                 {"packets", bench::count_sent_packets}},
      .echo_addresses = arguments.echo_addresses,
      .echo_network = &record_network};
  if (arguments.options.process_index == 0) {
    environment.meters["server_cpu_us"] = bench::make_cluster_cpu_meter(
        std::filesystem::path(arguments.config_path).replace_filename("cluster.json"));
  }
  if (arguments.protocol == "mount") use_mounts(mounts, environment);
  if (arguments.protocol == "nfs") {
    ASSIGN_OR_RETURN(std::vector<std::string> addresses, list_nfs_addresses(arguments));
    ASSIGN_OR_RETURN(const auto cache_options, parse_nfs_options(arguments));
    environment.make_connector =
        bench::make_nfs_connector_factory(record_network, std::move(addresses), cache_options);
  }
  environment.make_process_group = [&] {
    return bench::make_file_process_group(process->get_network(), config.client, arguments.options);
  };
  for (size_t index = 0; index < loop_count; ++index) {
    environment.loops.push_back(&process->create_loop(fmt::format("bench-{}", index)));
  }
  Result<bench::RunResult> result = run_task_on_loop(
      process->create_loop("bench-control"), bench::run_benchmark(arguments.options, environment));
  process->stop_threads();
  return result;
}

Status write_publish_trace(const std::string& path, const bench::Measurements& measurements) {
  if (path.empty()) return {};
  std::ofstream stream(path);
  stream << bench::format_publish_trace(measurements) << std::flush;
  if (!stream) return make_error(ErrorCode::kIoError, "cannot write --publish-trace {}", path);
  return {};
}

Status run_bench(BenchArguments arguments) {
  if (arguments.protocol.empty())
    arguments.protocol = std::ranges::count(kMountWorkloadNames, arguments.options.workload) > 0
                             ? "mount"
                             : "native";
  arguments.options.uses_full_paths = arguments.protocol == "mount";
  arguments.options.duration =
      std::chrono::round<Duration>(std::chrono::duration<double>(arguments.duration_seconds));
  arguments.options.warm_up =
      std::chrono::round<Duration>(std::chrono::duration<double>(arguments.warm_up_seconds));
  arguments.options.surge_duration =
      std::chrono::round<Duration>(std::chrono::duration<double>(arguments.surge_seconds));
  const size_t own_loop_count = choose_loop_count(arguments);
  ASSIGN_OR_RETURN(const bench::RunResult result, run_on_cluster(arguments, own_loop_count));
  const size_t loop_count = own_loop_count * arguments.options.process_count;
  const size_t sessions_per_loop = (result.total_session_count + loop_count - 1) / loop_count;
  const size_t requested = arguments.protocol != "native" ? 1 : arguments.sessions_per_connection;
  const bench::ClientLayout layout{
      arguments.protocol, loop_count,
      requested > 0 ? std::min(requested, sessions_per_loop) : sessions_per_loop};
  if (arguments.prints_json) {
    fmt::print("{}\n", bench::format_json_report(arguments.options, layout, result));
  } else {
    fmt::print("{}", bench::format_text_report(arguments.options, layout, result));
  }
  RETURN_IF_ERROR(write_publish_trace(arguments.options.publish_trace_path, result.measurements));
  if (result.measurements.violations.count + result.measurements.errors.count == 0) return {};
  return make_reported_error();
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
      .add_option("--move-rate", options.move_rate, "Moves per second beside farm, render and peak")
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
  command
      .add_option("--server", arguments->server_address,
                  "Send every request through this node whenever it works")
      ->check(create_address_validator());
  command.add_flag("--no-cache", arguments->disables_cache,
                   "Send every read to the cluster, as peak and random-stat always do");
  command.add_flag("--json", arguments->prints_json, "Print one line of JSON");
  set_command_action(command, [arguments] { return run_bench(*arguments); });
}

}  // namespace reelfs::cli
