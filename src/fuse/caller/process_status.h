// The identity of a process, from /proc/<id>/status. See calling_thread.h for who may read that.
#pragma once

#include <sys/types.h>

#include <optional>

namespace reelfs::fuse {

// These two return 0 if /proc does not show the thread or its parent.
[[nodiscard]] pid_t read_process_id(pid_t thread_id);
[[nodiscard]] pid_t read_parent_process_id(pid_t thread_id);

[[nodiscard]] bool has_process_exited(pid_t process_id);

// Returns the inode number of the working directory of the thread's nearest ancestor process that
// lacks the search capabilities, such as the shell that has run sudo. Returns nothing unless that
// directory is in the file system `device`. It must not run on the event loop.
[[nodiscard]] std::optional<ino_t> read_invoker_directory(pid_t thread_id, dev_t device);

}  // namespace reelfs::fuse
