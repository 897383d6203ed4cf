#include "admin/maintenance.h"
#include "cli/admin_client.h"
#include "cli/commands/commands.h"
#include "cli/config/client_config.h"
#include "cli/config/cluster_directory.h"
#include "cli/local_files.h"

namespace reelfs::cli {
namespace {

struct RevokeCredentialsArguments {
  std::string config_path;
  std::string name;
  std::string certificate_path;
  bool is_forced = false;
};

// A misspelled name would leave the intended credential valid. Earlier releases have also issued
// the names of servers to clients, and their revocation would stop those servers.
Status check_revoked_name(const RevokeCredentialsArguments& arguments, const ClusterMap& map) {
  const ClusterDirectory directory(std::filesystem::absolute(arguments.config_path).parent_path());
  ASSIGN_OR_RETURN(const std::optional<size_t> certificate_count,
                   directory.count_issued_certificates(arguments.name));
  if (certificate_count == 0) {
    return make_error(ErrorCode::kNotFound,
                      "{} has issued no credential with --name '{}'; --force revokes it anyway",
                      directory.get_path().native(), arguments.name);
  }
  if (const std::optional<NodeId> node = parse_node_credential_name(arguments.name)) {
    if (node->value < map.nodes.size() &&
        (certificate_count == 1 || map.nodes[node->value].state == NodeState::kRemoved))
      return {};
    return make_error(
        ErrorCode::kInvalidArgument,
        "--name '{}' may belong to a client, but would revoke the server node {} for ever. "
        "Revoke a client with --certificate, or the server with --force",
        arguments.name, *node);
  }
  if (!certificate_count) {
    fmt::print(
        stderr,
        "reelfs: warning: --name is not checked, because {} has no list of the issued names\n",
        directory.get_path().native());
  }
  return {};
}

Status revoke_holder_credentials(const RevokeCredentialsArguments& arguments) {
  ASSIGN_OR_RETURN(const ClientConfig config,
                   load_client_config(arguments.config_path, PeerRole::kAdministrator));
  Revocation revocation{arguments.name};
  if (!arguments.certificate_path.empty()) {
    ASSIGN_OR_RETURN(const std::string certificate, read_whole_file(arguments.certificate_path));
    ASSIGN_OR_RETURN(const PeerIdentity identity,
                     verify_certificate(config.credentials.authority_certificate, certificate));
    revocation = {identity.name, identity.serial_number};
  }
  ASSIGN_OR_RETURN(const PeerIdentity own_identity, verify_credentials(config.credentials));
  if (is_revoked({revocation}, own_identity)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "this would revoke the credential of {}; use another administrator's",
                      arguments.config_path);
  }
  ASSIGN_OR_RETURN(const auto client, AdminClient::connect_to_cluster(arguments.config_path));
  if (!arguments.name.empty() && !arguments.is_forced)
    RETURN_IF_ERROR(check_revoked_name(arguments, client->get_connection().get_map()));
  RETURN_IF_ERROR(client->run_task(admin::revoke_credential(client->get_connection(), revocation)));
  fmt::print("Revoked {} of '{}'.\n",
             revocation.serial_number == 0
                 ? "every certificate"
                 : fmt::format("the certificate {:016x}", revocation.serial_number),
             revocation.name);
  return {};
}

}  // namespace

void add_revoke_credentials_command(CLI::App& app) {
  auto arguments = std::make_shared<RevokeCredentialsArguments>();
  CLI::App& command = *app.add_subcommand(
      "revoke-credentials", "Refuse a credential for ever, and end its connections and sessions.");
  add_config_option(command, arguments->config_path, "An administrator's client.toml");
  CLI::App& selection = *command.add_option_group("What to revoke");
  selection.add_option("--name", arguments->name, "Every past and future certificate of a holder");
  selection.add_option("--certificate", arguments->certificate_path, "One certificate")
      ->type_name("FILE");
  selection.require_option(1);
  command.add_flag("--force", arguments->is_forced,
                   "Revoke a --name that was never issued, or that a server may share");
  set_command_action(command, [arguments] { return revoke_holder_credentials(*arguments); });
}

}  // namespace reelfs::cli
