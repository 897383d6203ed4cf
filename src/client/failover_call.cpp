#include "client/failover_call.h"

#include <algorithm>

#include "runtime/test_hooks.h"

namespace reelfs::client {
namespace {

// Bounds the connections that a request to an unavailable shard opens in a large cluster.
constexpr size_t kMaximumTriedNodes = 8;
constexpr size_t kMaximumPostponements = 3;
constexpr size_t kMaximumHedgedCallsPerShard = 4;
constexpr int kAdmissionChecksPerHedgeDelay = 4;
constexpr ptrdiff_t kFailedNodesForShortHedgeDelay = 2;
constexpr int kShortHedgeDelayDivisor = 4;
constexpr size_t kImmediateRetryCount = 2;
// Under overload every request is slow. Scaling the hedge delay with the average latency keeps
// hedges from multiplying that load.
constexpr int kHedgeLatencyFactor = 4;
constexpr int kLatencyAverageWeight = 16;
constexpr int kBulkHedgeDelayFactor = 2;
// A stream has several such uploads in flight, which share the client's link.
constexpr int kLargeUploadHedgeDelayFactor = 6;

}  // namespace

FailoverCall::~FailoverCall() {
  if (is_hedge_admitted_) --shared_.hedged_call_counts[*traits_.executing_shard];
}

Duration FailoverCall::start_due_attempt(TimePoint now) {
  if (now < next_attempt_time_) return next_attempt_time_ - now;
  if (!try_admit_hedge()) return get_minimum_hedge_delay() / kAdmissionChecksPerHedgeDelay;
  const bool hedges_early = attempt_count_ == 0 && should_force_path("client.hedge_early");
  next_attempt_time_ = now + (hedges_early ? Duration(100us) : choose_hedge_delay());
  if (const std::optional<size_t> node_index = select_next_node();
      node_index && !would_hedge_wait(*node_index) && !try_postpone_hedge(now)) {
    if (!pending_nodes_.empty()) record_coverage("client.hedged_request");
    tried_nodes_.push_back(*node_index);
    pending_nodes_.push_back(*node_index);
    scope_.spawn_task(run_attempt(*node_index, now));
  }
  return std::max(next_attempt_time_ - now, Duration());
}

Error FailoverCall::get_last_error() const {
  return last_error_.value_or(Error{ErrorCode::kTimeout, "no node answered before the timeout"});
}

std::optional<size_t> FailoverCall::select_next_node() {
  const NodeSelector& selector = nodes_.get_selector();
  if (attempt_count_ == 0) return first_node_index_;
  if (pending_nodes_.size() >= kMaximumConcurrentAttempts) return std::nullopt;
  if (tried_nodes_.size() < kMaximumTriedNodes) {
    if (const auto node_index = selector.select_node(route_, tried_nodes_)) return node_index;
  }
  tried_nodes_ = pending_nodes_;
  return selector.select_node(route_, tried_nodes_);
}

rpc::Channel& FailoverCall::get_channel(size_t node_index) {
  return nodes_.get_channel(node_index, route_, traits_);
}

Duration FailoverCall::get_minimum_hedge_delay() const {
  if (traits_.transfer_size > kMaximumTransferSize)
    return shared_.minimum_hedge_delay * kLargeUploadHedgeDelayFactor;
  return shared_.minimum_hedge_delay * (traits_.is_bulk ? kBulkHedgeDelayFactor : 1);
}

Duration FailoverCall::get_hedge_delay() const {
  return traits_.server_wait +
         std::max(get_minimum_hedge_delay(),
                  kHedgeLatencyFactor * shared_.average_latencies[traits_.is_bulk ? 1 : 0]);
}

// Several failed nodes suggest that a whole rack has failed, so the next node may be in it too.
Duration FailoverCall::choose_hedge_delay() {
  const bool has_many_failures = !traits_.is_bulk && traits_.server_wait == Duration() &&
                                 std::ranges::count_if(tried_nodes_, [this](size_t index) {
                                   return get_channel(index).has_failed();
                                 }) >= kFailedNodesForShortHedgeDelay;
  return get_hedge_delay() / (has_many_failures ? kShortHedgeDelayDivisor : 1);
}

// Hedges that wait for a window would be sent in step with their originals.
bool FailoverCall::would_hedge_wait(size_t node_index) {
  return traits_.is_bulk && !pending_nodes_.empty() &&
         shared_.transfer_limiter.is_window_full(get_channel(node_index));
}

std::optional<TimePoint> FailoverCall::find_last_reply_time(size_t node_index) {
  if (traits_.is_bulk)
    return shared_.transfer_limiter.find_last_reply_time(get_channel(node_index));
  if (!traits_.shard) return std::nullopt;
  const auto entry = shared_.last_reply_times.find({node_index, *traits_.shard});
  return entry == shared_.last_reply_times.end() ? std::nullopt : std::optional(entry->second);
}

// A shard that is answering other requests through the same node, or a connection that is
// completing other transfers, has a backlog, which a hedge would join and so double.
bool FailoverCall::try_postpone_hedge(TimePoint now) {
  if (pending_nodes_.size() != 1 || postponement_count_ == kMaximumPostponements) return false;
  const std::optional<TimePoint> reply_time = find_last_reply_time(pending_nodes_.front());
  const Duration maximum_age = get_minimum_hedge_delay() / 2;
  if (!reply_time || now - *reply_time > maximum_age) return false;
  ++postponement_count_;
  return true;
}

// A few hedges show whether another node does better, and then make the first one suspected. If the
// shard itself is slow, more would only multiply its backlog.
bool FailoverCall::try_admit_hedge() {
  const auto is_suspected = [this](size_t index) {
    return nodes_.get_selector().is_suspected(index);
  };
  if (is_hedge_admitted_ || !traits_.executing_shard ||
      std::ranges::all_of(pending_nodes_, is_suspected))
    return true;
  size_t& call_count = shared_.hedged_call_counts[*traits_.executing_shard];
  if (call_count == kMaximumHedgedCallsPerShard) return false;
  ++call_count;
  is_hedge_admitted_ = true;
  return true;
}

Task<> FailoverCall::run_attempt(size_t node_index, TimePoint start_time) {
  rpc::Channel& channel = get_channel(node_index);
  Status status = co_await attempt_(channel, attempt_count_++ > 0);
  pending_nodes_.erase(std::ranges::find(pending_nodes_, node_index));
  if (status) {
    const TimePoint now = get_loop().get_time();
    if (traits_.shard) shared_.last_reply_times[{node_index, *traits_.shard}] = now;
    handle_final_reply(node_index, now - start_time);
  } else {
    if (channel.has_failed()) nodes_.suspect_node(node_index, route_);
    handle_failure(std::move(status.error()));
  }
  outcome_waiters_.notify_all();
}

void FailoverCall::handle_final_reply(size_t node_index, Duration latency) {
  if (std::exchange(has_final_reply_, true) || traits_.server_wait != Duration()) return;
  // If this node was slow too, the cause is a shard or the load, and not the nodes tried before.
  if (tried_nodes_.size() > 1 && latency < get_hedge_delay()) {
    for (const size_t earlier_index : tried_nodes_) {
      if (earlier_index == node_index) break;
      nodes_.suspect_node(earlier_index, route_);
    }
  }
  Duration& average = shared_.average_latencies[traits_.is_bulk ? 1 : 0];
  average += (latency - average) / kLatencyAverageWeight;
}

void FailoverCall::handle_failure(Error error) {
  record_coverage("client.resent_request");
  last_error_ = std::move(error);
  next_attempt_time_ = get_loop().get_time();
  if (++failure_count_ > kImmediateRetryCount) next_attempt_time_ += backoff_.take_jittered_delay();
}

}  // namespace reelfs::client
