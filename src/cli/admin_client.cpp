#include "cli/admin_client.h"

#include "cli/config/client_config.h"

namespace reelfs::cli {

Result<std::unique_ptr<AdminClient>> AdminClient::connect_to_cluster(
    const std::filesystem::path& config_path) {
  ASSIGN_OR_RETURN(const ClientConfig config,
                   load_client_config(config_path, PeerRole::kAdministrator));
  ASSIGN_OR_RETURN(auto process, create_client_process(config));
  Network& network = process->get_network();
  auto client = std::make_unique<AdminClient>(std::move(process));
  ASSIGN_OR_RETURN(client->connection_,
                   client->run_task(admin::ClusterConnection::connect_to_cluster(
                       network, config.client.addresses)));
  return client;
}

}  // namespace reelfs::cli
