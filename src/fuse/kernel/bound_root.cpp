#include "fuse/kernel/bound_root.h"

#include <fcntl.h>
#include <linux/fuse.h>
#include <sched.h>
#include <sys/mount.h>
#include <sys/uio.h>

#include <algorithm>
#include <array>
#include <cstring>

#include "fuse/kernel/kernel_request.h"
#include "fuse/kernel/kernel_version.h"
#include "runtime/real/named_thread.h"

namespace reelfs::fuse {
namespace {

// The mount table shows it as the root of the mount.
constexpr auto kChildName = "reelfs";

void write_reply(int device, const fuse_in_header& request, int error_number, iovec body = {}) {
  fuse_out_header header{.len = static_cast<uint32_t>(sizeof(header) + body.iov_len),
                         .error = -error_number,
                         .unique = request.unique};
  const std::array<iovec, 2> buffers = {{{&header, sizeof(header)}, body}};
  std::ignore = writev(device, buffers.data(), buffers.size());
}

void answer_attaching_request(int device, const fuse_in_header& request) {
  const fuse_attr attributes{.ino = kRootInode.value, .mode = S_IFDIR | S_IRWXU, .nlink = 1};
  if (request.opcode == FUSE_LOOKUP) {
    fuse_entry_out entry{.nodeid = kBoundRootNode.value, .attr = attributes};
    write_reply(device, request, 0, {&entry, sizeof(entry)});
  } else if (request.opcode == FUSE_GETATTR) {
    fuse_attr_out reply{.attr = attributes};
    write_reply(device, request, 0, {&reply, sizeof(reply)});
  } else {
    write_reply(device, request, ENODATA);
  }
}

void run_in_own_thread(absl::FunctionRef<void()> function) {
  std::thread thread = try_start_named_thread("hidden-mount", function);
  if (thread.joinable()) thread.join();
}

void convert_node_id(char* field) {
  if (std::memcmp(field, &kBoundRootNode.value, sizeof(kBoundRootNode.value)) == 0)
    std::memcpy(field, &kRootNode.value, sizeof(kRootNode.value));
}

}  // namespace

bool BoundRoot::is_useful(const std::vector<std::string>& kernel_flags) {
  return !is_kernel_older_than("6.2") &&
         std::ranges::none_of(kernel_flags,
                              [](const std::string& flag) { return flag.starts_with("fsname="); });
}

std::optional<Status> BoundRoot::mount_hidden_directory(const std::string& mount_point,
                                                        absl::FunctionRef<Status()> mount) {
  std::optional<Status> status;
  run_in_own_thread([&] {
    if (unshare(CLONE_NEWNS) != 0 || ::mount("", "/", "", MS_REC | MS_PRIVATE, nullptr) != 0)
      return;
    namespace_ = FileDescriptor(open("/proc/thread-self/ns/mnt", O_RDONLY | O_CLOEXEC));
    if (!namespace_.is_open()) return;
    is_enabled_ = true;
    status = mount();
    hidden_directory_ = FileDescriptor(open(mount_point.c_str(), O_PATH | O_CLOEXEC));
  });
  return status;
}

Status BoundRoot::attach_child(const std::string& mount_point) {
  if (!is_enabled_) return {};
  FileDescriptor child;
  int error_number = EAGAIN;
  // A mount can be cloned only in its own namespace.
  run_in_own_thread([&] {
    if (unshare(CLONE_FS) == 0 && setns(namespace_.get_value(), CLONE_NEWNS) == 0) {
      child = FileDescriptor(open_tree(hidden_directory_.get_value(), kChildName,
                                       OPEN_TREE_CLONE | OPEN_TREE_CLOEXEC));
    }
    error_number = errno;
  });
  is_attached_ = true;
  hidden_directory_ = {};
  namespace_ = {};
  if (!child.is_open()) return make_system_error("clone the mount for", mount_point, error_number);
  if (move_mount(child.get_value(), "", AT_FDCWD, mount_point.c_str(), MOVE_MOUNT_F_EMPTY_PATH) !=
      0)
    return make_system_error("attach the mount at", mount_point);
  return {};
}

bool BoundRoot::convert_request(int device, char* request) const {
  if (!is_enabled_) return true;
  const fuse_in_header header = parse_request_header(request);
  if (header.nodeid == kRootNode.value) {
    // Only a file handle of another mount's root can lead there later.
    if (is_attached_) {
      write_reply(device, header, ESTALE);
    } else {
      answer_attaching_request(device, header);
    }
    return false;
  }
  convert_node_id(request + offsetof(fuse_in_header, nodeid));
  if (header.opcode == FUSE_RENAME || header.opcode == FUSE_RENAME2)
    convert_node_id(request + sizeof(header) + offsetof(fuse_rename_in, newdir));
  if (header.opcode == FUSE_BATCH_FORGET) {
    fuse_batch_forget_in batch = {};
    std::memcpy(&batch, request + sizeof(header), sizeof(batch));
    for (size_t index = 0; index < batch.count; ++index)
      convert_node_id(request + sizeof(header) + sizeof(batch) + index * sizeof(fuse_forget_one));
  }
  return true;
}

KernelNodeId BoundRoot::get_kernel_id(KernelNodeId id) const {
  return is_enabled_ && id == kRootNode ? kBoundRootNode : id;
}

}  // namespace reelfs::fuse
