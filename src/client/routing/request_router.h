#pragma once

#include <functional>
#include <map>

#include "client/routing/hot_read_detector.h"
#include "client/routing/leader_locator.h"
#include "client/routing/node_pool.h"
#include "client/routing/output_connection.h"
#include "runtime/test_hooks.h"

namespace reelfs::client {

// Chooses the node of a request's first attempt. A busy client sends to the lanes of the leaders.
// Any other sends to its route's node, which forwards. See
// journal/performance/mount-connections.md.
class RequestRouter {
 public:
  using LayoutReader = std::function<Task<Result<DirectoryLayout>>(InodeId)>;

  RequestRouter(NodePool& nodes, size_t direct_routing_rate, LayoutReader read_layout)
      : nodes_(nodes),
        direct_routing_rate_(direct_routing_rate),
        read_layout_(std::move(read_layout)) {}

  // Until this is called, every request is forwarded.
  void set_directory(const NodeDirectory& directory);
  // Completes when the directory has directed so many requests that it should be refreshed.
  Waiter wait_until_directory_is_due(Duration timeout);

  // Returns the number of earlier routes.
  size_t count_route() { return route_count_++; }
  void count_request();

  // Returns the shard to whose leader `request` goes, or nothing if its route's node forwards it.
  template <typename Request>
  std::optional<ShardId> locate_request(const Request& request);
  // Returns the shard that owns `entry` in the newest committed layout that the client knows.
  ShardId locate_entry(const EntryName& entry, bool is_mutation);
  // Returns nullptr if a mutation of `directory` may start. Otherwise the caller waits on the
  // result and asks again. A fetch of the layout lasts as long as a running split, and the home
  // shard would have to forward every mutation that is sent meanwhile.
  WaitList* try_admit_mutation(InodeId directory);
  // Corrects the routing if `response` shows that `request` did not belong to its prior_owner.
  void check_prediction(const CreateRequest& request, const CreateResponse& response);
  void record_write(InodeId file) { output_connection_.record_write(file); }
  void record_rename(InodeId source_directory) {
    output_connection_.record_rename(source_directory);
  }
  // See OutputConnection::try_claim_lookup.
  bool try_claim_output_lookup(InodeId directory) {
    return output_connection_.try_claim_lookup(directory);
  }
  size_t select_first_node(Route& route, std::optional<ShardId> shard);
  // True once the client routes directly.
  [[nodiscard]] bool is_busy() const { return nodes_.uses_all_lanes(); }

 private:
  struct LayoutFetch {
    size_t remaining_mutation_count = 0;
    WaitList waiting_mutations;
  };

  std::optional<ShardId> locate_read(ShardId shard, uint32_t read_hash);
  Task<> fetch_layout(InodeId directory);

  NodePool& nodes_;
  size_t direct_routing_rate_;
  LayoutReader read_layout_;
  LeaderLocator locator_;
  OutputConnection output_connection_{nodes_, locator_};
  HotReadDetector hot_reads_;
  std::map<InodeId, LayoutFetch> layout_fetches_;
  uint16_t metadata_lane_count_ = 1;
  // 0 without a directory.
  size_t cluster_lane_count_ = 0;
  size_t route_count_ = 0;
  size_t window_request_count_ = 0;
  TimePoint window_end_time_;
  // Until directory_due_ is notified.
  size_t remaining_direct_request_count_ = 0;
  WaitList directory_due_;
  TaskScope scope_;
};

template <typename Request>
std::optional<ShardId> RequestRouter::locate_request(const Request& request) {
  if (should_force_path("client.forward_request")) return std::nullopt;
  if (!is_busy()) {
    std::optional<ShardId> shard;
    if constexpr (Mutation<Request>) shard = request.id.prior_owner;
    if constexpr (Mutation<Request> && requires { request.inode; }) {
      if (!shard) shard = get_home_shard(request.inode);
    }
    // Other reads stay with the gateway, which merges those of its clients.
    if constexpr (std::is_same_v<Request, LookupRequest>) {
      if (output_connection_.is_output(request.entry.directory))
        shard = get_home_shard(request.entry.directory);
    } else if constexpr (!Mutation<Request> && requires { request.inode; }) {
      if (output_connection_.is_output(request.inode)) shard = get_home_shard(request.inode);
    }
    if (!shard || !output_connection_.try_use(*shard)) return std::nullopt;
    record_coverage("client.output_connection_used");
    return shard;
  }
  // On the direct connection it would wait behind the requests that it is meant to redirect.
  if (std::is_same_v<Request, GetDirectoryLayoutRequest>) return std::nullopt;
  if constexpr (Mutation<Request>) {
    if (request.id.prior_owner) return request.id.prior_owner;
  }
  std::optional<ShardId> shard;
  if constexpr (requires { request.entry; }) {
    shard = locate_entry(request.entry, Mutation<Request>);
  } else if constexpr (requires { request.inode; }) {
    shard = get_home_shard(request.inode);
  } else if constexpr (requires { request.directory; }) {
    shard = get_home_shard(request.directory);
  }
  const std::optional<uint32_t> read_hash = hash_mergeable_read(request);
  return shard && read_hash ? locate_read(*shard, *read_hash) : shard;
}

}  // namespace reelfs::client
