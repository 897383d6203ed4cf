#pragma once

#include <type_traits>
#include <utility>

#include "runtime/future.h"

namespace reelfs::server {

// Returns the non-void result of `function()`, called on `loop`. The function still runs if the
// task is cancelled, so it must own its data or use data that lives as long as the node.
template <typename Function, typename T = std::invoke_result_t<Function&>>
Task<T> call_on_loop(EventLoop& loop, Function function) {
  const Future<T> future;
  loop.post_from_any_thread(
      [function = std::move(function), future = future, &caller = get_loop()]() mutable {
        caller.post_from_any_thread([future = std::move(future), result = function()]() mutable {
          future.set_value(std::move(result));
        });
      });
  co_return co_await future.take_value();
}

}  // namespace reelfs::server
