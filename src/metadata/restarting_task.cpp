#include "metadata/restarting_task.h"

#include <spdlog/spdlog.h>

#include "runtime/backoff.h"
#include "runtime/test_hooks.h"
#include "runtime/wait_list.h"

namespace reelfs::metadata {

Task<> run_with_restarts(const storage::Leadership& leadership, std::string_view name,
                         std::function<Task<Status>()> create_task, RepeatedTaskFailure& failure) {
  constexpr Duration kMaximumRestartDelay = 1min;
  Backoff backoff(1s, kMaximumRestartDelay);
  TimePoint expiry_time = TimePoint::min();
  while (true) {
    const Status status = co_await create_task();
    if (status || !leadership.is_active()) co_return;
    record_coverage(kTaskRestartCoverageName);
    const bool is_repeated = get_loop().get_time() < expiry_time;
    expiry_time = get_loop().get_time() + 2 * kMaximumRestartDelay;
    if (is_repeated)
      failure = {fmt::format("{}: {}", name, describe_error(status.error())), expiry_time};
    const Duration delay = backoff.take_delay();
    spdlog::error("the task '{}' of shard_id={} failed, and restarts in {} s: {}", name,
                  leadership.get_shard_id(), delay / 1s, describe_error(status.error()));
    co_await sleep_for(delay);
  }
}

}  // namespace reelfs::metadata
