// The identity of a process, from /proc/<id>/status. See calling_thread.h for who may read that.
#pragma once

#include <sys/types.h>

namespace reelfs::fuse {

// Returns 0 if /proc does not show the thread.
[[nodiscard]] pid_t read_process_id(pid_t thread_id);

}  // namespace reelfs::fuse
