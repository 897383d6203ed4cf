#include "bench/ordinary_users.h"

#include <sched.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include <thread>

#include "base/check.h"
#include "runtime/real/file_descriptor.h"

namespace reelfs::bench {
namespace {

constexpr gid_t kSharedGroupId = kOwnerUserId;
constexpr mode_t kGroupDirectoryMode = 02770;

// The C library's wrappers would change all threads of the process.
Status switch_thread_user(uid_t user) {
  if (unshare(CLONE_FS) != 0 || syscall(SYS_setgroups, 1, &kSharedGroupId) != 0 ||
      syscall(SYS_setresgid, user, user, user) != 0 ||
      syscall(SYS_setresuid, user, user, user) != 0) {
    return make_system_error("become", "an ordinary user, for which the benchmark needs root");
  }
  umask(S_IRWXO);
  return {};
}

}  // namespace

void UserWorkerPool::submit_work(Callback work, Callback completion) {
  auto run_as_user = [user = user_, work = std::move(work)]() mutable {
    thread_local bool has_switched = false;
    if (user && !std::exchange(has_switched, true)) {
      const Status status = switch_thread_user(*user);
      REELFS_CHECK(status.has_value(), "user={}: {}", *user, describe_error(status.error()));
    }
    std::move(work)();
  };
  pool_.submit_work(std::move(run_as_user), std::move(completion));
}

Status check_user_switching() {
  Status status;
  std::thread([&status] { status = switch_thread_user(kOwnerUserId); }).join();
  return status;
}

Status create_group_directory(const std::string& path) {
  if (mkdir(path.c_str(), kGroupDirectoryMode) != 0) return make_system_error("create", path);
  if (chown(path.c_str(), kOwnerUserId, kSharedGroupId) != 0 ||
      chmod(path.c_str(), kGroupDirectoryMode) != 0) {
    return make_system_error("set the owner and mode of", path);
  }
  return {};
}

}  // namespace reelfs::bench
