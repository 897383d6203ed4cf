#include "fuse/permissions/permission_refresh.h"

#include <fcntl.h>
#include <sys/stat.h>

#include "fuse/mount_state.h"
#include "fuse/relocation/mount_walk.h"

namespace reelfs::fuse {
namespace {

constexpr int kMaximumStatxAttemptCount = 64;
constexpr int kAttemptCountWithoutSetattr = 3;
// Ends the wait for a setattr that needs an inode lock of the waiting caller.
constexpr Duration kPermissionRefreshTimeout = 5s;

std::optional<Permissions> stat_permissions(const FileDescriptor& node, int sync_flag) {
  struct statx attributes = {};
  if (statx(node.get_value(), "", AT_EMPTY_PATH | sync_flag,
            STATX_TYPE | STATX_MODE | STATX_UID | STATX_GID, &attributes) != 0) {
    return std::nullopt;
  }
  return Permissions{attributes.stx_mode, UserId(attributes.stx_uid), GroupId(attributes.stx_gid)};
}

void store_current_permissions(const FileDescriptor& node) {
  for (int attempt = 0; node.is_open() && attempt < kMaximumStatxAttemptCount; ++attempt) {
    const std::optional<Permissions> current = stat_permissions(node, AT_STATX_FORCE_SYNC);
    if (!current) return;
    // Writes can overlap every getattr. A setattr waits for them, and its reply is always applied.
    // is_size_setattr makes the mount answer it as a getattr.
    if (attempt >= kAttemptCountWithoutSetattr && S_ISREG(current->mode)) {
      utimensat(AT_FDCWD, format_descriptor_path(node).c_str(), nullptr, 0);
    }
    if (stat_permissions(node, AT_STATX_DONT_SYNC) == current) return;
  }
}

}  // namespace

Task<> PermissionRefresher::refresh_if_changed(pid_t thread_id, KernelNodeId id,
                                               const Attributes& attributes) {
  KernelPermissions& permissions = state_.nodes.get_node(id).permissions;
  permissions.observe_attributes(attributes);
  if (!permissions.needs_refresh() || is_own_thread(thread_id)) co_return;
  const auto [position, is_idle] = queued_refreshes_.try_emplace(id);
  if (!position->second) position->second.emplace();
  const Future<bool> completion = *position->second;
  if (is_idle) state_.requests.spawn_task(run_refreshes(id));
  co_await completion.wait_for(kPermissionRefreshTimeout);
}

bool PermissionRefresher::is_refreshing_thread(pid_t thread_id) const {
  return std::ranges::any_of(thread_ids_, [thread_id](const auto& id) { return *id == thread_id; });
}

Task<> PermissionRefresher::run_refreshes(KernelNodeId id) {
  while (queued_refreshes_.at(id)) {
    const Semaphore::Permit permit = co_await refresh_permits_.acquire();
    const Future<bool> completion = *std::exchange(queued_refreshes_.at(id), std::nullopt);
    co_await run_refresh(id);
    completion.set_value(true);
  }
  queued_refreshes_.erase(id);
}

Task<> PermissionRefresher::run_refresh(KernelNodeId id) {
  KernelNode* node = state_.nodes.find_node(id);
  if (node == nullptr) co_return;
  const NodePin pin(state_.nodes, id);
  const PermissionVersion version = node->permissions.get_version();
  // A daemon without CAP_DAC_READ_SEARCH opens no file handle.
  const std::string path =
      node->directory ? "" : format_own_file_path(state_.options.mount_point, id);
  const auto thread_id = std::make_shared<std::atomic<pid_t>>(-1);
  thread_ids_.push_back(thread_id);
  const OwnMount mount{state_.options.mount_point, state_.device, state_.node_generation};
  co_await state_.kernel.call_own_mount([thread_id, mount, id, path] {
    *thread_id = gettid();
    FileDescriptor file = open_own_node(mount, id);
    if (!file.is_open()) file = FileDescriptor(open(path.c_str(), O_PATH | O_NOFOLLOW | O_CLOEXEC));
    store_current_permissions(file);
    *thread_id = -1;
    return 0;
  });
  std::erase(thread_ids_, thread_id);
  // Also after a failure: otherwise each getattr of an unreachable node would start a thread.
  node->permissions.record_refresh(version);
}

}  // namespace reelfs::fuse
