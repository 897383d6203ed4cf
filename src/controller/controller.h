#pragma once

#include <memory>

#include "controller/options.h"
#include "runtime/read_coalescer.h"
#include "storage/replica_set.h"
#include "topology/shard_router.h"

namespace reelfs::controller {

class Leader;

// Serves the requests for kControllerShard on its lane. The constructor registers the handlers.
class Controller {
 public:
  Controller(storage::ReplicaSet& replicas, ShardRouter& router, const ControllerOptions& options);

 private:
  template <typename Request>
  void register_handler(PeerRole minimum_role);
  template <typename Request>
  Task<Result<typename Request::Response>> pass_to_leader(Request request);
  void update_leader(const std::shared_ptr<storage::Leadership>& leadership);

  storage::ReplicaSet& replicas_;
  ShardRouter& router_;
  ControllerOptions options_;
  // Running handlers share it.
  std::shared_ptr<Leader> leader_;
  ReadCoalescer<std::monostate, Result<bool>> full_cluster_checks_;
};

}  // namespace reelfs::controller
