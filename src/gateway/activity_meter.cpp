#include "gateway/activity_meter.h"

#include <bit>

namespace reelfs::gateway {
namespace {

constexpr Duration kActivityWindow = 2s;
// The mean distance of samples grows by one after this many requests of a window. Low rates are
// therefore counted exactly, and the number of samples is logarithmic in the rate.
constexpr uint64_t kRequestsPerSampleStep = 256;
constexpr MethodId kFirstMeasuredMethod{300};

bool is_service_failure(ErrorCode code) {
  return is_transient(code) || code == ErrorCode::kIoError || code == ErrorCode::kNoSpace ||
         code == ErrorCode::kCorruptData;
}

}  // namespace

void ActivityMeter::record_sample(InodeId directory, std::string_view credential_name,
                                  std::string_view peer_address) {
  rotate_windows();
  Window& window = current_window_;
  if (directory != InodeId()) window.directories.add_weight(directory, sample_weight_);
  const std::string_view host = peer_address.substr(0, peer_address.rfind(':'));
  window.clients.add_weight(fmt::format("{}@{}", credential_name, host), sample_weight_);
  window.request_count += sample_weight_;
  // A fixed distance would alias with a client that repeats a sequence of requests.
  const uint64_t distance_limit = 1 + (2 * (window.request_count / kRequestsPerSampleStep));
  sample_weight_ = static_cast<int64_t>(1 + (get_loop().generate_random() % distance_limit));
  sample_countdown_ = sample_weight_;
}

void ActivityMeter::record_call(MethodId method, TimePoint start_time, const Error* error) {
  const Duration latency = get_loop().get_time() - start_time;
  const size_t index = method.value - kFirstMeasuredMethod.value;
  if (index >= operations_.size()) operations_.resize(index + 1);
  OperationCounters& counters = operations_[index];
  const size_t bucket = std::bit_width(static_cast<uint64_t>(latency / kFirstLatencyBound));
  ++counters.latency_buckets[std::min(bucket, kLatencyBucketCount - 1)];
  counters.total_latency += latency;
  if (error != nullptr && is_service_failure(error->code)) ++counters.failure_count;
}

void ActivityMeter::rotate_windows() {
  const TimePoint now = get_loop().get_time();
  const Duration age = now - current_window_.start_time;
  if (age < kActivityWindow) return;
  previous_window_ = std::exchange(current_window_, {});
  if (age >= 2 * kActivityWindow) previous_window_ = {.start_time = now - kActivityWindow};
}

Activity ActivityMeter::get_activity() {
  rotate_windows();
  Activity activity;
  for (size_t index = 0; index < operations_.size(); ++index) {
    if (operations_[index].count_calls() == 0) continue;
    activity.operations[MethodId(kFirstMeasuredMethod.value + index)] = operations_[index];
  }
  const std::chrono::duration<double> period =
      std::max(get_loop().get_time() - previous_window_.start_time, kActivityWindow);
  for (const Window* window : {&previous_window_, &current_window_}) {
    for (const auto& entry : window->directories.get_entries()) {
      activity.directory_rates[entry.key] += static_cast<double>(entry.weight) / period.count();
    }
    for (const auto& entry : window->clients.get_entries()) {
      activity.client_rates[entry.key] += static_cast<double>(entry.weight) / period.count();
    }
  }
  return activity;
}

}  // namespace reelfs::gateway
