#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <array>
#include <functional>
#include <list>
#include <map>
#include <memory>
#include <span>

#include "metadata/lease/messages.h"
#include "metadata/options.h"
#include "protocol/leased_values.h"
#include "runtime/future.h"
#include "topology/shard_router.h"

namespace reelfs::gateway {

// Holds keys, and the values that they cover, for the clients of one lane. A shard sees one holder
// per lane however many clients there are, and recalls fan out here. Renewals involve only the
// shard on which the broker is registered.
class LeaseBroker {
 public:
  using RecallSender = std::function<void(RecallBatch)>;

  // The state at the start of a read that requests keys.
  struct ReadStart {
    metadata::BrokerId broker;
    uint64_t recall_count = 0;
  };

  // Registers its handlers for the shards' requests with the router's endpoint.
  LeaseBroker(ShardRouter& router, const metadata::Options& options);

  // Fails with kUnavailable at the limit of holders; the client then reads without its cache.
  Task<Result<RecallBatch>> renew_lease(RenewLeaseRequest request, RecallSender send_recalls);
  void acknowledge_recalls(const AcknowledgeRecallsRequest& request);
  // Passes the release on to the registry of another broker.
  Task<Result<rpc::Empty>> forward_release(ReleaseLeaseRequest request);
  // Grants nothing from now on, recalls all keys, and ends the registration, so that no change
  // waits for this broker's leases after the process has exited.
  Task<> release_registration();

  [[nodiscard]] bool has_holder(LeaseHolder holder) const { return find_holder(holder) != nullptr; }
  // False until the first confirmation. Keys may be requested only after it.
  [[nodiscard]] bool is_registered() const {
    return id_.incarnation != metadata::BrokerIncarnation();
  }
  // Returns the outcome of a confirmation of the registration that has not started yet.
  Future<Result<metadata::BrokerIncarnation>> request_confirmation();
  // Returns true if a confirmation shows within `timeout` that the values were current at the call.
  Task<bool> confirm_values(Duration timeout);
  // Of the last successful one. For kLeaseDuration from then, nothing that a held
  // LeaseScope::kSubtree key covers can change, even if the broker is fenced.
  [[nodiscard]] TimePoint get_confirmation_start_time() const { return confirmation_start_time_; }
  [[nodiscard]] bool holds_key(const LeaseKey& key) const { return keys_.contains(key); }

  [[nodiscard]] ReadStart begin_read() const { return {id_, recall_count_}; }
  // Records that `shards` have granted `key`. Returns false if a recall may have overtaken the
  // grant.
  bool accept_grant(const ReadStart& start, const LeaseKey& key, std::span<const ShardId> shards);
  // Values may be stored under the keys that were just accepted. They are current only for a
  // holder whose lease is valid, or after confirm_values.
  [[nodiscard]] LeasedValues& get_values() { return values_; }
  // Returns the names of `directory` whose path keys the broker has and `holder` lacks. Returns
  // none if the broker has more than `name_limit` names.
  [[nodiscard]] std::vector<EntryName> list_ungranted_subdirectories(InodeId directory,
                                                                     LeaseHolderId holder,
                                                                     size_t name_limit) const;
  // Passes accepted `keys` on. Returns nothing if `holder` is unknown.
  std::optional<LeaseGrant> grant_keys(LeaseHolder holder, std::span<const LeaseKey> keys,
                                       LeaseGrant grant = {});

 private:
  struct Holder {
    [[nodiscard]] uint64_t get_recall_count() const {
      return recalls.first_index + recalls.keys.size();
    }

    // The unacknowledged ones.
    RecallBatch recalls{LeaseEpoch(get_loop().generate_random())};
    uint64_t acknowledged_count = 0;
    size_t key_count = 0;
    TimePoint expiry;
    RecallSender send_recalls;
    WaitList acknowledgments;
  };

  struct HeldKey {
    absl::InlinedVector<ShardId, 2> shards;
    absl::btree_set<LeaseHolderId> holders;
    // In keys_with_values_.
    std::optional<std::list<LeaseKey>::iterator> value_position;
  };

  struct ExpectedAcknowledgment {
    std::shared_ptr<Holder> holder;
    uint64_t recall_count = 0;
    // A later renewal delivers the recall, so it does not postpone this.
    TimePoint expiry;
  };

  // From `begin` to before `end`. By default, all keys.
  struct KeyRange {
    [[nodiscard]] bool is_before_end(const LeaseKey& key) const { return !end || key < *end; }

    LeaseKey begin;
    std::optional<LeaseKey> end;
  };

  // Keys that have been taken from holders, which each get one message.
  struct Revocation {
    std::vector<LeaseKey> keys;
    absl::btree_map<LeaseHolderId, std::vector<LeaseKey>> keys_by_holder;
    size_t grant_count = 0;
  };

  static constexpr size_t kRecallBucketCount = 1024;

  [[nodiscard]] Holder* find_holder(LeaseHolder holder) const;
  Task<> run_confirmations();
  [[nodiscard]] ShardId choose_registry_shard() const;
  Task<Result<rpc::Empty>> serve_recall(metadata::RecallKeyRequest request);
  Task<Result<std::vector<LeaseKey>>> list_held_keys(metadata::ListHeldKeysRequest request);
  Task<Status> wait_for_ended_incarnation(metadata::BrokerIncarnation incarnation);
  // Waits for the revocations of the keys in `range` that are in progress.
  Task<> wait_for_revocations(KeyRange range);
  // Between its batches, the lane serves requests and empties its send buffers.
  Task<> revoke_keys(KeyRange range);
  void remove_key(const LeaseKey& key, Revocation& revocation);
  // Requires that the holders of `revocation` were just removed from HeldKey::holders.
  void recall_from_holders(Revocation revocation);
  Task<> wait_for_acknowledgments(std::vector<LeaseKey> keys,
                                  std::vector<ExpectedAcknowledgment> expected);
  void record_value_use(const LeaseKey& key, HeldKey& held);
  void evict_values();
  void evict_keys();
  LeaseHolderId choose_evicted_holder();
  void remove_holders(Duration minimum_idle_time);

  ShardRouter& router_;
  size_t holder_limit_;
  size_t grant_limit_;
  size_t value_byte_limit_;
  metadata::BrokerId id_;
  bool is_stopping_ = false;
  // The earlier incarnations of this process, with the end of their clients' leases.
  absl::flat_hash_map<metadata::BrokerIncarnation, TimePoint> ended_incarnations_;
  // Set while renewals wait for a confirmation that has not started.
  std::optional<Future<Result<metadata::BrokerIncarnation>>> next_confirmation_;
  TimePoint confirmation_start_time_ = TimePoint::min();
  // The holders of those renewals.
  std::vector<LeaseHolderId> renewing_holders_;
  WaitList renewal_arrivals_;
  // Unlike a renewal, a read makes the next confirmation start as soon as the previous one ends.
  bool has_waiting_read_ = false;
  WaitList read_arrivals_;
  absl::flat_hash_map<LeaseHolderId, std::shared_ptr<Holder>> holders_;
  // The sum of the sizes of Holder::recalls, which grant_limit_ also bounds.
  size_t queued_recall_count_ = 0;
  TimePoint next_holder_removal_time_;
  absl::btree_map<LeaseKey, HeldKey> keys_;
  // The number of keys_ that a shard has granted in a directory.
  absl::btree_map<std::pair<ShardId, InodeId>, uint32_t> key_counts_;
  // The sum of the sizes of HeldKey::holders.
  size_t grant_count_ = 0;
  LeaseKey last_evicted_key_;
  // The holder with the most keys, and the visits of keys until that is determined again.
  LeaseHolderId evicted_holder_;
  size_t remaining_visit_count_ = 0;
  LeasedValues values_;
  // The keys that may have values. The least recently used is first.
  std::list<LeaseKey> keys_with_values_;
  // The keys that clients may still use after their revocation.
  std::multimap<LeaseKey, Future<rpc::Empty>> revocations_;
  // The recalls from shards, and that count at the last recall by a hash of the key or the shard.
  uint64_t recall_count_ = 0;
  std::array<uint64_t, kRecallBucketCount> last_recall_counts_{};
  TaskScope tasks_;
};

}  // namespace reelfs::gateway
