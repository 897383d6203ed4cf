#include "fuse/special_file_access.h"

#include <fcntl.h>
#include <sys/syscall.h>

#include <sstream>

#include "fuse/calling_thread.h"
#include "fuse/conversions.h"
#include "protocol/permissions.h"

namespace reelfs::fuse {

Task<Status> check_special_file_access(pid_t thread_id, const Credentials& credentials,
                                       const Attributes& attributes) {
  const auto check_rights = [&](uint8_t access_mask) {
    return check_access(credentials, get_permissions(attributes), attributes.type, access_mask);
  };
  if (check_rights(kAccessRead | kAccessWrite)) co_return Status();
  const auto access_mask =
      parse_required_access(co_await read_system_call(thread_id), attributes.type);
  co_return access_mask ? check_rights(*access_mask) : Status();
}

std::optional<uint8_t> parse_required_access(std::string_view description, FileType type) {
  std::istringstream fields{std::string(description)};
  int64_t call_number = 0;
  uint64_t ignored_argument = 0;
  uint64_t third_argument = 0;
  fields >> call_number >> std::hex >> ignored_argument >> ignored_argument >> third_argument;
  if (!fields) return std::nullopt;
  if (type == FileType::kSocket) return call_number == SYS_connect ? kAccessWrite : 0;
  // An open with one of these flags does not open an existing FIFO.
  const auto open_flags = static_cast<int>(third_argument);
  if (call_number != SYS_openat || (open_flags & (O_PATH | O_DIRECTORY | O_EXCL)) != 0) return 0;
  return convert_to_open_options(open_flags).access_mask;
}

}  // namespace reelfs::fuse
