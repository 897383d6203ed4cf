#include "fuse/mount.h"

#include <unistd.h>

#include <climits>
#include <regex>

#include "cli/commands/commands.h"
#include "cli/config/client_config.h"
#include "fuse/kernel/fence_process.h"
#include "fuse/restart/restart_request.h"

namespace reelfs::cli {
namespace {

struct MountArguments {
  std::string config_path;
  std::string server_address;
  std::string source;
  bool restarts = false;
  // Longer than a commit in a local network, so that its reply and the caller's next request need
  // no wake-up.
  uint32_t busy_poll_microseconds = 2000;
  fuse::MountOptions options;
};

std::string make_default_client_name(const std::string& mount_point) {
  std::array<char, HOST_NAME_MAX + 1> host{};
  gethostname(host.data(), HOST_NAME_MAX);
  return fmt::format("{}:{}", host.data(), std::filesystem::absolute(mount_point).native());
}

std::string escape_mount_option(const std::string& text) {
  std::string escaped_text;
  for (const char character : text) {
    if (character == ',' || character == '\\') escaped_text += '\\';
    escaped_text += character;
  }
  return escaped_text;
}

// Returns an empty string for an SELinux option. A label with a comma needs double quotes.
std::string describe_invalid_context(const std::string& flag) {
  const std::regex pattern(R"re((fs|def|root)?context=([\w:.-]+|"[\w:.,-]+"))re");
  return std::regex_match(flag, pattern) ? "" : flag + " is not of the form context=LABEL";
}

// `predecessor` is null for a new mount.
Status serve_file_system(MountArguments arguments, fuse::Predecessor* predecessor) {
  ASSIGN_OR_RETURN(const ClientConfig config, load_client_config(arguments.config_path));
  arguments.options.client = config.client;
  arguments.options.client.preferred_address = arguments.server_address;
  if (config.client.name.empty()) {
    arguments.options.client.name = make_default_client_name(arguments.options.mount_point);
  }
  for (std::string& flag : arguments.options.kernel_flags) flag = escape_mount_option(flag);
  if (!arguments.source.empty()) {
    arguments.options.kernel_flags.push_back("fsname=" + escape_mount_option(arguments.source));
  }
  const auto create_process = [&] {
    return create_client_process(config,
                                 std::chrono::microseconds(arguments.busy_poll_microseconds),
                                 {.handshake_thread_count = 1});
  };
  if (const std::optional<int> table = fuse::find_inherited_fence_table())
    return fuse::send_inherited_fences(*table, arguments.options, create_process);
  return predecessor == nullptr
             ? fuse::run_mount(arguments.options, create_process)
             : fuse::resume_mount(arguments.options, create_process, *predecessor);
}

Status mount_file_system(MountArguments arguments) {
  if (arguments.restarts) return fuse::request_restart(arguments.options.mount_point);
  ASSIGN_OR_RETURN(std::optional<fuse::Predecessor> predecessor, fuse::connect_to_predecessor());
  if (!predecessor) {
    ASSIGN_OR_RETURN(arguments.options.command, fuse::read_daemon_command(arguments.config_path));
    return serve_file_system(std::move(arguments), nullptr);
  }
  arguments.options.command = predecessor->offer.command;
  arguments.options.mount_point = predecessor->offer.command.mount_point;
  arguments.config_path = predecessor->offer.command.config_path;
  Status status = serve_file_system(std::move(arguments), &*predecessor);
  if (!status) std::ignore = predecessor->channel.send_value(status);
  return status;
}

}  // namespace

void add_mount_command(CLI::App& app) {
  auto arguments = std::make_shared<MountArguments>();
  CLI::App& command = *app.add_subcommand("mount", "Mount a cluster. umount ends the mount.");
  add_config_option(command, arguments->config_path, "A client.toml");
  command
      .add_option("--server", arguments->server_address,
                  "The node to use first; failover to the others still works")
      ->check(create_address_validator());
  command.add_option("--flag", arguments->options.kernel_flags, "A mount flag; repeat it for each")
      ->allow_extra_args(false)
      ->check(CLI::IsMember({"ro", "rw", "exec", "noexec", "suid", "nosuid", "dev", "nodev"}) |
              CLI::Validator(describe_invalid_context, "[fs|def|root]context=LABEL"));
  command.add_option("--source", arguments->source, "The source that the mount table shows");
  command.add_flag("--foreground", arguments->options.runs_in_foreground,
                   "Return after the unmount, and log to standard error");
  command
      .add_option("--busy-poll", arguments->busy_poll_microseconds,
                  "The most microseconds to poll for the next request or reply while a core is "
                  "idle; 0 saves power")
      ->capture_default_str();
  const std::map<std::string, fuse::KernelCacheMode> cache_modes = {
      {"checked", fuse::KernelCacheMode::kChecked},
      {"full", fuse::KernelCacheMode::kFull},
      {"names", fuse::KernelCacheMode::kNames},
      {"off", fuse::KernelCacheMode::kOff}};
  command
      .add_option_function<std::string>(
          "--kernel-cache-mode",
          [arguments, cache_modes](const std::string& name) {
            arguments->options.kernel_cache_mode = cache_modes.at(name);
          },
          "What the kernel may cache of leased directories: names and attributes with a check of "
          "each private directory, the same with a check of the first, names, or nothing")
      ->check(CLI::IsMember(cache_modes))
      ->default_str("checked");
  command.add_flag("--kernel-cache")->description("Has no effect; accepted for old fstab entries");
  command
      .add_option("--cached-inodes", arguments->options.cached_inode_limit,
                  "How many unused inodes the kernel may cache before the mount evicts them")
      ->check(CLI::Range(size_t{1}, size_t{1} << 32))
      ->capture_default_str();
  command.add_option("MOUNTPOINT", arguments->options.mount_point, "An existing directory")
      ->required();
  CLI::Option* const restart = command.add_flag(
      "--restart", arguments->restarts,
      "Replace the daemon of MOUNTPOINT with one of the installed release, which rereads the "
      "config and the credentials. Open files and locks continue.");
  for (CLI::Option* option : command.get_options()) {
    if (option != restart && option != command.get_help_ptr() && option->nonpositional())
      restart->excludes(option);
  }
  command.get_option("--config")->required(false);
  command.parse_complete_callback([arguments] {
    if (!arguments->restarts && arguments->config_path.empty())
      throw CLI::RequiredError("--config");
  });
  set_command_action(command, [arguments] { return mount_file_system(*arguments); });
}

}  // namespace reelfs::cli
