// Calls into an event loop from a thread that has none, such as the main thread.
#pragma once

#include <future>
#include <memory>
#include <type_traits>
#include <utility>

#include "runtime/event_loop.h"
#include "runtime/task.h"
#include "runtime/task_scope.h"

namespace reelfs {
namespace run_on_loop_detail {

template <typename T>
Task<> fulfill_promise(Task<T> task, std::promise<T> promise) {
  if constexpr (std::is_void_v<T>) {
    co_await task;
    promise.set_value();
  } else {
    promise.set_value(co_await task);
  }
}

}  // namespace run_on_loop_detail

// Blocks until `function` has run on `loop`, and returns its result.
template <typename Function, typename T = std::invoke_result_t<Function&>>
T run_on_loop(EventLoop& loop, Function function) {
  std::packaged_task<T()> call(std::move(function));
  std::future<T> result = call.get_future();
  loop.post_from_any_thread(std::move(call));
  return result.get();
}

// Blocks until `task` has completed on `loop`, and returns its result.
template <typename T>
T run_task_on_loop(EventLoop& loop, Task<T> task) {
  std::promise<T> promise;
  std::future<T> result = promise.get_future();
  auto scope = std::make_unique<TaskScope>();
  run_on_loop(loop, [&] {
    scope->spawn_task(run_on_loop_detail::fulfill_promise(std::move(task), std::move(promise)));
  });
  result.wait();
  // The task's frame is still in use on the loop when the result becomes ready.
  run_on_loop(loop, [&] { scope.reset(); });
  return result.get();
}

}  // namespace reelfs
