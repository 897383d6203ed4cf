#pragma once

#include <cstdint>
#include <string>

namespace reelfs::fuse {

// The system call in which a thread waits for the mount. Every predicate but
// may_keep_hidden_reference is false for a thread that cannot be inspected.
class SystemCall {
 public:
  SystemCall() = default;
  // `description` is the result of read_system_call.
  explicit SystemCall(std::string description);

  [[nodiscard]] bool is_known() const { return !description_.empty(); }
  [[nodiscard]] bool is_rename() const;
  // True for an open with O_CREAT and O_EXCL.
  [[nodiscard]] bool creates_exclusively() const;
  [[nodiscard]] bool may_create_file() const;
  // Also true for openat2 and for the calls of 32-bit programs, whose flags are unknown.
  [[nodiscard]] bool may_have_create_flag() const;
  [[nodiscard]] bool creates_name() const;
  // False if the call is known to keep no node in use, unless it opens a FUSE handle for that.
  [[nodiscard]] bool may_keep_hidden_reference() const;
  [[nodiscard]] bool is_removal() const;
  // True for an rmdir, and for a rename that replaces its destination.
  [[nodiscard]] bool may_delete_directory() const;
  // True if the kernel repeats the call after an ESTALE from any of its lookups.
  [[nodiscard]] bool is_repeatable() const;
  // True if the call is known to leave no reference to a directory.
  [[nodiscard]] bool releases_directories() const;
  // True if the call is known to use a directory's attributes only for permission checks.
  [[nodiscard]] bool needs_only_permissions() const;
  // True if the call is known to follow a symbolic link in an intermediate or the last component.
  [[nodiscard]] bool follows_symlink(bool is_intermediate) const;

  // Returns the rights that an access or faccessat checks, and 0 for other calls.
  [[nodiscard]] uint8_t get_access_mask() const { return access_mask_; }

  // Compares the arguments and the stack pointer too.
  friend bool operator==(const SystemCall&, const SystemCall&) = default;

 private:
  [[nodiscard]] bool is_stat() const;

  std::string description_;
  int64_t number_ = -1;
  // Of unlinkat or renameat2.
  uint64_t flags_ = 0;
  uint64_t open_flags_ = 0;
  uint64_t stack_pointer_ = 0;
  uint8_t access_mask_ = 0;
};

}  // namespace reelfs::fuse
