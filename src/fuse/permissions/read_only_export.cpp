#include "fuse/permissions/read_only_export.h"

#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/mount.h>
#include <sys/statvfs.h>

#include <system_error>

#include "fuse/mount_point.h"

namespace reelfs::fuse {
namespace {

constexpr Duration kExportPollInterval = 5s;

// True if the mount has its own flag "ro" again, after clear_read_only_mount_flag has removed it.
bool was_remounted_read_only(const std::string& mount_point, dev_t device) {
  constexpr size_t kMountOptionsIndex = 5;
  mount_attr no_change{};
  if (mount_setattr(AT_FDCWD, mount_point.c_str(), 0, &no_change, sizeof(no_change)) != 0)
    return false;
  const std::vector<std::string> fields =
      absl::StrSplit(find_mount_table_line(device).value_or(""), ' ');
  return fields.size() <= kMountOptionsIndex || fields[kMountOptionsIndex].starts_with("ro");
}

// Returns 0 or an errno.
int remount_writable(const std::string& mount_point, dev_t device) {
  // statvfs has the same values. A remount cannot change MS_DIRSYNC.
  constexpr uint64_t kRetainedFlags =
      MS_NOSUID | MS_NODEV | MS_NOEXEC | MS_NOATIME | MS_SYNCHRONOUS;
  constexpr uint64_t kStatvfsNoSymlinkFollow = 0x2000;
  if (find_device_number(AT_FDCWD, mount_point) != device) return EXDEV;
  if (was_remounted_read_only(mount_point, device)) return EROFS;
  struct statvfs usage = {};
  if (statvfs(mount_point.c_str(), &usage) != 0) return errno;
  const uint64_t flags = MS_REMOUNT | (usage.f_flag & kRetainedFlags) |
                         ((usage.f_flag & kStatvfsNoSymlinkFollow) != 0 ? MS_NOSYMFOLLOW : 0);
  return mount(nullptr, mount_point.c_str(), nullptr, flags, nullptr) == 0 ? 0 : errno;
}

}  // namespace

void clear_read_only_mount_flag(const std::string& mount_point) {
  mount_attr attributes{.attr_clr = MOUNT_ATTR_RDONLY};
  mount_setattr(AT_FDCWD, mount_point.c_str(), 0, &attributes, sizeof(attributes));
}

Task<> remount_when_export_is_writable(MountState& state) {
  for (bool is_writable = false; !is_writable;) {
    co_await sleep_for(kExportPollInterval);
    if (state.is_stopping) co_return;
    const auto session = co_await state.sessions.obtain_session();
    if (!session || state.device == 0) continue;
    const Status access = co_await (*session)->check_access({}, kRootInode, kAccessWrite);
    // kAccessDenied concerns the root's mode, unless the export has been removed.
    if (!access && !has_error(access, ErrorCode::kAccessDenied)) continue;
    is_writable = (co_await (*session)->call(GetAttributesRequest{kRootInode})).has_value();
  }
  const auto remount = [mount_point = state.options.mount_point, device = state.device] {
    return remount_writable(mount_point, device);
  };
  if (const int error_number = co_await state.kernel.call_own_mount(remount); error_number != 0) {
    spdlog::warn(
        "the export has become writable, but {} stays read-only until it is mounted again: {}",
        state.options.mount_point, std::generic_category().message(error_number));
  }
  state.is_read_only_by_export = false;
}

}  // namespace reelfs::fuse
