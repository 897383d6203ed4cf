#pragma once

#include <deque>
#include <map>
#include <optional>
#include <vector>

#include "runtime/event_loop.h"

namespace reelfs::bench {

// The files that an agent will delete. Without a retention, it stores nothing.
template <typename Key>
class ExpiryQueue {
 public:
  explicit ExpiryQueue(std::optional<Duration> retention) : retention_(retention) {}

  // A key that is added again expires once, at the later time.
  void add_key(const Key& key) {
    if (!retention_) return;
    queue_.emplace_back(get_loop().get_time() + *retention_, key);
    ++occurrence_counts_[key];
  }

  std::vector<Key> take_expired_keys() {
    std::vector<Key> keys;
    for (; !queue_.empty() && queue_.front().first <= get_loop().get_time(); queue_.pop_front()) {
      const Key& key = queue_.front().second;
      if (--occurrence_counts_[key] > 0) continue;
      occurrence_counts_.erase(key);
      keys.push_back(key);
    }
    return keys;
  }

 private:
  std::optional<Duration> retention_;
  std::deque<std::pair<TimePoint, Key>> queue_;
  std::map<Key, size_t> occurrence_counts_;
};

}  // namespace reelfs::bench
