#include <algorithm>

#include "cli/commands/commands.h"
#include "cli/config/client_config.h"
#include "cli/config/cluster_directory.h"
#include "topology/revocation.h"

namespace reelfs::cli {
namespace {

struct IssueCredentialsArguments {
  std::string directory;
  std::string output_directory;
  std::string role = "client";
  std::string name;
  std::string export_path;
};

Status validate_holder_name(const std::string& name) {
  // The limit of a common name in X.509.
  constexpr ptrdiff_t kMaximumCharacterCount = 64;
  const auto starts_character = [](unsigned char byte) { return (byte & 0xc0) != 0x80; };
  if (std::ranges::count_if(name, starts_character) <= kMaximumCharacterCount &&
      std::ranges::none_of(name, [](unsigned char byte) { return std::iscntrl(byte) != 0; })) {
    return {};
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "--name must have at most {} characters, and no control character",
                    kMaximumCharacterCount);
}

Status issue_client_credentials(const IssueCredentialsArguments& arguments) {
  RETURN_IF_ERROR(validate_holder_name(arguments.name));
  if (parse_node_credential_name(arguments.name)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--name '{}' is reserved for a server, which its revocation would stop; "
                      "choose another name",
                      arguments.name);
  }
  const ClusterDirectory directory(arguments.directory);
  ASSIGN_OR_RETURN(const PeerRole role, parse_role_name(arguments.role));
  if (!arguments.export_path.empty()) {
    RETURN_IF_ERROR(split_export_path(arguments.export_path));
    if (role != PeerRole::kClient) {
      return make_error(ErrorCode::kInvalidArgument, "--export needs the role client");
    }
  }
  ASSIGN_OR_RETURN(const ClientConfig config,
                   load_client_config(directory.get_path() / kClientConfigName));
  return directory.write_client_files({role, arguments.name, arguments.export_path},
                                      config.client.addresses, arguments.output_directory);
}

}  // namespace

void add_issue_credentials_command(CLI::App& app) {
  auto arguments = std::make_shared<IssueCredentialsArguments>();
  CLI::App& command =
      *app.add_subcommand("issue-credentials", "Write a client.toml with a new certificate.");
  command.add_option("--directory", arguments->directory, "The directory with authority.key")
      ->required();
  command.add_option("--name", arguments->name, "The holder, in 1 to 64 characters")->required();
  command.add_option("--role", arguments->role, "What the holder may do")
      ->check(CLI::IsMember({"client", "administrator"}))
      ->capture_default_str();
  command
      .add_option(
          "--export", arguments->export_path,
          "The export to which a client is limited. Default: everything, with root squashed")
      ->type_name("PATH");
  command.add_option("--output-directory", arguments->output_directory, "Where to write the files")
      ->required();
  set_command_action(command, [arguments] { return issue_client_credentials(*arguments); });
}

}  // namespace reelfs::cli
