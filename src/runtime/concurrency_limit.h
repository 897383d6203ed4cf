#pragma once

#include <vector>

#include "runtime/semaphore.h"
#include "runtime/wait_for_all.h"

namespace reelfs {

// For calls to all nodes. The first call to a node needs a TLS handshake, and a thousand concurrent
// handshakes take so long that the nodes appear silent.
inline constexpr size_t kNodeCallConcurrency = 64;

namespace task_detail {

template <typename T>
Task<T> run_with_permit(Semaphore& semaphore, Task<T> task) {
  const Semaphore::Permit permit = co_await semaphore.acquire();
  co_return co_await task;
}

}  // namespace task_detail

// Like wait_for_all, but at most `concurrency` of the tasks run at a time.
template <typename T>
auto wait_for_all_with_limit(std::vector<Task<T>> tasks, size_t concurrency)
    -> decltype(wait_for_all(std::move(tasks))) {
  Semaphore semaphore(concurrency);
  for (Task<T>& task : tasks) task = task_detail::run_with_permit(semaphore, std::move(task));
  co_return co_await wait_for_all(std::move(tasks));
}

}  // namespace reelfs
