#include "gateway/lease_broker.h"

#include <algorithm>

#include "runtime/test_hooks.h"
#include "runtime/wait_for_all.h"

namespace reelfs::gateway {
namespace {

constexpr Duration kBrokerCleanupInterval = 5s;
// A lease that takes this long to obtain is of little use to its holder.
constexpr Duration kGrantTimeout = kLeaseDuration / 4;

}  // namespace

LeaseBroker::LeaseBroker(ShardRouter& router, const metadata::Options& options)
    : router_(router),
      holder_limit_(options.lease_holder_limit),
      lease_limit_(options.lease_limit),
      address_{router.get_own_node(), router.get_endpoint().get_lane().value(),
               get_loop().generate_random()},
      grants_([this](LeaseKey key) { return fetch_grant(key); }),
      recalls_([this](LeaseKey key) { return recall_from_holders(key); }) {
  register_recall_handler<LeaseScope::kContent>();
  register_recall_handler<LeaseScope::kPath>();
  tasks_.spawn_task(remove_expired_state());
}

template <LeaseScope kScope>
void LeaseBroker::register_recall_handler() {
  using Request = metadata::RecallLeaseRequest<kScope>;
  router_.get_endpoint().register_handler<Request>(
      PeerRole::kNode, [this](Request request, rpc::CallContext) {
        return recall_lease({request.directory, kScope}, request.incarnation);
      });
}

Task<Result<std::optional<LeaseGrant>>> LeaseBroker::acquire_lease(LeaseHolderId holder,
                                                                   LeaseKey key) {
  CO_RETURN_IF_ERROR(check_holder_limit(holder));
  if (lease_count_ >= lease_limit_) {
    co_return make_error(ErrorCode::kUnavailable, "the lane has the maximum of {} leases",
                         lease_limit_);
  }
  // The client is noted first, because a recall can overtake the shard's reply.
  const TimePoint expiry = get_loop().get_time() + kLeaseExpiryWait;
  find_or_add_holder(holder)->expiry = expiry;
  if (expiries_[key].insert_or_assign(holder, expiry).second) ++lease_count_;
  co_return co_await grants_.read_value(key);
}

Task<Result<std::optional<metadata::PartitionLease>>> LeaseBroker::lease_partition(LeaseKey key,
                                                                                   ShardId shard) {
  return visit_lease_scope(key.scope, [&]<LeaseScope kScope> {
    return router_.call_leader(
        shard, metadata::LeasePartitionRequest<kScope>{key.directory, address_}, kGrantTimeout);
  });
}

Task<Result<std::optional<LeaseGrant>>> LeaseBroker::fetch_grant(LeaseKey key) {
  CO_ASSIGN_OR_RETURN(const std::optional<metadata::PartitionLease> home,
                      co_await lease_partition(key, get_home_shard(key.directory)));
  if (!home) co_return std::nullopt;
  LeaseGrant grant{{home->epoch}, home->permissions};
  std::vector<Task<Result<std::optional<metadata::PartitionLease>>>> calls;
  calls.reserve(home->other_shards.size());
  for (const ShardId shard : home->other_shards) calls.push_back(lease_partition(key, shard));
  for (const auto& lease : co_await wait_for_all(std::move(calls))) {
    if (!lease.has_value() || !*lease) co_return std::nullopt;
    grant.epochs.push_back((*lease)->epoch);
  }
  co_return grant;
}

Task<Result<std::vector<LeaseRecall>>> LeaseBroker::poll_recalls(PollRecallsRequest request) {
  CO_RETURN_IF_ERROR(check_holder_limit(request.holder));
  const std::shared_ptr<Holder> holder = find_or_add_holder(request.holder);
  holder->has_left |= request.is_final;
  std::ranges::sort(request.acknowledged_recalls);
  std::erase_if(holder->recalls, [&](const PendingRecall& pending) {
    if (!request.is_final &&
        !std::ranges::binary_search(request.acknowledged_recalls, pending.recall.id)) {
      return false;
    }
    if (--pending.progress->remaining_count == 0) pending.progress->completion.notify_all();
    return true;
  });
  if (holder->recalls.empty() && !holder->has_left) {
    co_await holder->polls.wait_for(PollRecallsRequest::kMaximumWait);
  }
  std::vector<LeaseRecall> recalls;
  recalls.resize(std::min(holder->recalls.size(), PollRecallsRequest::kMaximumRecallCount));
  for (size_t index = 0; index < recalls.size(); ++index)
    recalls[index] = holder->recalls[index].recall;
  co_return recalls;
}

Task<Result<rpc::Empty>> LeaseBroker::recall_lease(LeaseKey key, uint64_t incarnation) {
  if (incarnation != address_.incarnation) {
    co_return make_error(ErrorCode::kUnavailable, "the gateway has restarted since the grant");
  }
  co_return co_await recalls_.read_value(key);
}

Task<rpc::Empty> LeaseBroker::recall_from_holders(LeaseKey key) {
  const auto node = expiries_.extract(key);
  if (!node) co_return rpc::Empty();
  lease_count_ -= node.mapped().size();
  const TimePoint now = get_loop().get_time();
  const LeaseRecall recall{RecallId(get_loop().generate_random()), key.directory};
  const auto progress = std::make_shared<RecallProgress>();
  TimePoint last_expiry = now;
  for (const auto& [id, expiry] : node.mapped()) {
    if (expiry <= now) continue;
    const std::shared_ptr<Holder> holder = find_or_add_holder(id);
    if (holder->has_left) continue;
    holder->recalls.push_back({recall, progress, expiry});
    holder->polls.notify_all();
    ++progress->remaining_count;
    last_expiry = std::max(last_expiry, expiry);
  }
  if (progress->remaining_count > 0 && !is_bug_planted("lease.gateway_skips_wait") &&
      !co_await progress->completion.wait_for(last_expiry - now)) {
    record_coverage("lease.holder_expiry_awaited");
  }
  co_return rpc::Empty();
}

Status LeaseBroker::check_holder_limit(LeaseHolderId id) const {
  if (holders_.size() < holder_limit_ || holders_.contains(id)) return {};
  return make_error(ErrorCode::kUnavailable, "the lane has the maximum of {} lease holders",
                    holder_limit_);
}

std::shared_ptr<LeaseBroker::Holder> LeaseBroker::find_or_add_holder(LeaseHolderId id) {
  std::shared_ptr<Holder>& holder = holders_[id];
  if (!holder) {
    holder = std::make_shared<Holder>();
    cleanup_.notify_all();
  }
  return holder;
}

Task<> LeaseBroker::remove_expired_state() {
  while (true) {
    if (holders_.empty() && expiries_.empty()) co_await cleanup_.wait();
    co_await sleep_for(kBrokerCleanupInterval);
    const TimePoint now = get_loop().get_time();
    absl::erase_if(holders_, [now](const auto& holder) {
      return holder.second->expiry < now && holder.second.use_count() == 1;
    });
    for (const auto& [id, holder] : holders_) {
      // A holder that renews its leases and never acknowledges would otherwise collect recalls.
      std::erase_if(holder->recalls, [now](const PendingRecall& pending) {
        return pending.expiry + kBrokerCleanupInterval < now;
      });
    }
    for (auto& [key, expiries] : expiries_) {
      lease_count_ -=
          absl::erase_if(expiries, [now](const auto& expiry) { return expiry.second < now; });
    }
    absl::erase_if(expiries_, [](const auto& directory) { return directory.second.empty(); });
  }
}

}  // namespace reelfs::gateway
