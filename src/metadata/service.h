#pragma once

#include <map>
#include <memory>

#include "metadata/lane_resources.h"
#include "metadata/shard_leader.h"
#include "metadata/space_requests.h"
#include "storage/replica_set.h"

namespace reelfs::metadata {

// Serves the metadata shards that one lane leads.
class MetadataService {
 public:
  MetadataService(storage::ReplicaSet& replicas, ShardRouter& router,
                  DirectoryRouter& directory_router, chunk::ChunkClient& chunk_client,
                  Options options);

  // Serves ShardRequest<Request> with `handler`, at the leader of the addressed shard.
  template <typename Request>
  void register_handler(Task<Result<typename Request::Response>> (*handler)(ShardLeader&, Request),
                        PeerRole minimum_role = PeerRole::kNode) {
    lane_.router.get_endpoint().register_handler<ShardRequest<Request>>(
        minimum_role, [this, handler](ShardRequest<Request> request, rpc::CallContext) {
          return dispatch_request(handler, std::move(request));
        });
  }

  // Returns the number of requests that each led shard has received since the last call.
  std::map<ShardId, uint64_t> take_request_counts();
  // Returns an empty size unless this lane leads `shard`.
  [[nodiscard]] TrashSize get_trash_size(ShardId shard) const;
  // Returns the number of inodes of the tree, or 0 unless this lane leads `shard` and that is the
  // home of the root.
  [[nodiscard]] uint64_t get_tree_inode_count(ShardId shard) const;
  // See RepeatedTaskFailure. Empty unless this lane leads `shard`.
  [[nodiscard]] std::string describe_task_failure(ShardId shard) const;

 private:
  struct LedShard {
    std::shared_ptr<ShardLeader> leader;
    Future<Status> recovery;
  };

  template <typename Request>
  Task<Result<typename Request::Response>> dispatch_request(
      Task<Result<typename Request::Response>> (*handler)(ShardLeader&, Request),
      ShardRequest<Request> request) {
    std::shared_ptr<ShardLeader> leader = find_recovered_leader(request.shard);
    if (!leader) {
      CO_ASSIGN_OR_RETURN(leader, co_await wait_for_leader(request.shard));
    }
    leader->count_request();
    if (const std::optional<SpaceUse> use = get_largest_space_use(request.request);
        use && leader->get_space().is_restricted()) {
      CO_RETURN_IF_ERROR(co_await leader->get_space().wait_for_admission(*use));
    }
    co_return co_await handler(*leader, std::move(request.request));
  }

  [[nodiscard]] std::shared_ptr<ShardLeader> find_recovered_leader(ShardId shard) const;
  Task<Result<std::shared_ptr<ShardLeader>>> wait_for_leader(ShardId shard);
  void start_leader(const std::shared_ptr<storage::Leadership>& leadership);
  void stop_leader(ShardId shard);
  static Task<> recover_leader(LedShard shard);

  storage::ReplicaSet& replicas_;
  LaneResources lane_;
  std::map<ShardId, LedShard> led_shards_;
  TaskScope recoveries_;
};

}  // namespace reelfs::metadata
