#include "cli/commands/commands.h"
#include "fuse/kernel/suspend_guard.h"

namespace reelfs::cli {

void add_prepare_suspend_command(CLI::App& app) {
  CLI::App& command =
      *app.add_subcommand("prepare-suspend",
                          "Stop this machine's mounts from caching attributes in the kernel, until "
                          "/run/reelfs-suspend is removed. reelfs-suspend.service runs this.");
  set_command_action(command, fuse::prepare_suspend);
}

}  // namespace reelfs::cli
