#include "fuse/relocation/mount_walk.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <sched.h>
#include <unistd.h>

#include <array>
#include <cstdio>
#include <cstring>

#include "fuse/caller/own_thread.h"
#include "fuse/kernel/kernel_connection.h"
#include "runtime/real/file_descriptor.h"

namespace reelfs::fuse {
namespace {

constexpr int kWalkFlags = O_PATH | O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC;

// The format of the kernel's fuse_encode_fh: the two halves of the node id, and its generation.
constexpr int kHandleType = 0x81;
using HandleWords = std::array<uint32_t, 3>;

struct NodeHandle {
  file_handle* get_header() { return std::launder(reinterpret_cast<file_handle*>(bytes.data())); }
  char* get_words() { return bytes.data() + sizeof(file_handle); }
  NodeHandle() {
    new (bytes.data()) file_handle{.handle_bytes = sizeof(HandleWords), .handle_type = kHandleType};
  }

  alignas(file_handle) std::array<char, sizeof(file_handle) + sizeof(HandleWords)> bytes = {};
};

std::optional<KernelNodeId> read_node_id(const FileDescriptor& node) {
  NodeHandle handle;
  int mount_id = 0;
  if (name_to_handle_at(node.get_value(), "", handle.get_header(), &mount_id, AT_EMPTY_PATH) != 0)
    return std::nullopt;
  HandleWords words = {};
  std::memcpy(words.data(), handle.get_words(), sizeof(words));
  return KernelNodeId(uint64_t{words[0]} << 32 | words[1]);
}

struct OpenedDirectory {
  FileDescriptor descriptor;
  int error_number = 0;
};

OpenedDirectory open_directory_on_device(int parent, const std::string& name, dev_t device) {
  FileDescriptor descriptor(openat(parent, name.c_str(), kWalkFlags));
  if (!descriptor.is_open()) return {.error_number = errno};
  if (find_device_number(descriptor.get_value(), "") != device) return {.error_number = EXDEV};
  return {std::move(descriptor)};
}

OpenedDirectory open_parent_directory(const OwnMount& mount, const WalkEntry& entry) {
  OpenedDirectory directory = open_directory_on_device(AT_FDCWD, mount.mount_point, mount.device);
  if (directory.error_number != 0) return {.error_number = EXDEV};
  if (entry.parent && entry.parent != kRootNode) {
    FileDescriptor parent =
        open_node(directory.descriptor, *entry.parent, mount.node_generation, kWalkFlags);
    if (parent.is_open()) return {std::move(parent)};
  }
  if (!entry.parent_path) return {.error_number = ENOENT};
  for (const std::string& name : *entry.parent_path) {
    if (directory.error_number != 0) break;
    directory = open_directory_on_device(directory.descriptor.get_value(), name, mount.device);
  }
  return directory;
}

}  // namespace

bool MountWalk::is_blocked() const {
  if (thread_id == -1) return false;
  const std::optional<bool> is_blocked = is_own_thread_blocked(proc_thread_id);
  return is_blocked.value_or(thread_id != -1);
}

// open_by_handle_at accepts no O_PATH descriptor for the mount.
bool enter_mount(const FileDescriptor& root) {
  return unshare(CLONE_FS) == 0 && fchdir(root.get_value()) == 0;
}

FileDescriptor open_node_in_current_mount(KernelNodeId id, uint32_t generation, int flags) {
  const HandleWords words = {static_cast<uint32_t>(id.value >> 32), static_cast<uint32_t>(id.value),
                             generation};
  NodeHandle handle;
  std::memcpy(handle.get_words(), words.data(), sizeof(words));
  return FileDescriptor(open_by_handle_at(AT_FDCWD, handle.get_header(), flags));
}

FileDescriptor open_node(const FileDescriptor& root, KernelNodeId id, uint32_t generation,
                         int flags) {
  return enter_mount(root) ? open_node_in_current_mount(id, generation, flags) : FileDescriptor();
}

FileDescriptor open_own_node(const OwnMount& mount, KernelNodeId id, int flags) {
  OpenedDirectory root = open_directory_on_device(AT_FDCWD, mount.mount_point, mount.device);
  if (root.error_number != 0 || id == kRootNode) return std::move(root.descriptor);
  return open_node(root.descriptor, id, mount.node_generation, flags | O_NOFOLLOW | O_CLOEXEC);
}

int perform_mount_walk(const OwnMount& mount, MountWalk& walk) {
  walk.proc_thread_id = read_own_proc_thread_id();
  walk.thread_id = gettid();
  const absl::Cleanup reset_thread_id = [&walk] { walk.thread_id = -1; };
  const OpenedDirectory parent = open_parent_directory(mount, walk.destination);
  if (parent.error_number != 0) return parent.error_number;
  const char* name = walk.destination.name.c_str();
  if (!walk.source) {
    walk.has_opened_parents = true;
    const FileDescriptor directory(openat(parent.descriptor.get_value(), name, kWalkFlags));
    if (!directory.is_open()) return errno;
    if (find_device_number(directory.get_value(), "") == mount.device)
      walk.found_node = read_node_id(directory);
    return 0;
  }
  const OpenedDirectory source = open_parent_directory(mount, *walk.source);
  if (source.error_number != 0) return source.error_number;
  walk.has_opened_parents = true;
  const int result = renameat(source.descriptor.get_value(), walk.source->name.c_str(),
                              parent.descriptor.get_value(), name);
  return result == 0 ? 0 : errno;
}

}  // namespace reelfs::fuse
