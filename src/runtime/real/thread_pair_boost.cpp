#include "runtime/real/thread_pair_boost.h"

#include <sched.h>
#include <sys/resource.h>

#include <optional>
#include <utility>

namespace reelfs {
namespace {

struct ThreadPairSettings {
  void apply_settings() const {
    // The caller may be preempted once it has its own.
    for (const pid_t thread_id : {peer_thread_id, 0}) {
      sched_setaffinity(thread_id, sizeof(cpus), &cpus);
      setpriority(PRIO_PROCESS, thread_id, nice_value);
    }
  }

  pid_t peer_thread_id;
  int nice_value;
  cpu_set_t cpus = {};
};

thread_local std::optional<ThreadPairSettings> settings_before_boost;

}  // namespace

bool begin_thread_pair_boost(pid_t peer_thread_id) {
  ThreadPairSettings previous{peer_thread_id, getpriority(PRIO_PROCESS, 0)};
  const int cpu_index = sched_getcpu();
  // At an ordinary priority, the pair could wait for this CPU while another one is idle.
  if (cpu_index < 0 || sched_getaffinity(0, sizeof(previous.cpus), &previous.cpus) != 0 ||
      setpriority(PRIO_PROCESS, 0, PRIO_MIN) != 0) {
    return false;
  }
  settings_before_boost = previous;
  ThreadPairSettings boosted{peer_thread_id, PRIO_MIN};
  CPU_SET(cpu_index, &boosted.cpus);
  boosted.apply_settings();
  return true;
}

void end_thread_pair_boost() {
  if (const auto previous = std::exchange(settings_before_boost, std::nullopt))
    previous->apply_settings();
}

}  // namespace reelfs
