#include "gateway/lease/lease_broker.h"

#include <algorithm>

#include "base/hash.h"
#include "runtime/test_hooks.h"

namespace reelfs::gateway {
namespace {

// Renewals share a confirmation. A client would probe a connection that is silent for twice this.
constexpr Duration kConfirmationInterval = 20ms;
constexpr Duration kRegistrationReleaseTimeout = 500ms;
// A batch of revocations ends at either limit.
constexpr size_t kRevocationKeyLimit = 256;
constexpr size_t kRevocationGrantLimit = 4096;
constexpr size_t kRegistryCandidateCount = 16;
constexpr size_t kMaximumEndedIncarnationCount = 4096;
// A key needs several times the memory of a grant.
constexpr size_t kMaximumKeyCount = size_t{1} << 18;
// Bounds the delay of one request. A holder's keys can be far apart, so the limits can be exceeded
// by a few keys meanwhile.
constexpr size_t kMinimumEvictionVisitCount = 1024;
constexpr size_t kEvictionVisitsPerHolder = 4;
// A client that is idle for longer, or has more unacknowledged recalls, loses its cache.
constexpr Duration kHolderRetention = 60min;
constexpr size_t kMaximumRecallsOfIdleHolder = 1024;

Error make_stopping_error() {
  return {ErrorCode::kUnavailable, "the node is stopping, and grants no lease"};
}

uint32_t hash_lease_key(const LeaseKey& key) { return compute_crc32c(encode_value(key)); }

}  // namespace

LeaseBroker::LeaseBroker(ShardRouter& router, const metadata::Options& options)
    : router_(router),
      holder_limit_(options.lease_holder_limit),
      grant_limit_(options.lease_limit),
      value_byte_limit_(options.leased_value_bytes),
      id_{router.get_own_node(), router.get_endpoint().get_lane().value()} {
  router_.get_endpoint().register_handler<metadata::RecallKeyRequest>(
      PeerRole::kNode, [this](metadata::RecallKeyRequest request, rpc::CallContext) {
        return serve_recall(std::move(request));
      });
  router_.get_endpoint().register_handler<metadata::ListHeldKeysRequest>(
      PeerRole::kNode, [this](metadata::ListHeldKeysRequest request, rpc::CallContext) {
        return list_held_keys(request);
      });
  tasks_.spawn_task(run_confirmations());
}

Task<Result<RecallBatch>> LeaseBroker::renew_lease(RenewLeaseRequest request,
                                                   RecallSender send_recalls) {
  const TimePoint arrival_time = get_loop().get_time();
  acknowledge_recalls({request.holder, request.acknowledged_count});
  if (!has_holder(request.holder) || !is_bug_planted("lease.renewal_skips_confirmation")) {
    renewing_holders_.push_back(request.holder.id);
    CO_ASSIGN_OR_RETURN(const metadata::BrokerIncarnation incarnation,
                        co_await request_confirmation().get_value());
    // The registry lists the holder only under that incarnation.
    if (incarnation != id_.incarnation) co_return make_error(ErrorCode::kUnavailable);
  }
  if (is_stopping_) co_return make_error(make_stopping_error());
  if (!holders_.contains(request.holder.id)) {
    if (holders_.size() >= holder_limit_) remove_holders(Duration());
    if (holders_.size() >= holder_limit_) {
      co_return make_error(ErrorCode::kUnavailable, "the lane has the maximum of {} lease holders",
                           holder_limit_);
    }
    holders_.emplace(request.holder.id, std::make_shared<Holder>());
  }
  Holder& holder = *holders_.at(request.holder.id);
  holder.expiry = std::max(holder.expiry, arrival_time + kLeaseExpiryWait);
  holder.send_recalls = std::move(send_recalls);
  if (is_bug_planted("lease.renewal_omits_recalls"))
    co_return RecallBatch{holder.recalls.epoch, holder.recalls.first_index};
  RecallBatch batch = holder.recalls;
  if (router_.get_map().feature_version >= kFeatureVersion5)
    batch.registration = {id_.registry_shard, id_.incarnation.value};
  co_return batch;
}

Task<Result<rpc::Empty>> LeaseBroker::forward_release(ReleaseLeaseRequest request) {
  const auto [shard, incarnation] = request.registration;
  if (router_.get_map().find_shard(shard) == nullptr || shard == kControllerShard)
    co_return make_error(ErrorCode::kInvalidArgument, "registry_shard={} is unknown", shard);
  co_return co_await router_.call_leader(
      shard,
      metadata::ReleaseHolderRequest{metadata::BrokerIncarnation(incarnation), request.holder.id},
      kLeaseDuration);
}

void LeaseBroker::acknowledge_recalls(const AcknowledgeRecallsRequest& request) {
  Holder* holder = find_holder(request.holder);
  if (holder == nullptr) return;
  auto& [epoch, first_index, keys, registration] = holder->recalls;
  const uint64_t count = request.is_final
                             ? holder->get_recall_count()
                             : std::min(request.acknowledged_count, holder->get_recall_count());
  if (count < first_index) return;
  keys.erase(keys.begin(), keys.begin() + static_cast<ptrdiff_t>(count - first_index));
  queued_recall_count_ -= count - first_index;
  holder->acknowledged_count = first_index = count;
  holder->acknowledgments.notify_all();
  if (request.is_final) holders_.erase(request.holder.id);
}

Task<> LeaseBroker::release_registration() {
  is_stopping_ = true;
  if (!is_registered()) co_return;
  const metadata::FenceBrokerRequest release{.broker = id_, .is_forced = true, .is_released = true};
  co_await revoke_keys({});
  if (!is_bug_planted("lease.release_skips_wait")) co_await wait_for_revocations({});
  // A confirmation in flight may have replaced id_, which forgets keys without recalling them.
  if (id_ != release.broker) co_return;
  record_coverage("lease.registration_released");
  static_cast<void>(co_await router_.call_leader(release.broker.registry_shard, release,
                                                 kRegistrationReleaseTimeout));
}

bool LeaseBroker::accept_grant(const ReadStart& start, const LeaseKey& key,
                               std::span<const ShardId> shards) {
  if (start.broker != id_ || is_stopping_) return false;
  const auto was_recalled = [&](uint32_t hash) {
    return last_recall_counts_[hash % kRecallBucketCount] > start.recall_count;
  };
  if (was_recalled(hash_lease_key(key)) ||
      (!key.name.empty() && was_recalled(hash_lease_key(metadata::make_mark(key)))) ||
      std::ranges::any_of(shards, was_recalled, &ShardId::value)) {
    record_coverage("lease.shard_grant_overtaken");
    if (!is_bug_planted("lease.gateway_keeps_overtaken_grant")) return false;
  }
  evict_values();
  evict_keys();
  HeldKey& held = keys_[key];
  record_value_use(key, held);
  for (const ShardId shard : shards) {
    if (std::ranges::count(held.shards, shard) > 0) continue;
    held.shards.push_back(shard);
    ++key_counts_[{shard, key.directory}];
  }
  return true;
}

std::vector<EntryName> LeaseBroker::list_ungranted_subdirectories(InodeId directory,
                                                                  LeaseHolderId holder,
                                                                  size_t name_limit) const {
  std::vector<EntryName> names;
  size_t name_count = 0;
  for (auto held = keys_.upper_bound({directory, LeaseScope::kPath});
       held != keys_.end() && held->first.directory == directory; ++held) {
    if (++name_count > name_limit) return {};
    if (!held->second.holders.contains(holder)) names.push_back({directory, held->first.name});
  }
  return names;
}

std::optional<LeaseGrant> LeaseBroker::grant_keys(LeaseHolder holder,
                                                  std::span<const LeaseKey> keys,
                                                  LeaseGrant grant) {
  Holder* state = find_holder(holder);
  // In a damaged tree, an inode's type can differ from that under which it was leased.
  const auto is_held = [this](const LeaseKey& key) { return keys_.contains(key); };
  if (state == nullptr || !std::ranges::all_of(keys, is_held)) return std::nullopt;
  for (const LeaseKey& key : keys) {
    HeldKey& held = keys_.at(key);
    record_value_use(key, held);
    if (!held.holders.insert(holder.id).second) continue;
    ++grant_count_;
    ++state->key_count;
  }
  grant.recall_count = state->get_recall_count();
  evict_keys();
  return grant;
}

LeaseBroker::Holder* LeaseBroker::find_holder(LeaseHolder holder) const {
  const auto state = holders_.find(holder.id);
  if (state == holders_.end() || state->second->recalls.epoch != holder.epoch) return nullptr;
  return state->second.get();
}

Future<Result<metadata::BrokerIncarnation>> LeaseBroker::request_confirmation() {
  if (!next_confirmation_) next_confirmation_.emplace();
  auto confirmation = *next_confirmation_;
  renewal_arrivals_.notify_all();
  return confirmation;
}

Task<bool> LeaseBroker::confirm_values(Duration timeout) {
  if (is_bug_planted("lease.read_skips_confirmation")) co_return true;
  const metadata::BrokerIncarnation incarnation = id_.incarnation;
  const auto confirmation = request_confirmation();
  has_waiting_read_ = true;
  read_arrivals_.notify_all();
  if (!co_await confirmation.wait_for(timeout)) co_return false;
  co_return co_await confirmation.get_value() == incarnation;
}

Task<> LeaseBroker::run_confirmations() {
  bool has_registry = false;
  uint64_t registered_recovery_nonce = 0;
  while (true) {
    if (!next_confirmation_) co_await renewal_arrivals_.wait();
    const auto confirmation = std::exchange(next_confirmation_, std::nullopt).value();
    std::optional holders = std::exchange(renewing_holders_, {});
    if (router_.get_map().feature_version < kFeatureVersion5) holders.reset();
    has_waiting_read_ = false;
    // A confirmation would replace the released registration.
    if (is_stopping_) {
      confirmation.set_value(make_error(make_stopping_error()));
      continue;
    }
    const TimePoint start_time = get_loop().get_time();
    metadata::BrokerId id = id_;
    const uint64_t recovery_nonce = router_.get_map().recovery_nonce;
    if (recovery_nonce != registered_recovery_nonce) id.incarnation = {};
    if (!has_registry) id.registry_shard = choose_registry_shard();
    const Result<metadata::BrokerIncarnation> incarnation = co_await router_.call_leader(
        id.registry_shard, metadata::ConfirmBrokerRequest{id, std::move(holders)});
    has_registry = incarnation.has_value();
    if (incarnation && *incarnation != id_.incarnation) {
      if (ended_incarnations_.size() >= kMaximumEndedIncarnationCount) ended_incarnations_.clear();
      ended_incarnations_[id_.incarnation] = get_loop().get_time() + kLeaseExpiryWait;
      id.incarnation = *incarnation;
      id_ = id;
      registered_recovery_nonce = recovery_nonce;
      holders_.clear();
      keys_.clear();
      key_counts_.clear();
      keys_with_values_.clear();
      grant_count_ = 0;
      queued_recall_count_ = 0;
      values_ = {};
    }
    if (incarnation) confirmation_start_time_ = start_time;
    confirmation.set_value(incarnation);
    if (start_time >= next_holder_removal_time_) {
      next_holder_removal_time_ = start_time + kHolderRetention / 4;
      remove_holders(kHolderRetention);
    }
    const Duration delay =
        std::max(start_time + kConfirmationInterval - get_loop().get_time(), Duration());
    if (!incarnation) {
      co_await sleep_for(delay);
    } else if (!has_waiting_read_) {
      co_await read_arrivals_.wait_for(delay);
    }
  }
}

// The registry is needed when this node has failed, so it should not share that failure.
ShardId LeaseBroker::choose_registry_shard() const {
  const ClusterMap& map = router_.get_map();
  const auto get_outer_domain = [&](NodeId node) {
    const NodeInfo* info = map.find_node(node);
    const std::string_view domain = info != nullptr ? std::string_view(info->failure_domain) : "";
    return domain.substr(0, domain.find('/'));
  };
  const auto shares_failures = [&, domain = get_outer_domain(id_.node)](NodeId node) {
    return node == id_.node || (!domain.empty() && get_outer_domain(node) == domain);
  };
  std::array<const ShardInfo*, kRegistryCandidateCount> candidates{};
  for (auto& shard : candidates) {
    shard = &map.shards[get_loop().generate_random() % map.shards.size()];
    // A shard that is being created may still be abandoned, and could then fence nobody.
    if (shard->is_abandoned || (!shard->accepts_directories && !shard->initial_disks.empty()))
      shard = map.find_shard(kRootShard);
  }
  const auto get_cost = [&](const ShardInfo* shard) {
    return std::tuple(!router_.is_shard_reachable(shard->id),
                      !shard->replicas.empty() && shares_failures(shard->replicas.front()),
                      std::ranges::count_if(shard->replicas, shares_failures));
  };
  return std::ranges::min(candidates, {}, get_cost)->id;
}

Task<Result<rpc::Empty>> LeaseBroker::serve_recall(metadata::RecallKeyRequest request) {
  const LeaseKey& key = request.key;
  KeyRange range{key, key};
  if (request.includes_named_keys) {
    range.end->scope = static_cast<LeaseScope>(static_cast<int>(key.scope) + 1);
  } else {
    range.end->name.push_back('\0');
  }
  if (request.incarnation == id_.incarnation) {
    last_recall_counts_[hash_lease_key(key) % kRecallBucketCount] = ++recall_count_;
    co_await revoke_keys(range);
  }
  // A new incarnation forgets keys without recalling them, also between two batches.
  if (request.incarnation != id_.incarnation) {
    CO_RETURN_IF_ERROR(co_await wait_for_ended_incarnation(request.incarnation));
    co_return rpc::Empty();
  }
  co_await wait_for_revocations(std::move(range));
  co_return rpc::Empty();
}

Task<Result<std::vector<LeaseKey>>> LeaseBroker::list_held_keys(
    metadata::ListHeldKeysRequest request) {
  std::vector<LeaseKey> keys;
  if (request.incarnation != id_.incarnation) {
    CO_RETURN_IF_ERROR(co_await wait_for_ended_incarnation(request.incarnation));
    co_return keys;
  }
  // Discards the grants of earlier leaders that are still in flight.
  last_recall_counts_[request.shard.value % kRecallBucketCount] = ++recall_count_;
  for (auto count = key_counts_.lower_bound({request.shard, InodeId()});
       count != key_counts_.end() && count->first.first == request.shard; ++count) {
    const InodeId directory = count->first.second;
    for (auto held = keys_.lower_bound({directory});
         held != keys_.end() && held->first.directory == directory; ++held) {
      record_coverage("lease.held_key_visited");
      if (std::ranges::count(held->second.shards, request.shard) > 0) keys.push_back(held->first);
    }
  }
  co_await wait_for_revocations({});
  if (is_bug_planted("lease.keys_outlast_leader")) keys.clear();
  co_return keys;
}

// The caller cannot fence the incarnation if it ended because its registry shard has no majority.
Task<Status> LeaseBroker::wait_for_ended_incarnation(metadata::BrokerIncarnation incarnation) {
  const auto ended = ended_incarnations_.find(incarnation);
  if (ended == ended_incarnations_.end())
    co_return make_error(ErrorCode::kNotFound, "broker incarnation {} has ended", incarnation);
  co_await sleep_for(std::max(ended->second - get_loop().get_time(), Duration()));
  co_return Status();
}

// Includes those of evictions, of other partitions and of earlier leaders.
Task<> LeaseBroker::wait_for_revocations(KeyRange range) {
  std::vector<Future<rpc::Empty>> completions;
  for (auto revocation = revocations_.lower_bound(range.begin);
       revocation != revocations_.end() && range.is_before_end(revocation->first); ++revocation) {
    completions.push_back(revocation->second);
  }
  for (const Future<rpc::Empty>& completion : completions) co_await completion.get_value();
}

Task<> LeaseBroker::revoke_keys(KeyRange range) {
  Revocation revocation;
  for (auto held = keys_.lower_bound(range.begin);
       held != keys_.end() && range.is_before_end(held->first);
       held = keys_.lower_bound(range.begin)) {
    range.begin = held->first;
    if (revocation.keys.size() < kRevocationKeyLimit &&
        revocation.grant_count < kRevocationGrantLimit) {
      remove_key(range.begin, revocation);
    } else {
      recall_from_holders(std::exchange(revocation, {}));
      co_await sleep_for(Duration());
    }
  }
  recall_from_holders(std::move(revocation));
}

void LeaseBroker::remove_key(const LeaseKey& key, Revocation& revocation) {
  const auto node = keys_.extract(key);
  const HeldKey& held = node.mapped();
  values_.erase_key(node.key());
  if (held.value_position) keys_with_values_.erase(*held.value_position);
  for (const ShardId shard : held.shards) {
    const auto count = key_counts_.find({shard, node.key().directory});
    if (--count->second == 0) key_counts_.erase(count);
  }
  revocation.keys.push_back(node.key());
  revocation.grant_count += held.holders.size();
  for (const LeaseHolderId id : held.holders) revocation.keys_by_holder[id].push_back(node.key());
}

void LeaseBroker::recall_from_holders(Revocation revocation) {
  grant_count_ -= revocation.grant_count;
  std::vector<ExpectedAcknowledgment> expected;
  for (auto& [id, keys] : revocation.keys_by_holder) {
    const auto iterator = holders_.find(id);
    if (iterator == holders_.end()) continue;
    Holder& holder = *iterator->second;
    // A removed holder leaves its id in the keys, and can return with it.
    holder.key_count -= std::min(holder.key_count, keys.size());
    record_coverage("lease.recall_batch_sent");
    holder.send_recalls({holder.recalls.epoch, holder.get_recall_count(), keys});
    queued_recall_count_ += keys.size();
    std::ranges::move(keys, std::back_inserter(holder.recalls.keys));
    const bool is_idle = holder.expiry <= get_loop().get_time();
    if (!is_idle) expected.push_back({iterator->second, holder.get_recall_count(), holder.expiry});
    if ((is_idle && holder.recalls.keys.size() > kMaximumRecallsOfIdleHolder) ||
        queued_recall_count_ > grant_limit_ || should_force_path("lease.overflow_recalls")) {
      queued_recall_count_ -= holder.recalls.keys.size();
      holder.recalls = {LeaseEpoch(get_loop().generate_random()), holder.get_recall_count()};
    }
  }
  if (!expected.empty() && !is_bug_planted("lease.gateway_skips_wait"))
    tasks_.spawn_task(wait_for_acknowledgments(std::move(revocation.keys), std::move(expected)));
}

Task<> LeaseBroker::wait_for_acknowledgments(std::vector<LeaseKey> keys,
                                             std::vector<ExpectedAcknowledgment> expected) {
  const Future<rpc::Empty> completion;
  std::vector<decltype(revocations_)::iterator> revocations;
  revocations.reserve(keys.size());
  for (LeaseKey& key : keys)
    revocations.push_back(revocations_.emplace(std::move(key), completion));
  for (const auto& [holder, recall_count, expiry] : expected) {
    while (holder->acknowledged_count < recall_count && get_loop().get_time() < expiry) {
      if (!co_await holder->acknowledgments.wait_for(expiry - get_loop().get_time()))
        record_coverage("lease.holder_expiry_awaited");
    }
  }
  completion.set_value({});
  for (const auto revocation : revocations) revocations_.erase(revocation);
}

void LeaseBroker::record_value_use(const LeaseKey& key, HeldKey& held) {
  if (held.value_position) {
    keys_with_values_.splice(keys_with_values_.end(), keys_with_values_, *held.value_position);
  } else {
    held.value_position = keys_with_values_.insert(keys_with_values_.end(), key);
  }
}

// The holders have their own copies, so they keep the key.
void LeaseBroker::evict_values() {
  while (!keys_with_values_.empty() &&
         (values_.get_byte_count() > value_byte_limit_ || should_force_path("lease.evict_value"))) {
    keys_.at(keys_with_values_.front()).value_position.reset();
    values_.erase_key(keys_with_values_.front());
    keys_with_values_.pop_front();
    record_coverage("lease.value_evicted_by_broker");
  }
}

// Hits in clients do not reach the broker, so it visits the keys in turn, whatever their use. Only
// the holder with the most keys loses them. A key without holders is dropped, unless the gateway
// itself uses it.
void LeaseBroker::evict_keys() {
  const auto exceeds_limit = [this] {
    return grant_count_ > grant_limit_ || keys_.size() > std::min(grant_limit_, kMaximumKeyCount);
  };
  // On average, the largest holder has at least one of every holders_.size() keys.
  const size_t visit_limit =
      kMinimumEvictionVisitCount + (kEvictionVisitsPerHolder * holders_.size());
  for (size_t visit_count = 0; visit_count < visit_limit && exceeds_limit(); ++visit_count) {
    const auto next = keys_.upper_bound(last_evicted_key_);
    auto& [key, held] = *(next != keys_.end() ? next : keys_.begin());
    last_evicted_key_ = key;
    grant_count_ -=
        absl::erase_if(held.holders, [this](LeaseHolderId id) { return !holders_.contains(id); });
    if (const LeaseHolderId holder = choose_evicted_holder(); held.holders.erase(holder) > 0) {
      record_coverage("lease.evicted_by_broker");
      recall_from_holders({.keys = {key}, .keys_by_holder = {{holder, {key}}}, .grant_count = 1});
    }
    if (Revocation unused; held.holders.empty() && key.scope != LeaseScope::kSubtree)
      remove_key(last_evicted_key_, unused);
  }
}

LeaseHolderId LeaseBroker::choose_evicted_holder() {
  if (remaining_visit_count_ == 0) {
    remaining_visit_count_ = holders_.size() + 1;
    std::pair<size_t, LeaseHolderId> largest;
    for (const auto& [id, holder] : holders_) largest = std::max(largest, {holder->key_count, id});
    evicted_holder_ = largest.second;
  }
  --remaining_visit_count_;
  return evicted_holder_;
}

void LeaseBroker::remove_holders(Duration minimum_idle_time) {
  const TimePoint now = get_loop().get_time();
  absl::erase_if(holders_, [&](const auto& holder) {
    if (holder.second->expiry + minimum_idle_time >= now) return false;
    queued_recall_count_ -= holder.second->recalls.keys.size();
    return true;
  });
}

}  // namespace reelfs::gateway
