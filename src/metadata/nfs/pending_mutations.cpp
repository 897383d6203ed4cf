#include "metadata/nfs/pending_mutations.h"

#include "base/hash.h"
#include "metadata/leader_context.h"
#include "metadata/request_records.h"
#include "runtime/wait_for_all.h"

namespace reelfs::metadata::nfs {
namespace {

constexpr Duration kFencePollInterval = 50ms;
constexpr size_t kMutationsPerFence = 256;

Key make_mutation_key(SessionId client, uint64_t id_hash) {
  return {Table::kNfsPendingMutation, client.value, id_hash};
}

}  // namespace

Task<Status> PendingMutations::load_mutations() {
  CO_ASSIGN_OR_RETURN(const auto rows, co_await leader_.scan_table(Table::kNfsPendingMutation));
  for (const storage::Row& row : rows) {
    entries_[{SessionId(Key::parse_integer(row.key, 0)), Key::parse_integer(row.key, 1)}] = {
        storage::decode_row<RefuseRequest>(row.value), get_loop().get_time()};
  }
  co_return Status();
}

Task<> PendingMutations::run_timeouts() {
  while (true) {
    while (entries_.empty()) co_await first_entry_waiter_.wait();
    co_await sleep_for(kFencePollInterval);
    const TimePoint now = get_loop().get_time();
    std::vector<std::vector<MutationKey>> batches;
    for (auto& [key, entry] : entries_) {
      if (entry.deadline > now) continue;
      // An entry remains only if its fence fails, and is then fenced again.
      entry.deadline = now + kDefaultShardTimeout;
      if (batches.empty() || batches.back().size() == kMutationsPerFence) batches.emplace_back();
      batches.back().push_back(key);
    }
    for (std::vector<MutationKey>& keys : batches)
      leader_.spawn_task(fence_mutations(std::move(keys)));
  }
}

Task<Status> PendingMutations::fence_mutations(std::vector<MutationKey> keys) {
  std::erase_if(keys, [&](const MutationKey& key) { return !entries_.contains(key); });
  std::vector<Task<Result<rpc::Empty>>> calls;
  calls.reserve(keys.size());
  for (const MutationKey& key : keys)
    calls.push_back(send_refusal(leader_.get_router(), directory_router_, entries_.at(key).fence));
  const std::vector<Result<rpc::Empty>> replies = co_await wait_for_all(std::move(calls));
  CO_RETURN_IF_ERROR(co_await leader_.get_leadership().evaluate_step([&](storage::View& view) {
    for (size_t index = 0; index < keys.size(); ++index) {
      if (!has_transient_error(replies[index]) && entries_.erase(keys[index]) > 0)
        view.erase_row(make_mutation_key(keys[index].first, keys[index].second));
    }
    return Status();
  }));
  const auto failure = std::ranges::find_if(replies, has_transient_error<rpc::Empty>);
  co_return failure == replies.end() ? Status() : make_error(ErrorCode::kConflict);
}

Task<Result<SessionRecord>> PendingMutations::handle_request(CreateNfsSessionRequest request) {
  CO_ASSIGN_OR_RETURN(SessionRecord session, co_await clients_.handle_request(request));
  if (session.id.generation > 1) co_return session;
  std::vector<Task<Result<ConnectionEpoch>>> attachments;
  for (const SessionId boot : clients_.list_other_boots(request.client))
    attachments.push_back(handle_request(AttachConnectionRequest{boot}));
  for (const Result<ConnectionEpoch>& epoch : co_await wait_for_all(std::move(attachments))) {
    if (!has_error(epoch, ErrorCode::kSessionExpired)) CO_RETURN_IF_ERROR(epoch);
  }
  co_return session;
}

Task<Result<ConnectionEpoch>> PendingMutations::handle_request(AttachConnectionRequest request) {
  CO_ASSIGN_OR_RETURN(const ConnectionEpoch epoch,
                      co_await leader_.get_leadership().execute_step([&](storage::View& view) {
                        return clients_.advance_connection_epoch(view, request.client);
                      }));
  std::vector<MutationKey> keys;
  for (auto position = entries_.lower_bound({request.client, 0});
       position != entries_.end() && position->first.first == request.client; ++position) {
    if (position->second.compound != request.compound) keys.push_back(position->first);
  }
  if (!keys.empty()) CO_RETURN_IF_ERROR(co_await fence_mutations(std::move(keys)));
  co_return epoch;
}

Task<Result<ConnectionEpoch>> PendingMutations::handle_request(AnnounceMutationRequest request) {
  const MutationKey key{request.id.session, compute_keyed_hash({}, encode_value(request.id))};
  const RefuseRequest fence{request.id, request.target, make_error(NfsStatus::kDelay).value()};
  const auto add_entry = [&](storage::View& view) {
    const Result<ConnectionEpoch> epoch = clients_.get_connection_epoch(view, key.first);
    if (epoch && *epoch == request.epoch) {
      view.put_row(make_mutation_key(key.first, key.second), fence);
      entries_[key] = {fence, get_loop().get_time() + request.timeout, request.compound};
      first_entry_waiter_.notify_all();
    }
    return epoch;
  };
  co_return co_await leader_.get_leadership().execute_step(add_entry);
}

}  // namespace reelfs::metadata::nfs
