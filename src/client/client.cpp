#include "client/client.h"

#include <algorithm>

#include "runtime/backoff.h"
#include "runtime/test_hooks.h"
#include "topology/revocation_query.h"

namespace reelfs::client {
namespace {

// One gateway lane encrypts each written byte twice, which would limit a stream to a fraction of
// the disks' rate. This many gateways serve a session's bulk transfers, each on its own connection.
constexpr uint64_t kStripeCount = 6;
constexpr Duration kLayoutTimeout = 1s;
constexpr Duration kRevocationTimeout = 10s;
constexpr Duration kNodeDirectoryRefreshInterval = 60s;
constexpr Duration kMinimumRefreshInterval = 1s;

}  // namespace

Client::Client(Network& network, ClientOptions options)
    : options_(std::move(options)),
      nodes_(network, options_, *capabilities_),
      router_(nodes_, options_.direct_routing_rate,
              [this](InodeId directory) {
                return call(own_route_, GetDirectoryLayoutRequest{directory}, kLayoutTimeout);
              }),
      failover_{.minimum_hedge_delay = options_.minimum_hedge_delay},
      own_route_{.seed = get_loop().generate_random()},
      metadata_budget_(options_.metadata_cache_bytes),
      write_budget_(options_.write_buffer_bytes),
      read_caches_(options_.read_ahead_bytes) {
  nodes_.get_metadata_endpoint().register_message_handler<RecallBatch>(
      PeerRole::kNode, [this](const RecallBatch& batch, rpc::CallContext) {
        const auto listener = recall_listeners_.find(batch.epoch);
        if (listener != recall_listeners_.end()) listener->second(batch);
      });
}

Task<Status> Client::discover_nodes(std::optional<Duration> timeout) {
  if (has_node_directory_) co_return Status();
  CO_RETURN_IF_ERROR(co_await fetch_node_directory(timeout));
  // A revoked node cannot answer this. Earlier releases do not know the request.
  if (Status status = co_await fetch_revocations(timeout);
      !status && is_transient(status.error().code))
    co_return status;
  if (!std::exchange(has_node_directory_, true)) scope_.spawn_task(refresh_node_directory());
  co_return Status();
}

Route Client::create_route() {
  if (router_.count_route() == 0) return own_route_;
  return {.seed = get_loop().generate_random()};
}

Route Client::make_holder_route(Route route, const std::string& holder_address) const {
  route.holder_index = nodes_.get_selector().find_node(holder_address);
  return route;
}

void Client::plant_new_identity(RequestId& id) {
  // A slot that the session does not use, so that only the duplicate execution is planted.
  if (is_bug_planted("client.new_identity_on_resend")) {
    id.slot = SlotIndex((id.slot.value + kMaximumSlotCount / 2) % kMaximumSlotCount);
  }
}

uint64_t Client::select_stripe(Route& route, const CallTraits& traits) {
  // All reads from one holder share a connection.
  if (!traits.is_bulk || route.holder_index) return 0;
  if (traits.transfer_size <= kMaximumTransferSize) return traits.piece_index % kStripeCount;
  // In a fixed rotation, the slowest gateway would limit the stream.
  std::array<const rpc::Channel*, kStripeCount> channels{};
  const NodeSelector& selector = nodes_.get_selector();
  for (uint64_t stripe = 0; stripe < kStripeCount; ++stripe) {
    channels[stripe] =
        &nodes_.get_channel(selector.get_address(selector.select_bulk_node(route, stripe)),
                            {.seed = route.seed + stripe}, traits);
  }
  return failover_.transfer_limiter.select_upload_channel(channels, traits.transfer_size);
}

Task<Status> Client::run_attempts(Route& route, CallTraits traits, std::optional<Duration> timeout,
                                  AttemptFunction attempt) {
  const uint64_t stripe = select_stripe(route, traits);
  Route stripe_route{.seed = route.seed + stripe};
  Route& call_route = stripe == 0 ? route : stripe_route;
  FailoverCall call(nodes_, failover_, call_route, traits,
                    traits.is_bulk ? nodes_.get_selector().select_bulk_node(route, stripe)
                                   : router_.select_first_node(route, traits.shard),
                    attempt);
  if (timeout) call.skip_nodes(std::exchange(route.refusing_nodes, {}));
  TimePoint now = get_loop().get_time();
  const TimePoint start_time = now;
  while (true) {
    Duration delay = call.start_due_attempt(now);
    if (timeout) delay = std::min(delay, *timeout - (now - start_time));
    if (!call.has_final_reply()) co_await call.wait_for_outcome(delay);
    if (call.has_final_reply()) co_return Status();
    now = get_loop().get_time();
    if (timeout && now - start_time >= *timeout) {
      route.refusing_nodes = call.list_refusing_nodes();
      co_return make_error(call.get_last_error());
    }
    // The credentials belong to another cluster, so retries cannot succeed.
    if (!has_node_directory_ && nodes_.are_all_seeds_untrusted(route, traits))
      co_return make_error(call.get_last_error());
  }
}

Task<Status> Client::fetch_node_directory(std::optional<Duration> timeout) {
  CO_ASSIGN_OR_RETURN(const NodeDirectory directory,
                      co_await call(own_route_, ListNodesRequest(), timeout));
  nodes_.set_directory(directory);
  if (options_.discovers_nodes && options_.preferred_address.empty() &&
      !directory.leader_indexes.empty()) {
    router_.set_directory(directory);
  }
  if (upload_size_ == 0 || !has_acl_support_) co_await fetch_features(timeout);
  co_return Status();
}

Task<> Client::fetch_features(std::optional<Duration> timeout) {
  const auto features = co_await call(own_route_, GetClusterFeaturesRequest(), timeout);
  if (!features) co_return;
  set_upload_size(features->upload_size);
  cluster_fingerprint_ = features->fingerprint;
  has_acl_support_ |= features->has_acls;
}

Task<bool> Client::confirm_acl_support() {
  if (!has_acl_support_) co_await fetch_features(/*timeout=*/std::nullopt);
  co_return has_acl_support_;
}

Task<Status> Client::fetch_revocations(std::optional<Duration> timeout) {
  CO_ASSIGN_OR_RETURN(
      std::vector<Revocation> revocations,
      co_await call(own_route_, ListRevocationsRequest{revocation_count_}, timeout));
  if (revocations.size() > revocation_count_) {
    revocation_count_ = revocations.size();
    nodes_.refuse_revoked_nodes(std::move(revocations));
  }
  co_return Status();
}

Task<> Client::refresh_node_directory() {
  while (true) {
    co_await sleep_for(kMinimumRefreshInterval);
    co_await router_.wait_until_directory_is_due(add_jitter(kNodeDirectoryRefreshInterval));
    // After a failure the known directory and revocations stay in use.
    static_cast<void>(co_await fetch_node_directory(kNodeDirectoryRefreshInterval));
    static_cast<void>(co_await fetch_revocations(kRevocationTimeout));
  }
}

}  // namespace reelfs::client
