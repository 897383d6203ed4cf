#include "cli/benchmark/run_bench.h"

#include <absl/cleanup/cleanup.h>

#include <fstream>
#include <thread>

#include "bench/file_process_group.h"
#include "bench/meters.h"
#include "bench/mount_protocol.h"
#include "bench/native_protocol.h"
#include "bench/nfs_protocol.h"
#include "bench/ordinary_users.h"
#include "bench/report.h"
#include "bench/thread_limits.h"
#include "bench/workload.h"
#include "cli/benchmark/local_export.h"
#include "cli/benchmark/request_counts.h"
#include "cli/commands/commands.h"
#include "cli/config/client_config.h"
#include "cli/local_cluster/node_records.h"
#include "cli/local_files.h"
#include "runtime/real/network/tcp_record_network.h"
#include "runtime/real/network/tcp_socket.h"
#include "runtime/real/run_on_loop.h"

namespace reelfs::cli {
namespace {

// The workloads that run on mounts by default.
constexpr std::array kMountWorkloadNames = {"farm", "stream", "playback", "task"};
// By default the load generator has one event loop for this many cores, and for this many sessions.
constexpr size_t kCoresPerBenchLoop = 4;
constexpr size_t kSessionsPerBenchLoop = 16;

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
  std::vector<std::string> command = {
      arguments.mount_executable, "mount", "--foreground", "--config",
      arguments.mount_config_path.empty() ? arguments.config_path : arguments.mount_config_path};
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
  environment.check_capacity = [&mounts](size_t mount_count, size_t session_count) {
    return bench::check_thread_limits(mounts.existing_mounts.empty() ? mount_count : 0,
                                      session_count);
  };
  // The daemons of existing mounts may be in another network namespace.
  if (!mounts.existing_mounts.empty()) environment.meters.erase("packets");
  if (!mounts.existing_mounts.empty() && mounts.daemon_ids.empty()) return;
  environment.meters["mount_cpu_us"] = bench::make_cpu_meter([&mounts] {
    const std::scoped_lock lock(mounts.daemon_mutex);
    return mounts.daemon_ids;
  });
}

Status add_server_meters(const BenchArguments& arguments, bench::Environment& environment) {
  const auto directory = std::filesystem::path(arguments.config_path).parent_path() / ".";
  if (!arguments.server_process_ids.empty()) {
    environment.meters["server_cpu_us"] =
        bench::make_cpu_meter([&arguments] { return arguments.server_process_ids; });
  } else if (!arguments.config_path.empty()) {
    environment.meters["server_cpu_us"] = bench::make_cluster_cpu_meter(directory / "cluster.json");
  }
  if (!arguments.counts_requests) return {};
  if (const auto counts = read_request_counts(directory); !counts) {
    return make_error(ErrorCode::kInvalidArgument, "--count-requests needs a local cluster: {}",
                      describe_error(counts.error()));
  }
  environment.read_request_counts = std::bind_front(read_request_counts, directory);
  return {};
}

Result<bench::RunResult> run_on_cluster(const BenchArguments& arguments, size_t loop_count) {
  ClientConfig config;
  if (!arguments.config_path.empty()) {
    ASSIGN_OR_RETURN(config, load_client_config(arguments.config_path));
  }
  ASSIGN_OR_RETURN(const auto process, arguments.config_path.empty()
                                           ? RealProcess::create({})
                                           : create_client_process(config));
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
  bench::MountContext mounts{.process = *process,
                             .mount_command = make_mount_command(arguments),
                             .existing_mounts = arguments.existing_mounts,
                             .create_mode = arguments.truncates_files
                                                ? bench::CreateMode::kTruncate
                                                : bench::CreateMode::kExclusive,
                             .uses_ordinary_users = arguments.uses_ordinary_users,
                             .daemon_ids = arguments.mount_process_ids};
  bench::Environment environment{
      .meters = {{"client_cpu_us", bench::make_cpu_meter([] { return std::vector{getpid()}; })},
                 {"packets", bench::count_sent_packets}},
      .echo_addresses = arguments.echo_addresses,
      .echo_network = &record_network};
  if (arguments.options.process_index == 0)
    RETURN_IF_ERROR(add_server_meters(arguments, environment));
  if (arguments.protocol == "native") {
    environment.make_connector = bench::make_native_connector_factory(
        process->get_network(), config.client, sessions_per_client);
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

Status choose_protocol(BenchArguments& arguments) {
  const bool needs_mounts = arguments.uses_export || arguments.uses_ordinary_users ||
                            arguments.truncates_files || !arguments.mount_config_path.empty() ||
                            !arguments.existing_mounts.empty() ||
                            arguments.options.sessions_per_mount > 1;
  if (arguments.protocol.empty()) {
    const bool prefers_mounts =
        std::ranges::count(kMountWorkloadNames, arguments.options.workload) > 0;
    arguments.protocol = needs_mounts || prefers_mounts ? "mount" : "native";
  }
  if (needs_mounts && arguments.protocol != "mount") {
    return make_error(ErrorCode::kInvalidArgument,
                      "--headline, --export, --ordinary-users, --truncate, --mounts, "
                      "--mount-config and --sessions-per-mount need --protocol mount, not {}",
                      arguments.protocol);
  }
  if (arguments.options.retention && arguments.protocol == "nfs")
    return make_error(ErrorCode::kInvalidArgument,
                      "--delete-after needs --protocol native or mount");
  return {};
}

Result<bench::RunResult> run_below_export(BenchArguments arguments, size_t loop_count) {
  std::string directory = std::filesystem::temp_directory_path() / "reelfs-credentials-XXXXXX";
  if (mkdtemp(directory.data()) == nullptr) return make_system_error("create", directory);
  const absl::Cleanup remove_credentials = [&] { static_cast<void>(remove_tree(directory)); };
  RETURN_IF_ERROR(create_bench_export(arguments.config_path, directory));
  arguments.mount_config_path = directory + "/client.toml";
  return run_on_cluster(arguments, loop_count);
}

}  // namespace

Status run_bench(BenchArguments arguments) {
  RETURN_IF_ERROR(choose_protocol(arguments));
  if (arguments.config_path.empty() &&
      (arguments.existing_mounts.empty() || arguments.options.process_count > 1)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--config is required, except for one process with --mounts");
  }
  if (arguments.uses_ordinary_users) RETURN_IF_ERROR(bench::check_user_switching());
  arguments.options.uses_full_paths = arguments.protocol == "mount";
  arguments.options.duration =
      std::chrono::round<Duration>(std::chrono::duration<double>(arguments.duration_seconds));
  arguments.options.warm_up =
      std::chrono::round<Duration>(std::chrono::duration<double>(arguments.warm_up_seconds));
  arguments.options.surge_duration =
      std::chrono::round<Duration>(std::chrono::duration<double>(arguments.surge_seconds));
  const size_t own_loop_count = choose_loop_count(arguments);
  const bool creates_export = arguments.uses_export && arguments.mount_config_path.empty();
  ASSIGN_OR_RETURN(const bench::RunResult result, creates_export
                                                      ? run_below_export(arguments, own_loop_count)
                                                      : run_on_cluster(arguments, own_loop_count));
  const size_t loop_count = own_loop_count * arguments.options.process_count;
  const size_t sessions_per_loop = (result.total_session_count + loop_count - 1) / loop_count;
  const size_t requested = arguments.protocol != "native" ? 1 : arguments.sessions_per_connection;
  const bench::ClientLayout layout{
      arguments.protocol, loop_count,
      requested > 0 ? std::min(requested, sessions_per_loop) : sessions_per_loop,
      arguments.uses_export && arguments.uses_ordinary_users && arguments.truncates_files &&
          arguments.options.sessions_per_mount == 1};
  if (arguments.prints_json) {
    fmt::print("{}\n", bench::format_json_report(arguments.options, layout, result));
  } else {
    fmt::print("{}", bench::format_text_report(arguments.options, layout, result));
  }
  RETURN_IF_ERROR(write_publish_trace(arguments.options.publish_trace_path, result.measurements));
  if (result.measurements.violations.count + result.measurements.errors.count == 0) return {};
  return make_reported_error();
}

}  // namespace reelfs::cli
