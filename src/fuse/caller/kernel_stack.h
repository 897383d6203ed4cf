#pragma once

#include <absl/strings/match.h>

#include <string>
#include <string_view>
#include <utility>

namespace reelfs::fuse {

// The kernel functions in which a thread waits for the mount. They show why the kernel has sent a
// request. Each predicate needs the name of an inode operation, which no compiler can inline. It is
// false for a kernel with other names, and for a daemon that may not read stacks.
class KernelStack {
 public:
  // `frames` is the result of read_kernel_stack.
  explicit KernelStack(std::string frames) : frames_(std::move(frames)) {}

  [[nodiscard]] bool is_known() const { return absl::StrContains(frames_, " fuse_"); }
  [[nodiscard]] bool is_permission_check() const {
    return absl::StrContains(frames_, " fuse_permission+");
  }
  // fuse_permission can end in a tail call of the function that reads the ACL.
  [[nodiscard]] bool is_acl_check() const {
    return is_permission_check() || absl::StrContains(frames_, " generic_permission+");
  }
  // A thread in a path walk holds no lock, except that of a directory whose name it looks up.
  [[nodiscard]] bool is_path_walk() const { return absl::StrContains(frames_, " link_path_walk"); }
  // True for the check of the right to search a directory, or to enter it.
  [[nodiscard]] bool is_search_check() const {
    return is_permission_check() && (is_path_walk() || absl::StrContains(frames_, "chdir+") ||
                                     absl::StrContains(frames_, "sys_chroot+"));
  }
  [[nodiscard]] bool is_in_fchdir() const { return absl::StrContains(frames_, "fchdir+"); }
  // fuse_getattr can end in a tail call, which leaves only the function that sends the request.
  [[nodiscard]] bool is_getattr_outside_walk() const {
    return (is_permission_check() || absl::StrContains(frames_, " fuse_getattr+") ||
            absl::StrContains(frames_, " fuse_do_getattr") ||
            absl::StrContains(frames_, " fuse_do_statx") ||
            absl::StrContains(frames_, " fuse_update_get_attr")) &&
           !is_path_walk();
  }
  [[nodiscard]] bool is_in_rename() const { return absl::StrContains(frames_, "_renam"); }
  // True in an ftruncate, also of io_uring or a 32-bit program, and false in fuse_do_truncate.
  [[nodiscard]] bool is_explicit_truncation() const {
    return absl::StrContains(frames_, " do_truncate+");
  }
  [[nodiscard]] bool is_in_overlay() const { return absl::StrContains(frames_, " ovl_"); }
  // True for the lookup of a name that has a dentry. No reply to it moves a dentry.
  [[nodiscard]] bool is_revalidation() const {
    return absl::StrContains(frames_, " fuse_dentry_revalidate+");
  }
  // True for the lookup of the last component of an open, if that has no dentry.
  [[nodiscard]] bool is_atomic_open() const {
    return absl::StrContains(frames_, " fuse_atomic_open+");
  }
  // True for a lookup of a name without a dentry that is no step of a path walk.
  [[nodiscard]] bool is_lookup_outside_walk() const {
    return absl::StrContains(frames_, " fuse_lookup+") && !is_path_walk();
  }
  // True if a walk waits for a directory's lock or for another lookup, outside of any FUSE code.
  [[nodiscard]] bool waits_before_lookup() const {
    return (absl::StrContains(frames_, " rwsem_down_read") ||
            absl::StrContains(frames_, " d_alloc_parallel+")) &&
           !absl::StrContains(frames_, " fuse_");
  }

  // True in a system call through int 0x80 or the 32-bit vDSO, which has the numbers of i386.
  [[nodiscard]] bool is_32_bit_call() const {
    return absl::StrContains(frames_, "_int80_") || absl::StrContains(frames_, "_INT80_") ||
           absl::StrContains(frames_, "do_fast_syscall_32+");
  }

  // True if the outermost frame is that of an interrupt, so the thread is in no system call.
  [[nodiscard]] bool is_preempted_in_user_mode() const {
    const size_t position = frames_.rfind("] ");
    if (position == std::string::npos) return false;
    const std::string_view frame = std::string_view(frames_).substr(position);
    return frame.starts_with("] asm_sysvec_") || frame.starts_with("] asm_common_interrupt");
  }

 private:
  std::string frames_;
};

}  // namespace reelfs::fuse
