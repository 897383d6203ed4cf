#include "cli/commands/commands.h"
#include "cli/config/cluster_directory.h"

namespace reelfs::cli {
namespace {

struct RenewCredentialsArguments {
  std::string directory;
  std::string certificate_path;
  std::string output_directory;
};

Status renew_holder_credentials(const RenewCredentialsArguments& arguments) {
  const ClusterDirectory directory(arguments.directory);
  ASSIGN_OR_RETURN(
      const PeerIdentity identity,
      directory.renew_credentials(arguments.certificate_path, arguments.output_directory));
  fmt::print(
      "Wrote a new key and certificate for the {} '{}' to {}.\n"
      "Copy them over the old ones and restart the holder. Then revoke the old certificate.\n",
      get_role_name(identity.role), identity.name, arguments.output_directory);
  return {};
}

}  // namespace

void add_renew_credentials_command(CLI::App& app) {
  auto arguments = std::make_shared<RenewCredentialsArguments>();
  CLI::App& command = *app.add_subcommand(
      "renew-credentials", "Write a new key and certificate with the rights of an old one.");
  command.add_option("--directory", arguments->directory, "The directory with authority.key")
      ->required();
  command.add_option("--certificate", arguments->certificate_path, "The old certificate")
      ->type_name("FILE")
      ->required();
  command.add_option("--output-directory", arguments->output_directory, "Where to write the files")
      ->required();
  set_command_action(command, [arguments] { return renew_holder_credentials(*arguments); });
}

}  // namespace reelfs::cli
