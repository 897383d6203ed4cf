// The state of the daemon's own threads, from /proc.
#pragma once

#include <sys/types.h>

#include <optional>

namespace reelfs::fuse {

// Returns the id of the calling thread in the PID namespace of /proc, or 0 if it has none there.
pid_t read_own_proc_thread_id();
// Returns the state letter of proc_pid_stat(5), if /proc shows it.
[[nodiscard]] std::optional<char> read_own_thread_state(pid_t proc_thread_id);

// True if the thread waits uninterruptibly. Returns nothing if /proc does not show it.
std::optional<bool> is_own_thread_blocked(pid_t proc_thread_id);

}  // namespace reelfs::fuse
