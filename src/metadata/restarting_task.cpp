#include "metadata/restarting_task.h"

#include <spdlog/spdlog.h>

#include "runtime/backoff.h"
#include "runtime/test_hooks.h"
#include "runtime/wait_list.h"

namespace reelfs::metadata {

Task<> run_with_restarts(const storage::Leadership& leadership, std::string_view name,
                         std::function<Task<Status>()> create_task) {
  Backoff backoff(1s, 1min);
  while (true) {
    const Status status = co_await create_task();
    if (status || !leadership.is_active()) co_return;
    record_coverage(kTaskRestartCoverageName);
    const Duration delay = backoff.take_delay();
    spdlog::error("the task '{}' of shard_id={} failed, and restarts in {} s: {}", name,
                  leadership.get_shard_id(), delay / 1s, describe_error(status.error()));
    co_await sleep_for(delay);
  }
}

}  // namespace reelfs::metadata
