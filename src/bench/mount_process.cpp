#include "bench/mount_process.h"

#include <linux/magic.h>
#include <sys/mount.h>
#include <sys/prctl.h>
#include <sys/statfs.h>
#include <sys/wait.h>

#include <algorithm>
#include <csignal>
#include <filesystem>
#include <thread>

#include "base/time.h"
#include "runtime/real/file_descriptor.h"

namespace reelfs::bench {
namespace {

constexpr Duration kMountPollInterval = 20ms;

bool is_fuse_mount(const std::string& path) {
  struct statfs file_system{};
  return statfs(path.c_str(), &file_system) == 0 && file_system.f_type == FUSE_SUPER_MAGIC;
}

}  // namespace

Result<std::unique_ptr<MountProcess>> MountProcess::start_mount(std::vector<std::string> command) {
  std::string directory = std::filesystem::temp_directory_path() / "reelfs-bench-XXXXXX";
  if (mkdtemp(directory.data()) == nullptr) return make_system_error("create", directory);
  auto mount = std::make_unique<MountProcess>();
  mount->mount_point_ = command.emplace_back(directory);
  std::vector<char*> arguments(command.size() + 1);
  std::ranges::transform(command, arguments.begin(), [](std::string& text) { return text.data(); });
  mount->process_id_ = fork();
  if (mount->process_id_ < 0) return make_system_error("start", command.front());
  if (mount->process_id_ == 0) {
    sigset_t no_signals;
    sigemptyset(&no_signals);
    pthread_sigmask(SIG_SETMASK, &no_signals, nullptr);
    prctl(PR_SET_PDEATHSIG, SIGTERM);
    execv(arguments.front(), arguments.data());
    _exit(EXIT_FAILURE);
  }
  while (!is_fuse_mount(directory)) {
    if (waitpid(mount->process_id_, nullptr, WNOHANG) != 0) {
      return make_error(ErrorCode::kIoError, "{} exited without mounting {}", command.front(),
                        directory);
    }
    std::this_thread::sleep_for(kMountPollInterval);
  }
  return mount;
}

MountProcess::~MountProcess() {
  umount2(mount_point_.c_str(), MNT_DETACH);
  rmdir(mount_point_.c_str());
}

}  // namespace reelfs::bench
