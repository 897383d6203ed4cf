#pragma once

#include <absl/container/flat_hash_map.h>

#include <mutex>
#include <utility>

#include "base/time.h"
#include "protocol/types.h"
#include "runtime/task_scope.h"

namespace reelfs::nfs {

inline constexpr Duration kInitialMutationTimeout = 250ms;

// Decides for one lane whether a destructive request is too old to run, because its caller may have
// been killed since. Such a request gets NFS4ERR_DELAY, and only a waiting client repeats it.
class MutationTimeouts {
 public:
  // A lane without connections needs no timer.
  void add_connection() {
    if (connection_count_++ == 0) sampling_.spawn_task(sample_time());
  }
  void remove_connection() {
    if (--connection_count_ == 0) sampling_.cancel_tasks();
  }

  // Returns when a record arrived that the lane reads now. After a pause of the lane, that is the
  // start of the pause.
  [[nodiscard]] TimePoint estimate_arrival_time() const;
  // Returns the length of the lane's last pause, if that began after `time`.
  [[nodiscard]] Duration get_pause_since(TimePoint time) const;

 private:
  Task<> sample_time();

  size_t connection_count_ = 0;
  // The last two times at which the lane was running. The records that waited during a pause may
  // be read after the next sample.
  TimePoint previous_sample_time_;
  TimePoint last_sample_time_;
  // Of the last pause, as estimate_arrival_time counts it.
  TimePoint pause_start_time_;
  Duration pause_duration_{};
  TaskScope sampling_;
};

// The timeouts of the destructive requests of one node. Thread-safe, because a client with several
// connections sends each repetition to another lane.
class RaisedTimeouts {
 public:
  struct Attempt {
    SessionId client;
    RequestDigest digest;
    TimePoint arrival_time;
  };

  struct Timeouts {
    // For the time in the network, in the socket and in a paused lane.
    Duration waiting{};
    Duration total{};
  };

  // Both double with each repetition of a request, so that a slow one finishes. The total is also
  // extended by twice a recent latency, because repetitions would prolong an overload. Only a
  // sustained one counts, or else a pause would admit the abandoned requests that have waited for
  // its end. Linux repeats a killed rename anyway, so any latency extends both for a rename.
  [[nodiscard]] Timeouts get_timeouts(const Attempt& attempt, bool is_rename) const;
  [[nodiscard]] Duration get_peak_latency() const;
  // `earlier_peak_latency` is the result of get_peak_latency at the start of the request.
  void record_reply(const Attempt& attempt, bool was_delayed, Duration latency,
                    Duration earlier_peak_latency);

 private:
  // The maximum of the recent samples. Each counts for twice its value.
  class RecentLatency {
   public:
    [[nodiscard]] Duration get_value() const;
    void add_sample(Duration latency);

   private:
    Duration value_{};
    TimePoint end_time_;
  };

  // Only an equal request that arrives after refusal_time can be the client's repetition.
  struct RaisedTimeout {
    Duration timeout{};
    TimePoint refusal_time;
  };

  // Requires mutex_.
  [[nodiscard]] Duration get_base_timeout(const Attempt& attempt) const;

  mutable std::mutex mutex_;
  absl::flat_hash_map<std::pair<SessionId, RequestDigest>, RaisedTimeout> raised_timeouts_;
  RecentLatency peak_latency_;
  // Was reached by two requests of which one ended before the other started.
  RecentLatency sustained_latency_;
};

}  // namespace reelfs::nfs
