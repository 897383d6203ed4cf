#include "client/routing/failover_call.h"

#include <algorithm>

#include "runtime/test_hooks.h"

namespace reelfs::client {
namespace {

// Bounds the connections that a request opens while nodes are down. Refusals do not count, because
// only a search of all nodes is sure to find the majority.
constexpr size_t kMaximumTriedNodes = 8;
constexpr size_t kMaximumPostponements = 3;
constexpr size_t kMaximumHedgedCallsPerNode = 4;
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
// A client is not interactive for this long after a backlog.
constexpr Duration kBacklogMemory = 1s;
// The hedge delay while NodePool::waits_for_handshakes. It doubles with each pending attempt.
constexpr Duration kFirstReplyHedgeDelay = 2s;

}  // namespace

FailoverCall::FailoverCall(NodePool& nodes, FailoverState& shared, const Route& route,
                           CallTraits traits, size_t first_node_index, AttemptFunction attempt)
    : nodes_(nodes),
      shared_(shared),
      route_(route),
      traits_(traits),
      first_node_index_(first_node_index),
      attempt_(attempt) {
  ++shared_.call_count;
}

FailoverCall::~FailoverCall() {
  if (shared_.call_count-- >= rpc::kBacklogRequestCount)
    shared_.backlog_time = get_loop().get_time();
  if (hedged_node_index_) --nodes_.get_health(*hedged_node_index_).hedged_call_count;
}

void FailoverCall::skip_nodes(std::span<const size_t> node_indexes) {
  tried_nodes_.assign(node_indexes.begin(), node_indexes.end());
  refusal_count_ = tried_nodes_.size();
}

// Without a refusal the cause is an overload or an outage, which more connections would prolong.
std::vector<size_t> FailoverCall::list_refusing_nodes() const {
  if (refusal_count_ == 0) return {};
  return {tried_nodes_.begin(), tried_nodes_.end()};
}

Duration FailoverCall::start_due_attempt(TimePoint now) {
  if (now < next_attempt_time_) return next_attempt_time_ - now;
  if (attempt_count_ == 0) report_interactive_call(now);
  if (is_waiting_for_first_reply(now)) return get_minimum_hedge_delay();
  if (!try_admit_hedge()) return get_minimum_hedge_delay() / kAdmissionChecksPerHedgeDelay;
  const bool hedges_early = attempt_count_ == 0 && should_force_path("client.hedge_early");
  if (hedges_early) postponement_count_ = kMaximumPostponements;
  next_attempt_time_ = now + (hedges_early ? Duration(100us) : choose_hedge_delay());
  if (const std::optional<size_t> node_index = select_next_node();
      node_index && !would_hedge_wait(*node_index) && !is_sending_upload(now) &&
      !try_postpone_hedge(now)) {
    if (!pending_nodes_.empty()) record_coverage("client.hedged_request");
    last_attempt_time_ = now;
    tried_nodes_.push_back(*node_index);
    pending_nodes_.push_back(*node_index);
    scope_.spawn_task(run_attempt(*node_index, now));
  }
  return std::max(next_attempt_time_ - now, Duration());
}

void FailoverCall::report_interactive_call(TimePoint now) {
  if (traits_.accesses_file && shared_.call_count < rpc::kBacklogRequestCount &&
      shared_.backlog_time < now - kBacklogMemory)
    nodes_.get_metadata_endpoint().report_interactive_call();
}

// When many clients start or fail over together, their handshakes queue at every node, and a hedge
// would add one. A host that is down or cut off does not accept the connection, so its timeouts are
// normal.
bool FailoverCall::is_waiting_for_first_reply(TimePoint now) {
  if (pending_nodes_.empty()) return false;
  const rpc::Channel& channel = get_channel(pending_nodes_.back());
  if (channel.is_connect_queued()) {
    last_attempt_time_ = now;
    return true;
  }
  return nodes_.waits_for_handshakes() && channel.is_handshake_pending() &&
         now - last_attempt_time_ < kFirstReplyHedgeDelay * (1 << (pending_nodes_.size() - 1));
}

Error FailoverCall::get_last_error() const {
  return last_error_.value_or(Error{ErrorCode::kTimeout, "no node answered before the timeout"});
}

std::optional<size_t> FailoverCall::select_next_node() {
  const NodeSelector& selector = nodes_.get_selector();
  if (attempt_count_ == 0 && tried_nodes_.empty()) return first_node_index_;
  if (pending_nodes_.size() >= kMaximumConcurrentAttempts) return std::nullopt;
  if (tried_nodes_.size() < kMaximumTriedNodes + refusal_count_) {
    if (const auto node_index = selector.select_node(route_, tried_nodes_)) return node_index;
  }
  tried_nodes_ = pending_nodes_;
  refusal_count_ = 0;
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
         std::max(get_minimum_hedge_delay() + nodes_.get_timeout_extension(),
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

// A node that is answering other requests of the same kind works. The call waits for an election or
// in a backlog, which a hedge would join and so double.
bool FailoverCall::try_postpone_hedge(TimePoint now) {
  if (pending_nodes_.size() != 1 || postponement_count_ == kMaximumPostponements) return false;
  if (!has_recent_reply(pending_nodes_.front(), now)) return false;
  ++postponement_count_;
  return true;
}

bool FailoverCall::has_recent_reply(size_t node_index, TimePoint now) {
  return nodes_.get_health(node_index).last_reply_times[traits_.is_bulk ? 1 : 0] >=
         now - get_minimum_hedge_delay() / 2;
}

// A hedge would share the client's link with an upload that is still being sent.
bool FailoverCall::is_sending_upload(TimePoint now) {
  return traits_.transfer_size > kMaximumTransferSize &&
         std::ranges::any_of(pending_nodes_, [&](size_t index) {
           return get_channel(index).get_send_progress_time() > now - get_minimum_hedge_delay() / 2;
         });
}

// A few hedges show whether another node does better, and then make the first one suspected. If a
// shard is slow instead, more would only multiply its backlog.
bool FailoverCall::try_admit_hedge() {
  if (hedged_node_index_ || pending_nodes_.empty() ||
      nodes_.get_selector().is_suspected(pending_nodes_.front()))
    return true;
  size_t& call_count = nodes_.get_health(pending_nodes_.front()).hedged_call_count;
  if (call_count == kMaximumHedgedCallsPerNode) return false;
  ++call_count;
  hedged_node_index_ = pending_nodes_.front();
  return true;
}

Task<> FailoverCall::run_attempt(size_t node_index, TimePoint start_time) {
  rpc::Channel& channel = get_channel(node_index);
  const bool was_suspected = nodes_.get_selector().is_suspected(node_index);
  Status status = co_await attempt_(channel, attempt_count_++ > 0);
  pending_nodes_.erase(std::ranges::find(pending_nodes_, node_index));
  if (!status && channel.has_failed()) {
    nodes_.record_silence(route_);
  } else {
    nodes_.record_answer();
  }
  if (status) {
    const TimePoint now = get_loop().get_time();
    nodes_.get_health(node_index).last_reply_times[traits_.is_bulk ? 1 : 0] = now;
    // While all nodes are suspected, the failed ones would otherwise keep their rank.
    if (was_suspected) nodes_.restore_node(node_index);
    handle_final_reply(node_index, now - start_time);
  } else {
    if (channel.has_failed()) {
      nodes_.suspect_node(node_index, route_);
    } else {
      ++refusal_count_;
    }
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
      // All calls in the backlog of a suspected node are hedged, and so join it a second time.
      if (traits_.is_bulk || !has_recent_reply(earlier_index, get_loop().get_time()))
        nodes_.suspect_node(earlier_index, route_);
    }
  }
  nodes_.adapt_timeouts(kHedgeLatencyFactor * latency);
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
