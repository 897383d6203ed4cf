// A node that runs only the replicated row store, on the simulated runtime.
#pragma once

#include <memory>
#include <string>

#include "runtime/simulated/simulator.h"
#include "storage/replica_set.h"
#include "storage/simulated_store.h"

namespace reelfs::storage {

inline StorageOptions make_test_storage_options() {
  StorageOptions options;
  options.log.segment_bytes = uint64_t{64} << 10;
  options.log.retained_segment_count = 4;
  options.log.reserve_bytes = uint64_t{256} << 10;
  return options;
}

// Has one lane. Constructed on the main loop of `process`, whose host is get_host_name(node).
class StorageNode {
 public:
  StorageNode(Process& process, NodeId node, const StorageOptions& options)
      : storage_(open_storage(process, options)),
        endpoint_(process.get_network(), {.lane = LaneIndex(0), .own_address = get_address(node)}),
        replicas_(*storage_, endpoint_,
                  {.node = node, .resolve_address = get_address, .own_address = get_address(node)}),
        member_{node, storage_->get_disk_id()} {
    const Status status = process.get_network().listen_on(get_address(node));
    REELFS_CHECK(status.has_value(), "{}", describe_error(status.error()));
  }
  StorageNode(const StorageNode&) = delete;
  StorageNode& operator=(const StorageNode&) = delete;
  ~StorageNode() { endpoint_.cancel_handlers(); }

  static std::string get_host_name(NodeId node) { return fmt::format("storage{}", node); }
  static std::string get_address(NodeId node) { return get_host_name(node) + ":7000"; }

  [[nodiscard]] NodeStorage& get_storage() { return *storage_; }
  [[nodiscard]] rpc::Endpoint& get_endpoint() { return endpoint_; }
  [[nodiscard]] ReplicaSet& get_replicas() { return replicas_; }
  [[nodiscard]] raft::Member get_member() const { return member_; }

 private:
  static std::unique_ptr<NodeStorage> open_storage(Process& process,
                                                   const StorageOptions& options) {
    auto storage = open_simulated_store(process.get_data_disk()).and_then([&](auto store) {
      return NodeStorage::open_storage(process, std::move(store), options);
    });
    REELFS_CHECK(storage.has_value(), "{}", describe_error(storage.error()));
    return std::move(*storage);
  }

  std::unique_ptr<NodeStorage> storage_;
  rpc::Endpoint endpoint_;
  ReplicaSet replicas_;
  raft::Member member_;
};

}  // namespace reelfs::storage
