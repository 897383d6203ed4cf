#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <memory>
#include <vector>

#include "metadata/lease/messages.h"
#include "runtime/read_coalescer.h"
#include "topology/shard_router.h"

namespace reelfs::gateway {

// Holds leases for the clients of one lane. A shard sees one holder per lane, however many clients
// there are: concurrent acquisitions share a request, and recalls fan out here.
class LeaseBroker {
 public:
  // Registers its handlers with the router's endpoint.
  explicit LeaseBroker(ShardRouter& router);

 private:
  // Counts the clients that have not acknowledged one recall.
  struct RecallProgress {
    size_t remaining_count = 0;
    WaitList completion;
  };

  struct PendingRecall {
    LeaseRecall recall;
    std::shared_ptr<RecallProgress> progress;
  };

  struct Holder {
    std::vector<PendingRecall> recalls;
    // When the last lease that the client may have ends.
    TimePoint expiry;
    bool has_left = false;
    WaitList polls;
  };

  Task<Result<std::optional<LeaseGrant>>> acquire_lease(AcquireLeaseRequest request);
  Task<Result<std::optional<LeaseGrant>>> fetch_grant(InodeId directory);
  Task<Result<std::vector<LeaseRecall>>> poll_recalls(PollRecallsRequest request);
  Task<Result<rpc::Empty>> recall_lease(metadata::RecallLeaseRequest request);
  Task<rpc::Empty> recall_from_holders(InodeId directory);
  std::shared_ptr<Holder> find_or_add_holder(LeaseHolderId id);
  Task<> remove_expired_state();

  ShardRouter& router_;
  metadata::LeaseBrokerAddress address_;
  absl::flat_hash_map<LeaseHolderId, std::shared_ptr<Holder>> holders_;
  // The end of each client's lease on a directory, whether or not the shards have granted it yet.
  absl::flat_hash_map<InodeId, absl::btree_map<LeaseHolderId, TimePoint>> expiries_;
  ReadCoalescer<InodeId, Result<std::optional<LeaseGrant>>> grants_;
  // The partitions of a directory recall separately. Each waits for the recalls that precede it.
  ReadCoalescer<InodeId, rpc::Empty> recalls_;
  WaitList cleanup_;
  TaskScope tasks_;
};

}  // namespace reelfs::gateway
