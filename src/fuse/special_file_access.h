// The kernel opens a FIFO, and connects to a socket, without asking a FUSE file system. Its own
// permission checks (default_permissions) would add a getattr to every step of every path walk.
// So the lookup that precedes such a call makes the check, from the caller's current system call.
// That gives programs the POSIX result but is no security boundary: O_PATH and io_uring bypass it.
#pragma once

#include <sys/types.h>

#include <optional>
#include <string_view>

#include "base/result.h"
#include "protocol/types.h"
#include "runtime/task.h"

namespace reelfs::fuse {

// Returns kAccessDenied if the thread is opening the FIFO or connecting to the socket that
// `attributes` describe, and `credentials` do not allow that.
Task<Status> check_special_file_access(pid_t thread_id, const Credentials& credentials,
                                       const Attributes& attributes);

// Returns the rights that the system call in `description`, the text of /proc/<id>/syscall, needs
// on a file of `type`. Returns nothing if the thread was not blocked in a system call.
[[nodiscard]] std::optional<uint8_t> parse_required_access(std::string_view description,
                                                           FileType type);

}  // namespace reelfs::fuse
