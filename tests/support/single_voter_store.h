// Shards with one voter in the simulator's test process, for tests of code that uses View.
//
//   SingleVoterStore store(simulator_);  // A fixture member.
//   auto leadership = co_await store.get_leadership(ShardId(0));
//   Status status = co_await leadership->execute_step([](View& view) -> Status { ... });
#pragma once

#include <memory>

#include "support/storage_node.h"

namespace reelfs::storage {

// A simulator can have only one. It is destroyed just before the simulator.
class SingleVoterStore {
 public:
  explicit SingleVoterStore(Simulator& simulator,
                            const StorageOptions& options = make_test_storage_options())
      : node_(simulator.get_test_process(), NodeId(0), options) {}

  // Creates `shard` if it does not exist, and waits until it has a leader.
  Task<std::shared_ptr<Leadership>> get_leadership(ShardId shard) {
    ReplicaSet& replicas = node_.get_replicas();
    const Status status = replicas.get_host().bootstrap_group(shard, {node_.get_member()});
    REELFS_CHECK(status.has_value(), "{}", describe_error(status.error()));
    while (!replicas.get_leadership(shard)) co_await sleep_for(1ms);
    co_return *replicas.get_leadership(shard);
  }

  [[nodiscard]] StorageNode& get_node() { return node_; }

 private:
  StorageNode node_;
};

}  // namespace reelfs::storage
