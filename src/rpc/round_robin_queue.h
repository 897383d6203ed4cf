#pragma once

#include <absl/container/flat_hash_map.h>

#include <list>
#include <utility>

namespace reelfs::rpc {

// The innermost queue of a RoundRobinQueue. A list, unlike a deque, is cheap to create.
template <typename Item>
class FifoQueue {
 public:
  void push_item(Item item) { items_.push_back(std::move(item)); }
  Item pop_item() {
    Item item = std::move(items_.front());
    items_.pop_front();
    return item;
  }
  [[nodiscard]] bool is_empty() const { return items_.empty(); }

 private:
  std::list<Item> items_;
};

// One Queue per key. The keys that have items take turns, one item each.
template <typename Key, typename Queue>
class RoundRobinQueue {
 public:
  template <typename... Arguments>
  void push_item(Key key, Arguments&&... arguments) {
    const auto [position, is_new] = queues_.try_emplace(key);
    if (is_new) turns_.push_back(key);
    position->second.push_item(std::forward<Arguments>(arguments)...);
  }

  // Requires !is_empty().
  auto pop_item() {
    const auto position = queues_.find(turns_.front());
    auto item = position->second.pop_item();
    if (position->second.is_empty()) {
      queues_.erase(position);
      turns_.pop_front();
    } else {
      turns_.splice(turns_.end(), turns_, turns_.begin());
    }
    return item;
  }

  [[nodiscard]] bool is_empty() const { return turns_.empty(); }

 private:
  absl::flat_hash_map<Key, Queue> queues_;
  std::list<Key> turns_;
};

}  // namespace reelfs::rpc
