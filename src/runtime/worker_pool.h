#pragma once

#include <memory>
#include <optional>
#include <type_traits>
#include <utility>

#include "runtime/event_loop.h"
#include "runtime/future.h"

namespace reelfs {

// Threads for blocking calls. A pool of one thread runs its work in submission order.
class WorkerPool {
 public:
  virtual ~WorkerPool() = default;

  // Runs `work` on a worker thread, then `completion` on the calling event loop. Both are destroyed
  // on that loop.
  virtual void submit_work(Callback work, Callback completion) = 0;
};

// Returns the non-void result of `work()`, run on `pool`. The work continues if the task is
// cancelled, so it must own the data that it uses, or use data that lives as long as the process.
template <typename Work, typename T = std::invoke_result_t<Work&>>
Task<T> run_blocking(WorkerPool& pool, Work work) {
  auto result = std::make_shared<std::optional<T>>();
  const Future<T> future;
  pool.submit_work([work = std::move(work), result]() mutable { result->emplace(work()); },
                   [future, result] { future.set_value(std::move(**result)); });
  co_return co_await future.take_value();
}

}  // namespace reelfs
