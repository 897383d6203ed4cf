#pragma once

#include <string>
#include <string_view>

#include "base/result.h"
#include "gateway/activity.h"
#include "gateway/top_counter.h"
#include "runtime/event_loop.h"
#include "runtime/task.h"

namespace reelfs::gateway {

// Measures the requests of one lane: the latency of each, and the directory and client of a sample.
class ActivityMeter {
 public:
  // Counts a request of the holder of `credential_name` at `peer_address`, which is "host:port".
  template <typename Request>
  void count_request(const Request& request, std::string_view credential_name,
                     std::string_view peer_address) {
    if (--sample_countdown_ > 0) return;
    InodeId directory;
    if constexpr (requires { request.entry.directory; }) {
      directory = request.entry.directory;
    } else if constexpr (requires { request.directory; }) {
      directory = request.directory;
    }
    record_sample(directory, credential_name, peer_address);
  }

  // Runs `call` and records its latency under `method`, a file system operation.
  template <typename T>
  Task<Result<T>> measure_call(MethodId method, Task<Result<T>> call) {
    const TimePoint start_time = get_loop().get_time();
    Result<T> result = co_await call;
    record_call(method, start_time, result.has_value() ? nullptr : &result.error());
    co_return result;
  }

  [[nodiscard]] Activity get_activity();

 private:
  struct Window {
    TimePoint start_time = get_loop().get_time();
    uint64_t request_count = 0;
    TopCounter<InodeId> directories;
    TopCounter<std::string> clients;
  };

  void record_sample(InodeId directory, std::string_view credential_name,
                     std::string_view peer_address);
  void record_call(MethodId method, TimePoint start_time, const Error* error);
  void rotate_windows();

  // The number of requests until the next sample, and the number that it stands for.
  int64_t sample_countdown_ = 1;
  int64_t sample_weight_ = 1;
  Window previous_window_;
  Window current_window_;
  // Indexed by method.
  std::vector<OperationCounters> operations_;
};

}  // namespace reelfs::gateway
