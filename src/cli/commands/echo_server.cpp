#include "bench/echo_chain.h"
#include "cli/commands/commands.h"
#include "runtime/real/network/tcp_record_network.h"
#include "runtime/real/real_process.h"
#include "runtime/real/run_on_loop.h"
#include "runtime/wait_list.h"

namespace reelfs::cli {
namespace {

// Returns only if it cannot listen.
Task<Status> serve_echoes(RecordNetwork& network, std::string address) {
  bench::EchoServer server(network);
  CO_RETURN_IF_ERROR(network.listen_on(address));
  WaitList never_notified;
  co_await never_notified.wait();
  co_return Status();
}

Status run_echo_server(const std::string& address) {
  ASSIGN_OR_RETURN(const auto process, RealProcess::create({}));
  TcpRecordNetwork network;
  Status status = run_task_on_loop(process->create_loop("echo"), serve_echoes(network, address));
  process->stop_threads();
  return status;
}

}  // namespace

void add_echo_server_command(CLI::App& app) {
  auto address = std::make_shared<std::string>();
  CLI::App& command = *app.add_subcommand(
      "echo-server", "Answer the plain TCP echoes of 'bench --echo-address', from any sender.");
  command.add_option("ADDRESS", *address, "The IP:PORT to listen on")->required();
  set_command_action(command, [address] { return run_echo_server(*address); });
}

}  // namespace reelfs::cli
