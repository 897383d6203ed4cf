#pragma once

#include <optional>
#include <type_traits>
#include <utility>
#include <vector>

#include "runtime/task.h"
#include "runtime/task_scope.h"
#include "runtime/wait_list.h"

namespace reelfs {
namespace task_detail {

template <typename T>
Task<> store_result(Task<T> task, std::optional<T>& result) {
  result.emplace(co_await task);
}

inline Task<> count_completion(Task<> task, size_t& remaining_count, WaitList& completion) {
  co_await task;
  if (--remaining_count == 0) completion.notify_all();
}

}  // namespace task_detail

// Runs `tasks` concurrently.
inline Task<> wait_for_all(std::vector<Task<>> tasks) {
  size_t remaining_count = tasks.size();
  WaitList completion;
  TaskScope scope;
  for (Task<>& task : tasks) {
    scope.spawn_task(task_detail::count_completion(std::move(task), remaining_count, completion));
  }
  if (remaining_count > 0) co_await completion.wait();
}

// Runs `tasks` concurrently and returns their results in the same order.
template <typename T>
  requires(!std::is_void_v<T>)
Task<std::vector<T>> wait_for_all(std::vector<Task<T>> tasks) {
  std::vector<std::optional<T>> slots(tasks.size());
  std::vector<Task<>> storing_tasks;
  storing_tasks.reserve(tasks.size());
  for (size_t index = 0; index < tasks.size(); ++index) {
    storing_tasks.push_back(task_detail::store_result(std::move(tasks[index]), slots[index]));
  }
  co_await wait_for_all(std::move(storing_tasks));
  std::vector<T> results;
  results.reserve(slots.size());
  for (std::optional<T>& slot : slots) results.push_back(std::move(*slot));
  co_return results;
}

}  // namespace reelfs
