#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <memory>
#include <vector>

#include "metadata/lease/messages.h"
#include "metadata/options.h"
#include "runtime/read_coalescer.h"
#include "topology/shard_router.h"

namespace reelfs::gateway {

// Holds leases for the clients of one lane. A shard sees one holder per lane, however many clients
// there are: concurrent acquisitions share a request, and recalls fan out here.
class LeaseBroker {
 public:
  // Registers its handler for recalls with the router's endpoint.
  LeaseBroker(ShardRouter& router, const metadata::Options& options);

  // At a limit, both fail with kUnavailable, and the client reads without its cache.
  Task<Result<std::optional<LeaseGrant>>> acquire_lease(LeaseHolderId holder, LeaseKey key);
  Task<Result<std::vector<LeaseRecall>>> poll_recalls(PollRecallsRequest request);

 private:
  // Counts the clients that have not acknowledged one recall.
  struct RecallProgress {
    size_t remaining_count = 0;
    WaitList completion;
  };

  struct PendingRecall {
    LeaseRecall recall;
    std::shared_ptr<RecallProgress> progress;
    // When the recalled lease ends by itself.
    TimePoint expiry;
  };

  struct Holder {
    std::vector<PendingRecall> recalls;
    // When the last lease that the client may have ends.
    TimePoint expiry;
    bool has_left = false;
    WaitList polls;
  };

  template <LeaseScope kScope>
  void register_recall_handler();
  Task<Result<std::optional<metadata::PartitionLease>>> lease_partition(LeaseKey key,
                                                                        ShardId shard);
  Task<Result<std::optional<LeaseGrant>>> fetch_grant(LeaseKey key);
  Task<Result<rpc::Empty>> recall_lease(LeaseKey key, uint64_t incarnation);
  Task<rpc::Empty> recall_from_holders(LeaseKey key);
  [[nodiscard]] Status check_holder_limit(LeaseHolderId id) const;
  std::shared_ptr<Holder> find_or_add_holder(LeaseHolderId id);
  Task<> remove_expired_state();

  ShardRouter& router_;
  size_t holder_limit_;
  size_t lease_limit_;
  // The number of entries in the inner maps of expiries_.
  size_t lease_count_ = 0;
  metadata::LeaseBrokerAddress address_;
  absl::flat_hash_map<LeaseHolderId, std::shared_ptr<Holder>> holders_;
  // The end of each client's lease on a directory, whether or not the shards have granted it yet.
  absl::flat_hash_map<LeaseKey, absl::btree_map<LeaseHolderId, TimePoint>> expiries_;
  ReadCoalescer<LeaseKey, Result<std::optional<LeaseGrant>>> grants_;
  // The partitions of a directory recall separately. Each waits for the recalls that precede it.
  ReadCoalescer<LeaseKey, rpc::Empty> recalls_;
  WaitList cleanup_;
  TaskScope tasks_;
};

}  // namespace reelfs::gateway
