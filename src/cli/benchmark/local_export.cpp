#include "cli/benchmark/local_export.h"

#include "admin/exports.h"
#include "admin/map_change.h"
#include "cli/admin_client.h"
#include "cli/config/client_config.h"
#include "cli/config/cluster_directory.h"
#include "cli/local_cluster/node_records.h"
#include "client/session/session.h"

namespace reelfs::cli {
namespace {

constexpr const char* kExportName = "bench-export";

Task<Status> create_export_directory(Network& network, client::ClientOptions options) {
  client::Client client(network, std::move(options));
  CO_ASSIGN_OR_RETURN(const auto session, co_await client::Session::create_session(client, 30s));
  const Result<Attributes> directory =
      co_await session->create_directory({}, {kRootInode, kExportName}, 0777);
  CO_RETURN_IF_ERROR(co_await session->close_session());
  if (!has_error(directory, ErrorCode::kAlreadyExists)) CO_RETURN_IF_ERROR(directory);
  co_return Status();
}

}  // namespace

Status create_bench_export(const std::filesystem::path& config_path,
                           const std::filesystem::path& output_directory) {
  const ClusterDirectory cluster(std::filesystem::absolute(config_path).parent_path());
  if (const auto nodes = load_node_records(cluster.get_path()); !nodes) {
    return make_error(ErrorCode::kInvalidArgument,
                      "without a local cluster, pass an export's client.toml as --mount-config: {}",
                      describe_error(nodes.error()));
  }
  ASSIGN_OR_RETURN(const ClientConfig config, load_client_config(config_path));
  ASSIGN_OR_RETURN(const auto process, create_client_process(config));
  const Status status =
      run_task_on_loop(process->create_loop("bench-export"),
                       create_export_directory(process->get_network(), config.client));
  process->stop_threads();
  RETURN_IF_ERROR(status);

  Export added{
      .path = fmt::format("/{}", kExportName), .is_read_only = false, .squashes_root = true};
  ASSIGN_OR_RETURN(added.networks.emplace_back(), parse_ip_network("127.0.0.0/8"));
  ASSIGN_OR_RETURN(const auto client, AdminClient::connect_to_cluster(config_path));
  RETURN_IF_ERROR(client->run_task(admin::confirm_map(client->get_connection())));
  RETURN_IF_ERROR(client->run_task(admin::add_export(client->get_connection(), added)));
  return cluster.write_client_files({PeerRole::kClient, kExportName, added.path},
                                    config.client.addresses, output_directory);
}

}  // namespace reelfs::cli
