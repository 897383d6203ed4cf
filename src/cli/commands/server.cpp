#include <spdlog/spdlog.h>

#include <csignal>
#include <future>
#include <thread>

#include "cli/commands/commands.h"
#include "cli/config/server_config.h"
#include "cli/local_files.h"
#include "cli/monitoring/monitoring_server.h"
#include "runtime/real/blocked_signals.h"
#include "runtime/real/linux_process_memory.h"
#include "runtime/real/network/tcp_socket.h"
#include "server/node.h"

namespace reelfs::cli {
namespace {

// A killed predecessor holds its locks until the kernel has freed its memory.
constexpr Duration kPredecessorExitTimeout = 3s;
// Bounds the shutdown of a node whose loops are stuck.
constexpr Duration kHandOverTimeout = 5s;

void reload_data_disks(server::Node& node, const std::string& config_path) {
  const Result<ServerConfig> config = load_server_config(config_path);
  if (!config) {
    spdlog::error("data_disks is not reloaded: {}", describe_error(config.error()));
    return;
  }
  spdlog::info("reloaded data_disks; other keys take effect at the next start");
  node.set_data_disks(config->node.data_disks);
}

Status serve_until_signal(Process& process, server::Node& node, const ServerConfig& config,
                          const std::string& config_path, const BlockedSignals& signals) {
  std::unique_ptr<MonitoringServer> monitoring_server;
  if (!config.http_address.empty()) {
    ASSIGN_OR_RETURN(monitoring_server,
                     MonitoringServer::start_server(config.http_address, process, node));
  }
  int signal_number = 0;
  while ((signal_number = signals.wait_for_signal()) == SIGHUP)
    reload_data_disks(node, config_path);
  spdlog::info("stopping after signal {}", signal_number);
  auto completion = std::make_shared<std::promise<void>>();
  const std::future<void> future = completion->get_future();
  node.hand_over_leaderships([completion] { completion->set_value(); });
  future.wait_for(kHandOverTimeout);
  return {};
}

// After a power cut, the name servers may start later than the node.
void wait_for_name_service(const std::string& address) {
  constexpr Duration kRetryDelay = 2s;
  while (has_error(resolve_address(address), ErrorCode::kTimeout)) {
    spdlog::warn("no name server answers for this node's address {}; retrying", address);
    std::this_thread::sleep_for(kRetryDelay);
  }
}

Status run_server(const std::string& config_path) {
  spdlog::set_level(spdlog::level::info);
  ASSIGN_OR_RETURN(ServerConfig config, load_server_config(config_path));
  const std::string& bind_address = config.process.network.bind_address;
  wait_for_name_service(bind_address.empty() ? config.node.address : bind_address);
  ASSIGN_OR_RETURN(const FileDescriptor data_lock,
                   lock_directory(config.process.data_directory, kPredecessorExitTimeout));
  RETURN_IF_ERROR(ensure_private_directory(config.process.volatile_directory));
  ASSIGN_OR_RETURN(const FileDescriptor volatile_lock,
                   lock_directory(config.process.volatile_directory, kPredecessorExitTimeout));

  if (!config.node.failover.addresses.empty()) {
    ASSIGN_OR_RETURN(config.node.failover.host_network,
                     failover::open_linux_network(config.floating_interface));
  }
  ASSIGN_OR_RETURN(config.node.process_memory, open_process_memory());
  const BlockedSignals signals{SIGHUP, SIGINT, SIGTERM};
  ASSIGN_OR_RETURN(const auto process, RealProcess::create(config.process));
  spdlog::info("starting reelfs {} as node {} of cluster {:016x} at {}", REELFS_VERSION,
               config.node.node, config.node.cluster_id, config.node.address);
  ASSIGN_OR_RETURN(const auto node, server::Node::start_node(*process, config.node));
  Status status = serve_until_signal(*process, *node, config, config_path, signals);
  process->stop_threads();
  return status;
}

}  // namespace

void add_server_command(CLI::App& app) {
  auto config_path = std::make_shared<std::string>();
  CLI::App& command = *app.add_subcommand("server", "Run one node in the foreground.");
  add_config_option(command, *config_path, "The node's server.toml");
  set_command_action(command, [config_path] { return run_server(*config_path); });
}

}  // namespace reelfs::cli
