#pragma once

#include <absl/container/flat_hash_map.h>

#include <mutex>

#include "protocol/types.h"
#include "runtime/event_loop.h"

namespace reelfs::nfs {

// The clients whose request one node has recently left unanswered, and which therefore still resend
// it. Thread-safe.
class StalledClients {
 public:
  void record_stall(SessionId client) {
    const std::scoped_lock lock(mutex_);
    const TimePoint now = get_loop().get_time();
    end_times_[client] = now + kStallTimeout;
    if (now < purge_time_) return;
    purge_time_ = now + kStallTimeout;
    absl::erase_if(end_times_, [now](const auto& entry) { return entry.second <= now; });
  }

  [[nodiscard]] bool contains_client(SessionId client) {
    const std::scoped_lock lock(mutex_);
    const auto entry = end_times_.find(client);
    return entry != end_times_.end() && get_loop().get_time() < entry->second;
  }

 private:
  // Covers a reconnection and the next failure of the request.
  static constexpr Duration kStallTimeout = 10s;

  std::mutex mutex_;
  absl::flat_hash_map<SessionId, TimePoint> end_times_;
  TimePoint purge_time_;
};

}  // namespace reelfs::nfs
