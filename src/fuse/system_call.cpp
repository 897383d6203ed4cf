#include "fuse/system_call.h"

#include <fcntl.h>
#include <sys/syscall.h>

#include <algorithm>
#include <array>
#include <cstdlib>

namespace reelfs::fuse {
namespace {

bool is_one_of(int64_t number, std::initializer_list<int64_t> numbers) {
  return std::ranges::find(numbers, number) != numbers.end();
}

}  // namespace

SystemCall::SystemCall(std::string description) : description_(std::move(description)) {
  char* position = description_.data();
  const int64_t number = std::strtoll(position, &position, 10);
  std::array<uint64_t, 6> arguments = {};
  for (uint64_t& argument : arguments) {
    if (*position != ' ') return;
    argument = std::strtoull(position, &position, 16);
  }
  stack_pointer_ = std::strtoull(position, nullptr, 16);
  // A worker of io_uring has no user stack, and shows the call in which its creator was.
  if (stack_pointer_ == 0) return;
  number_ = number;
  if (number_ == SYS_open) open_flags_ = arguments[1];
  if (number_ == SYS_openat) open_flags_ = arguments[2];
  if (number_ == SYS_unlinkat) flags_ = arguments[2];
  if (number_ == SYS_renameat2) flags_ = arguments[4];
  if (is_one_of(number_, {SYS_access, SYS_faccessat, SYS_faccessat2}) &&
      stack_pointer_ > UINT32_MAX)
    access_mask_ = arguments[number_ == SYS_access ? 1 : 2] & (R_OK | W_OK | X_OK);
}

bool SystemCall::is_rename() const {
  return is_one_of(number_, {SYS_rename, SYS_renameat, SYS_renameat2});
}

bool SystemCall::is_removal() const {
  return is_one_of(number_, {SYS_unlink, SYS_unlinkat, SYS_rmdir});
}

bool SystemCall::may_delete_directory() const {
  return is_rename() ? flags_ == 0 : number_ == SYS_rmdir || (flags_ & AT_REMOVEDIR) != 0;
}

bool SystemCall::is_stat() const {
  return is_one_of(number_, {SYS_stat, SYS_lstat, SYS_fstat, SYS_newfstatat, SYS_statx});
}

// No number here is one that the C library of a 32-bit program uses for stat.
bool SystemCall::needs_only_permissions() const {
  return is_rename() || is_removal() || creates_name() ||
         is_one_of(number_,
                   {SYS_open,       SYS_openat,    SYS_openat2,   SYS_creat,      SYS_readlink,
                    SYS_readlinkat, SYS_access,    SYS_faccessat, SYS_faccessat2, SYS_chdir,
                    SYS_fchdir,     SYS_chmod,     SYS_fchmodat,  SYS_chown,      SYS_lchown,
                    SYS_fchownat,   SYS_utimensat, SYS_truncate,  SYS_execve,     SYS_getxattr,
                    SYS_lgetxattr,  SYS_setxattr,  SYS_lsetxattr, SYS_listxattr,  SYS_llistxattr,
                    SYS_statfs});
}

bool SystemCall::creates_name() const {
  return is_one_of(number_, {SYS_mkdir, SYS_mkdirat, SYS_mknod, SYS_mknodat, SYS_link, SYS_linkat,
                             SYS_symlink, SYS_symlinkat});
}

bool SystemCall::creates_exclusively() const {
  return (open_flags_ & (O_CREAT | O_EXCL | O_PATH | O_DIRECTORY)) == (O_CREAT | O_EXCL);
}

bool SystemCall::may_create_file() const {
  return number_ == SYS_creat || (open_flags_ & O_CREAT) != 0;
}

// A 32-bit program has other numbers: its open is SYS_fstat, and its fchdir is SYS_mknod.
bool SystemCall::may_keep_hidden_reference() const {
  return !(is_stat() || needs_only_permissions()) || (open_flags_ & O_PATH) != 0 ||
         is_one_of(number_, {SYS_chdir, SYS_fchdir, SYS_openat2}) || stack_pointer_ <= UINT32_MAX;
}

bool SystemCall::may_have_create_flag() const {
  return may_create_file() || number_ == SYS_openat2 || stack_pointer_ <= UINT32_MAX;
}

bool SystemCall::is_repeatable() const {
  return is_stat() || (needs_only_permissions() && !creates_name());
}

bool SystemCall::releases_directories() const {
  return is_stat() || is_rename() || is_removal() || creates_name();
}

// openat2 can forbid symbolic links. The readlink of a 32-bit program is SYS_creat.
bool SystemCall::follows_symlink(bool is_intermediate) const {
  if (is_intermediate) return number_ != SYS_openat2 && (is_stat() || needs_only_permissions());
  return is_one_of(number_, {SYS_open, SYS_openat, SYS_creat, SYS_chdir}) &&
         (open_flags_ & (O_NOFOLLOW | O_EXCL)) == 0 && stack_pointer_ > UINT32_MAX;
}

}  // namespace reelfs::fuse
