#include "fuse/mount_walk.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/match.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <cstdio>
#include <filesystem>
#include <fstream>

#include "runtime/real/file_descriptor.h"

namespace reelfs::fuse {
namespace {

constexpr int kWalkFlags = O_PATH | O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC;

struct OpenedDirectory {
  FileDescriptor descriptor;
  uint64_t inode_number = 0;
  int error_number = 0;
};

OpenedDirectory open_directory_on_device(int parent, const std::string& name, dev_t device) {
  FileDescriptor descriptor(openat(parent, name.c_str(), kWalkFlags));
  struct statx attributes = {};
  if (!descriptor.is_open() || statx(descriptor.get_value(), "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC,
                                     STATX_INO, &attributes) != 0) {
    return {.error_number = errno};
  }
  if (makedev(attributes.stx_dev_major, attributes.stx_dev_minor) != device)
    return {.error_number = EXDEV};
  return {std::move(descriptor), attributes.stx_ino};
}

OpenedDirectory open_parent_directory(const std::string& mount_point, dev_t device,
                                      const std::vector<std::string>& path) {
  OpenedDirectory directory = open_directory_on_device(AT_FDCWD, mount_point, device);
  if (directory.error_number != 0) return {.error_number = EXDEV};
  for (size_t index = 0; index + 1 < path.size() && directory.error_number == 0; ++index)
    directory = open_directory_on_device(directory.descriptor.get_value(), path[index], device);
  return directory;
}

}  // namespace

bool MountWalk::is_blocked() const {
  if (thread_id == -1) return false;
  std::string fields;
  std::getline(std::ifstream(fmt::format("/proc/self/task/{}/stat", proc_thread_id.load())),
               fields);
  return fields.empty() ? thread_id != -1 : absl::StrContains(fields, ") D ");
}

int perform_mount_walk(const std::string& mount_point, dev_t device, MountWalk& walk) {
  std::error_code error;
  const std::filesystem::path proc_path = std::filesystem::read_symlink("/proc/thread-self", error);
  if (!error) walk.proc_thread_id = std::stoi(proc_path.filename());
  walk.thread_id = gettid();
  const absl::Cleanup reset_thread_id = [&walk] { walk.thread_id = -1; };
  const OpenedDirectory parent = open_parent_directory(mount_point, device, walk.path);
  if (parent.error_number != 0) return parent.error_number;
  const char* name = walk.path.back().c_str();
  if (walk.source_path.empty()) {
    walk.has_opened_parents = true;
    const FileDescriptor directory(openat(parent.descriptor.get_value(), name, kWalkFlags));
    return directory.is_open() ? 0 : errno;
  }
  const OpenedDirectory source = open_parent_directory(mount_point, device, walk.source_path);
  if (source.error_number != 0) return source.error_number;
  if (source.inode_number == parent.inode_number) return EINVAL;
  walk.has_opened_parents = true;
  const int result = renameat(source.descriptor.get_value(), walk.source_path.back().c_str(),
                              parent.descriptor.get_value(), name);
  return result == 0 ? 0 : errno;
}

}  // namespace reelfs::fuse
