#pragma once

#include <functional>
#include <memory>

#include "controller/health/node_status.h"
#include "rpc/endpoint.h"
#include "runtime/process.h"
#include "server/node_activity.h"
#include "server/node_options.h"

namespace reelfs::server {

// One server: its lanes and every service on them, on a real or a simulated process.
//
// Stop the process's loops and pools before destroying the node, and destroy the process after it.
// Any instant is safe; it is equivalent to a crash. The methods are thread-safe.
class Node {
 public:
  // Checks `options` and the data directory, and continues to start on the process's loops. A node
  // with an empty data directory waits there for a seed. Later failures end the process through
  // Process::exit_with_error. Does not need a current event loop.
  static Result<std::unique_ptr<Node>> start_node(Process& process, NodeOptions options);

  virtual ~Node() = default;

  // True once the node accepts connections. Its shards may still lack leaders.
  [[nodiscard]] virtual bool is_listening() const = 0;
  // True if the node listens for NFS and has a quorum.
  [[nodiscard]] virtual bool can_serve_nfs() const = 0;
  // At most one report interval old.
  [[nodiscard]] virtual controller::NodeStatus get_statistics() const = 0;
  [[nodiscard]] virtual size_t get_divergent_replica_count() const = 0;
  // Returns nullptr until a node with an empty data directory has fetched the map.
  [[nodiscard]] virtual std::shared_ptr<const ClusterMap> get_map() const = 0;
  // Reads the counters of every lane, and calls `on_result` from one of the node's loops. Requires
  // is_listening.
  virtual void collect_activity(std::function<void(NodeActivity)> on_result) = 0;
  // Replaces NodeOptions::data_disks, and opens the disks again that have failed repeatedly.
  virtual void set_data_disks(std::vector<std::string> paths) = 0;
  // Passes the node's leaderships to other replicas and releases its clients' leases, so that
  // stopping it stalls no request. Calls `on_finished` from one of the node's loops when that is
  // done, or after two seconds.
  virtual void hand_over_leaderships(Callback on_finished) = 0;
};

}  // namespace reelfs::server
