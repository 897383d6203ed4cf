#include "fuse/caller/system_call.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/uio.h>

#include <algorithm>
#include <array>
#include <cstdlib>

namespace reelfs::fuse {
namespace {

bool is_one_of(int64_t number, std::initializer_list<int64_t> numbers) {
  return std::ranges::find(numbers, number) != numbers.end();
}

struct Registers {
  int64_t number = 0;
  std::array<uint64_t, 6> arguments = {};
  // 0 if the description is incomplete.
  uint64_t stack_pointer = 0;
};

Registers parse_registers(const char* description) {
  char* position = nullptr;
  Registers registers{std::strtoll(description, &position, 10)};
  for (uint64_t& argument : registers.arguments) {
    if (*position != ' ') return registers;
    argument = std::strtoull(position, &position, 16);
  }
  registers.stack_pointer = std::strtoull(position, nullptr, 16);
  return registers;
}

}  // namespace

bool may_be_32_bit_call(const std::string& description) {
  // On i386: open, creat, mount, access, rename, symlink, oldlstat, readlink, uselib, swapon,
  // truncate, fchdir, stat64, statfs64, openat, renameat, faccessat and renameat2.
  return is_one_of(std::strtoll(description.c_str(), nullptr, 10),
                   {5, 8, 21, 33, 38, 83, 84, 85, 86, 87, 92, 133, 195, 268, 295, 302, 307, 353});
}

SystemCall::SystemCall(std::string description) : description_(std::move(description)) {
  const Registers registers = parse_registers(description_.c_str());
  // A worker of io_uring has no user stack, and shows the call in which its creator was.
  if (registers.stack_pointer > UINT32_MAX) decode_arguments(registers.number, registers.arguments);
}

SystemCall SystemCall::convert_32_bit_call() const {
  static constexpr auto kNativeNumbers =
      std::to_array<std::pair<int64_t, int64_t>>({{5, SYS_open},
                                                  {8, SYS_creat},
                                                  {33, SYS_access},
                                                  {295, SYS_openat},
                                                  {307, SYS_faccessat},
                                                  {439, SYS_faccessat2}});
  constexpr std::string_view kPrefix = "int80 ";
  const Registers registers = parse_registers(
      description_.c_str() + (description_.starts_with(kPrefix) ? kPrefix.size() : 0));
  SystemCall call;
  for (const auto& [number, native_number] : kNativeNumbers) {
    if (number == registers.number) call.decode_arguments(native_number, registers.arguments);
  }
  return call;
}

void SystemCall::decode_arguments(int64_t number, const Arguments& arguments) {
  number_ = number;
  if (number_ == SYS_open) open_flags_ = arguments[1];
  if (number_ == SYS_openat) open_flags_ = arguments[2];
  if (number_ == SYS_unlinkat) flags_ = arguments[2];
  if (number_ == SYS_renameat2) flags_ = arguments[4];
  if (number_ == SYS_pwritev2) flags_ = arguments[5];
  if (is_access()) access_mask_ = arguments[number_ == SYS_access ? 1 : 2] & (R_OK | W_OK | X_OK);
  if (is_chdir()) access_mask_ = X_OK;
  if (number_ == SYS_newfstatat)
    accepts_cached_attributes_ = (arguments[3] & AT_STATX_DONT_SYNC) != 0;
  if (number_ == SYS_statx) {
    accepts_cached_attributes_ =
        (arguments[2] & AT_STATX_DONT_SYNC) != 0 || (arguments[3] & STATX_BASIC_STATS) == 0;
  }
}

bool SystemCall::is_rename() const {
  return is_one_of(number_, {SYS_rename, SYS_renameat, SYS_renameat2});
}

std::optional<WriteSource> SystemCall::find_write_source() const {
  const bool is_vector = is_one_of(number_, {SYS_writev, SYS_pwritev, SYS_pwritev2});
  if (!is_vector && !is_one_of(number_, {SYS_write, SYS_pwrite64})) return std::nullopt;
  const Registers registers = parse_registers(description_.c_str());
  WriteSource source{registers.arguments[1], registers.arguments[2], is_vector,
                     static_cast<int>(registers.arguments[0])};
  if (!is_one_of(number_, {SYS_write, SYS_writev}) && registers.arguments[3] != UINT64_MAX)
    source.offset = registers.arguments[3];
  source.is_append = (flags_ & RWF_APPEND) != 0;
  return source;
}

std::optional<int> SystemCall::find_posix_lock_descriptor() const {
  if (number_ != SYS_fcntl) return std::nullopt;
  const Registers registers = parse_registers(description_.c_str());
  if (!is_one_of(static_cast<int>(registers.arguments[1]), {F_SETLK, F_SETLKW}))
    return std::nullopt;
  return static_cast<int>(registers.arguments[0]);
}

bool SystemCall::overrides_append_flag() const {
  // RWF_NOAPPEND of Linux 6.9.
  constexpr uint64_t kNoAppendFlag = 0x20;
  return number_ == SYS_pwritev2 && (flags_ & kNoAppendFlag) != 0;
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

bool SystemCall::is_access() const {
  return is_one_of(number_, {SYS_access, SYS_faccessat, SYS_faccessat2});
}

bool SystemCall::is_chdir() const { return is_one_of(number_, {SYS_chdir, SYS_fchdir}); }

bool SystemCall::is_descriptor_truncation() const { return number_ == SYS_ftruncate; }

bool SystemCall::changes_open_file_attributes() const {
  return is_one_of(number_, {SYS_fchmod, SYS_fchown}) ||
         (number_ == SYS_utimensat && parse_registers(description_.c_str()).arguments[1] == 0);
}

bool SystemCall::links_by_name() const {
  return number_ == SYS_link ||
         (number_ == SYS_linkat &&
          static_cast<int>(parse_registers(description_.c_str()).arguments[4]) == 0);
}

bool SystemCall::may_open_file() const {
  return !is_decoded() || get_open_access_mask() != 0 ||
         is_one_of(number_, {SYS_openat2, SYS_open_by_handle_at, SYS_io_uring_enter});
}

uint8_t SystemCall::get_open_access_mask() const {
  if (number_ == SYS_creat) return W_OK;
  if (!is_one_of(number_, {SYS_open, SYS_openat}) || (open_flags_ & O_PATH) != 0) return 0;
  const uint64_t mode = open_flags_ & O_ACCMODE;
  return (mode != O_WRONLY ? R_OK : 0) | (mode != O_RDONLY ? W_OK : 0);
}

// EISDIR and EROFS precede the permission check.
bool SystemCall::sends_final_getattr() const {
  return (is_stat() && !accepts_cached_attributes_) || is_chdir() ||
         (is_access() && (access_mask_ & W_OK) == 0) ||
         (get_open_access_mask() == R_OK && (open_flags_ & (O_CREAT | O_TRUNC)) == 0);
}

bool SystemCall::may_lead_to_mount() const { return may_keep_hidden_reference() && !is_chdir(); }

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

bool SystemCall::reads_acl_only_for_checks() const {
  return is_stat() ||
         (needs_only_permissions() && !is_one_of(number_, {SYS_getxattr, SYS_lgetxattr}));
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

bool SystemCall::may_keep_hidden_reference() const {
  return !(is_stat() || needs_only_permissions()) || (open_flags_ & O_PATH) != 0 || is_chdir() ||
         number_ == SYS_openat2;
}

bool SystemCall::may_have_create_flag() const {
  return may_create_file() || number_ == SYS_openat2;
}

// filename_lookup repeats their walk after ESTALE.
bool SystemCall::is_plain_lookup() const {
  return is_stat() || is_one_of(number_, {SYS_inotify_add_watch, SYS_fanotify_mark,
                                          SYS_name_to_handle_at, SYS_chroot, SYS_utime, SYS_utimes,
                                          SYS_futimesat, SYS_removexattr, SYS_lremovexattr});
}

bool SystemCall::is_repeatable() const {
  return is_plain_lookup() || (needs_only_permissions() && !creates_name());
}

bool SystemCall::releases_directories() const {
  return is_stat() || is_rename() || is_removal() || creates_name();
}

// openat2 can forbid symbolic links.
bool SystemCall::follows_symlink(bool is_intermediate) const {
  if (is_intermediate)
    return number_ != SYS_openat2 && (is_plain_lookup() || needs_only_permissions());
  return is_one_of(number_, {SYS_open, SYS_openat, SYS_creat, SYS_chdir}) &&
         (open_flags_ & (O_NOFOLLOW | O_EXCL)) == 0;
}

}  // namespace reelfs::fuse
