#include "fuse/locks/process_inspector.h"

#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <cerrno>
#include <filesystem>
#include <fstream>
#include <optional>
#include <vector>

namespace reelfs::fuse {
namespace {

std::vector<std::filesystem::path> list_directory_paths(const std::filesystem::path& directory) {
  std::vector<std::filesystem::path> paths;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(directory, error), end; !error && entry != end;
       entry.increment(error)) {
    paths.push_back(entry->path());
  }
  return paths;
}

struct DescriptorTarget {
  dev_t device = 0;
  InodeId inode;
};

std::optional<DescriptorTarget> read_descriptor_target(const std::filesystem::path& path) {
  struct statx file = {};
  if (statx(AT_FDCWD, path.c_str(), AT_STATX_DONT_SYNC, STATX_INO, &file) != 0) return std::nullopt;
  return DescriptorTarget{makedev(file.stx_dev_major, file.stx_dev_minor), InodeId(file.stx_ino)};
}

// The mode of the link is the access mode of the descriptor.
bool is_read_write_descriptor(const std::filesystem::path& path) {
  constexpr mode_t kReadWriteMode = S_IRUSR | S_IWUSR;
  struct stat link = {};
  return lstat(path.c_str(), &link) == 0 && (link.st_mode & kReadWriteMode) == kReadWriteMode;
}

}  // namespace

const ProcessFiles& ProcessInspector::read_files(pid_t process_id) {
  const auto [position, is_new] = files_.try_emplace(process_id);
  ProcessFiles& files = position->second;
  if (!is_new) return files;
  for (const auto& path : list_directory_paths(fmt::format("/proc/{}/fd", process_id))) {
    const std::optional<DescriptorTarget> target = read_descriptor_target(path);
    if (!target || target->device != device_) continue;
    files.inodes.insert(target->inode);
    int descriptor = 0;
    if (is_read_write_descriptor(path) && absl::SimpleAtoi(path.filename().string(), &descriptor))
      files.read_write_descriptors.emplace(target->inode, descriptor);
  }
  return files;
}

std::optional<bool> ProcessInspector::has_lease(pid_t process_id, int descriptor,
                                                InodeId inode) const {
  const std::string path = fmt::format("/proc/{}/fd/{}", process_id, descriptor);
  const std::optional<DescriptorTarget> target = read_descriptor_target(path);
  if (!target || target->device != device_ || target->inode != inode ||
      !is_read_write_descriptor(path))
    return std::nullopt;
  std::string description;
  std::getline(std::ifstream(fmt::format("/proc/{}/fdinfo/{}", process_id, descriptor)),
               description, '\0');
  return absl::StrContains(description, " LEASE ");
}

bool ProcessInspector::is_descriptor_closed(pid_t thread_id, int descriptor, InodeId inode) const {
  const std::string directory = fmt::format("/proc/{}/fd", thread_id);
  const auto target = read_descriptor_target(fmt::format("{}/{}", directory, descriptor));
  if (target) return target->device != device_ || target->inode != inode;
  return errno == ENOENT && access(directory.c_str(), R_OK) == 0;
}

std::set<pid_t> ProcessInspector::list_processes_with_file(InodeId inode) {
  std::set<pid_t> process_ids;
  for (const auto& path : list_directory_paths("/proc")) {
    pid_t id = 0;
    if (absl::SimpleAtoi(path.filename().string(), &id) && id != getpid() &&
        read_files(id).inodes.contains(inode)) {
      process_ids.insert(id);
    }
  }
  return process_ids;
}

}  // namespace reelfs::fuse
