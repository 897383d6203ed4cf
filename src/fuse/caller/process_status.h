// The identity of a process, from /proc/<id>/status. See calling_thread.h for who may read that.
#pragma once

#include <sys/types.h>

namespace reelfs::fuse {

// These two return 0 if /proc does not show the thread or its parent.
[[nodiscard]] pid_t read_process_id(pid_t thread_id);
[[nodiscard]] pid_t read_parent_process_id(pid_t thread_id);

[[nodiscard]] bool has_process_exited(pid_t process_id);

}  // namespace reelfs::fuse
