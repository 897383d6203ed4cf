#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string>

namespace reelfs::fuse {

// The data of a write in its caller's memory: `count` bytes, or `count` elements of iovec.
struct WriteSource {
  uint64_t address = 0;
  uint64_t count = 0;
  bool is_vector = false;
  int descriptor = -1;
  // Empty if the descriptor's position applies.
  std::optional<uint64_t> offset;
  // The call has RWF_APPEND, or its request has O_APPEND.
  bool is_append = false;
};

// The system call in which a thread waits for the mount. Every predicate but may_open_file,
// may_keep_hidden_reference and may_lead_to_mount is false for a call that is not decoded.
class SystemCall {
 public:
  SystemCall() = default;
  // `description` is the result of read_system_call.
  explicit SystemCall(std::string description);
  // Requires a 32-bit call. Returns the equivalent of an access or an open, and else an unknown
  // call.
  [[nodiscard]] SystemCall convert_32_bit_call() const;

  [[nodiscard]] const std::string& get_description() const { return description_; }
  [[nodiscard]] bool is_known() const { return !description_.empty(); }
  // False also for a worker of io_uring, and for a 32-bit program, whose calls have other numbers.
  [[nodiscard]] bool is_decoded() const { return number_ >= 0; }
  [[nodiscard]] bool is_rename() const;
  [[nodiscard]] bool is_stat() const;
  [[nodiscard]] bool is_chdir() const;
  [[nodiscard]] bool is_descriptor_truncation() const;
  // True for fchmod, fchown and futimens, which refuse an O_PATH descriptor.
  [[nodiscard]] bool changes_open_file_attributes() const;
  // False if the call is known to return no descriptor for reads or writes.
  [[nodiscard]] bool may_open_file() const;
  // True for a link without flags, whose source is the last component of a path.
  [[nodiscard]] bool links_by_name() const;
  // True for an open with O_CREAT and O_EXCL.
  [[nodiscard]] bool creates_exclusively() const;
  [[nodiscard]] bool may_create_file() const;
  // Also true for openat2, whose flags are unknown.
  [[nodiscard]] bool may_have_create_flag() const;
  [[nodiscard]] bool creates_name() const;
  // False if the call is known to keep no node in use, unless it opens a FUSE handle for that.
  [[nodiscard]] bool may_keep_hidden_reference() const;
  // True if it may mount a file system on its last component, or return a descriptor for that.
  [[nodiscard]] bool may_lead_to_mount() const;
  // True if a getattr is certain to follow the lookup of a directory as the last component.
  [[nodiscard]] bool sends_final_getattr() const;
  [[nodiscard]] bool is_removal() const;
  // True for an rmdir, and for a rename that replaces its destination.
  [[nodiscard]] bool may_delete_directory() const;
  // True if the kernel repeats the call after an ESTALE from any of its lookups.
  [[nodiscard]] bool is_repeatable() const;
  // True if the call is known to leave no reference to a directory.
  [[nodiscard]] bool releases_directories() const;
  // True if the call is known to use a directory's attributes only for permission checks.
  [[nodiscard]] bool needs_only_permissions() const;
  // True if the call is known to read an access ACL only for permission checks.
  [[nodiscard]] bool reads_acl_only_for_checks() const;
  // True if the call is known to follow a symbolic link in an intermediate or the last component.
  [[nodiscard]] bool follows_symlink(bool is_intermediate) const;

  // Nothing unless it is a write, a writev or one of their variants.
  [[nodiscard]] std::optional<WriteSource> find_write_source() const;
  // Nothing unless it is an fcntl with F_SETLK or F_SETLKW.
  [[nodiscard]] std::optional<int> find_posix_lock_descriptor() const;
  // True for a pwritev2 with RWF_NOAPPEND.
  [[nodiscard]] bool overrides_append_flag() const;

  // Returns the rights that an access, a faccessat or a chdir checks, and 0 for other calls.
  [[nodiscard]] uint8_t get_access_mask() const { return access_mask_; }
  // The same for an open.
  [[nodiscard]] uint8_t get_open_access_mask() const;

  // Compares the arguments and the stack pointer too.
  friend bool operator==(const SystemCall&, const SystemCall&) = default;

  void transfer_state(auto& archive);

 private:
  using Arguments = std::array<uint64_t, 6>;

  void decode_arguments(int64_t number, const Arguments& arguments);
  [[nodiscard]] bool is_access() const;
  [[nodiscard]] bool is_plain_lookup() const;

  std::string description_;
  int64_t number_ = -1;
  // Of unlinkat, renameat2 or pwritev2.
  uint64_t flags_ = 0;
  uint64_t open_flags_ = 0;
  bool accepts_cached_attributes_ = false;
  uint8_t access_mask_ = 0;
};

// True if a call through int 0x80 with the number in `description` would be decoded wrongly.
[[nodiscard]] bool may_be_32_bit_call(const std::string& description);

}  // namespace reelfs::fuse
