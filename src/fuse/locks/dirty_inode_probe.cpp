#include "fuse/locks/dirty_inode_probe.h"

#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <sys/mount.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <string_view>
#include <vector>

#include "fuse/kernel/kernel_version.h"

namespace reelfs::fuse {
namespace {

// The mount of debugfs is attached to no path.
FileDescriptor open_write_back_statistics(dev_t device) {
  // Earlier kernels have races that leave a dirty inode in no list.
  if (is_kernel_older_than("6.1")) return {};
  const FileDescriptor context(fsopen("debugfs", FSOPEN_CLOEXEC));
  if (fsconfig(context.get_value(), FSCONFIG_CMD_CREATE, nullptr, nullptr, 0) != 0) return {};
  const FileDescriptor root(fsmount(context.get_value(), FSMOUNT_CLOEXEC, MOUNT_ATTR_RDONLY));
  const std::string path = fmt::format("bdi/{}:{}/stats", major(device), minor(device));
  return FileDescriptor(openat(root.get_value(), path.c_str(), O_RDONLY | O_CLOEXEC));
}

}  // namespace

bool DirtyInodeProbe::is_file_system_clean(dev_t device) {
  if (!statistics_file_) statistics_file_ = open_write_back_statistics(device);
  std::array<char, 2048> text{};
  const ssize_t size = pread(statistics_file_->get_value(), text.data(), text.size(), 0);
  if (size <= 0) return false;
  const std::vector<std::string> words =
      absl::StrSplit(std::string(text.data(), size), absl::ByAnyChar(" \n"), absl::SkipEmpty());
  // The kernel counts the three under one lock.
  return std::ranges::all_of(std::array{"b_dirty:", "b_io:", "b_more_io:"}, [&](const char* list) {
    return !std::ranges::search(words, std::array{list, "0"}).empty();
  });
}

}  // namespace reelfs::fuse
