#pragma once

#include <sys/types.h>

namespace reelfs {

// Runs the calling thread and another one of its process on the caller's current CPU at the highest
// nice priority, for a short exchange in which one always waits for the other. Each handoff then
// avoids both the wakeup of an idle CPU and the run queue of a busy one. Returns false, and has no
// effect, without CAP_SYS_NICE. Requires that the calling thread has no boost.
bool begin_thread_pair_boost(pid_t peer_thread_id);
// Gives both threads the caller's previous settings, if it has a boost. It must precede the start
// of a thread or a lasting process, which would inherit the boost.
void end_thread_pair_boost();

}  // namespace reelfs
