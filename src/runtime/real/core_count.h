#pragma once

#include <sched.h>

#include <thread>

namespace reelfs {

// Returns the number of cores on which the calling thread may run, which a cpuset can limit.
inline size_t count_usable_cores() {
  cpu_set_t cores;
  if (sched_getaffinity(0, sizeof(cores), &cores) != 0) return std::thread::hardware_concurrency();
  return CPU_COUNT(&cores);
}

}  // namespace reelfs
