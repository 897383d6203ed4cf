#include "fuse/relocation/cached_references.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>

#include <filesystem>
#include <fstream>

namespace reelfs::fuse {
namespace {

// Returns the end of the path that a mount table shows for a mount point called `name`.
std::string format_mount_point_suffix(const std::string& name) {
  return '/' + absl::StrReplaceAll(
                   name, {{" ", "\\040"}, {"\t", "\\011"}, {"\n", "\\012"}, {"\\", "\\134"}});
}

// True unless each mount point of the thread that ends in one of `suffixes` is known to be in
// another file system than `device`.
bool may_have_mount_point(pid_t thread_id, dev_t device, const std::vector<std::string>& suffixes) {
  enum Field : uint8_t { kMountId, kParentId, kDevice, kRoot, kMountPoint };
  const std::string device_field = fmt::format("{}:{}", major(device), minor(device));
  std::ifstream mount_table(fmt::format("/proc/{0}/task/{0}/mountinfo", thread_id));
  absl::flat_hash_set<std::string> other_mount_ids;
  std::vector<std::string> parent_ids;
  for (std::string line; std::getline(mount_table, line);) {
    const std::vector<std::string> fields = absl::StrSplit(line, ' ');
    if (fields.size() <= kMountPoint) return true;
    if (fields[kDevice] != device_field) other_mount_ids.insert(fields[kMountId]);
    if (std::ranges::any_of(suffixes, [&](const std::string& suffix) {
          return fields[kMountPoint].ends_with(suffix);
        }))
      parent_ids.push_back(fields[kParentId]);
  }
  return !mount_table.is_open() || mount_table.bad() ||
         std::ranges::any_of(parent_ids,
                             [&](const std::string& id) { return !other_mount_ids.contains(id); });
}

}  // namespace

Task<bool> may_be_mount_point(Request& request, KernelNodeId id) {
  MountState& state = request.get_state();
  const KernelNode* node = state.nodes.find_node(id);
  if (node == nullptr) co_return false;
  const KernelDirectory& directory = *node->directory;
  if (directory.may_be_mount_point || !node->has_had_entry_timeout)
    co_return directory.may_be_mount_point;
  std::vector<std::string> suffixes = {format_mount_point_suffix(directory.location.name)};
  if (!directory.previous_location.name.empty())
    suffixes.push_back(format_mount_point_suffix(directory.previous_location.name));
  for (const KernelName& name : directory.former_locations)
    suffixes.push_back(format_mount_point_suffix(name.name));
  co_return co_await run_blocking(state.inspection_pool,
                                  std::bind_front(may_have_mount_point, request.get_thread_id(),
                                                  state.device, std::move(suffixes)));
}

std::vector<InodeId> list_working_directories(dev_t device) {
  std::vector<InodeId> inodes;
  std::error_code error;
  for (std::filesystem::directory_iterator entry("/proc", error), end; !error && entry != end;
       entry.increment(error)) {
    struct statx directory = {};
    if (absl::ascii_isdigit(entry->path().filename().native().front()) &&
        statx(AT_FDCWD, (entry->path() / "cwd").c_str(), AT_STATX_DONT_SYNC, STATX_INO,
              &directory) == 0 &&
        makedev(directory.stx_dev_major, directory.stx_dev_minor) == device) {
      inodes.emplace_back(directory.stx_ino);
    }
  }
  return inodes;
}

}  // namespace reelfs::fuse
