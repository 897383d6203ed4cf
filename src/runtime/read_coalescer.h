#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <optional>
#include <utility>

#include "base/result.h"
#include "runtime/future.h"
#include "runtime/task_scope.h"

namespace reelfs {

// Lets concurrent reads of one key share a fetch. A read only shares a fetch that starts after the
// read has arrived, so linearizable fetches give linearizable reads. At most one fetch per key runs
// at a time, however many readers there are. A fetch that fails with kUnavailable also fails the
// reads that wait for the next one, so that no read waits for two timeouts (P5).
template <typename Key, typename Value>
class ReadCoalescer {
 public:
  using FetchFunction = std::function<Task<Value>(Key)>;

  explicit ReadCoalescer(FetchFunction fetch) : fetch_(std::move(fetch)) {}

  Task<Value> read_value(const Key& key) {
    auto [iterator, is_first] = next_fetches_.try_emplace(key);
    if (is_first) {
      const Future<Value> result;
      fetches_.spawn_task(run_fetches(key, result));
      return result.take_value();
    }
    if (!iterator->second) iterator->second.emplace();
    return iterator->second->get_value();
  }

 private:
  static bool is_refusal(const Value& value) {
    if constexpr (requires { value.error(); }) {
      return has_error(value, ErrorCode::kUnavailable);
    } else {
      return false;
    }
  }

  Task<> run_fetches(Key key, Future<Value> result) {
    while (true) {
      Value value = co_await fetch_(key);
      const auto iterator = next_fetches_.find(key);
      if (iterator->second && is_refusal(value)) {
        std::exchange(iterator->second, std::nullopt)->set_value(value);
      }
      result.set_value(std::move(value));
      if (!iterator->second) {
        next_fetches_.erase(iterator);
        co_return;
      }
      result = *std::exchange(iterator->second, std::nullopt);
    }
  }

  FetchFunction fetch_;
  // Has a key while its fetch runs. The value is the result of the next fetch, if a read awaits it.
  absl::flat_hash_map<Key, std::optional<Future<Value>>> next_fetches_;
  TaskScope fetches_;
};

}  // namespace reelfs
