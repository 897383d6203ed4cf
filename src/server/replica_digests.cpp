#include "server/replica_digests.h"

#include "runtime/wait_for_all.h"
#include "server/requests.h"

namespace reelfs::server {
namespace {

constexpr Duration kDigestCallTimeout = 10s;
constexpr Duration kDigestPollTime = 2s;
// A digest reads the whole shard.
constexpr Duration kDigestTimeout = 10min;

Task<ReplicaDigest> fetch_digest(ShardRouter& router, raft::Member voter, ShardId shard,
                                 LogIndex index) {
  const NodeInfo* node = router.get_map().find_node(voter.node);
  if (node == nullptr) {
    co_return ReplicaDigest{
        voter, make_error(ErrorCode::kNotFound, "the node was added during the check")};
  }
  rpc::Channel& channel = router.get_endpoint().get_channel(
      node->address, router.get_map().get_lane(shard), rpc::TrafficClass::kMetadata);
  const TimePoint deadline = get_loop().get_time() + kDigestTimeout;
  while (true) {
    auto digest =
        co_await channel.call(GetDigestRequest{shard, index, kDigestPollTime}, kDigestCallTimeout);
    if (!has_error(digest, ErrorCode::kTimeout) || get_loop().get_time() >= deadline) {
      co_return ReplicaDigest{voter, std::move(digest)};
    }
  }
}

}  // namespace

Task<Result<std::vector<ReplicaDigest>>> fetch_replica_digests(ShardRouter& router, ShardId shard) {
  CO_ASSIGN_OR_RETURN(
      const raft::GroupStatus leader,
      co_await router.call_leader(shard, GetLeaderStatusRequest{}, kDigestCallTimeout));
  CO_ASSIGN_OR_RETURN(const LogIndex index, co_await router.call_leader(
                                                shard, ProposeDigestRequest{}, kDigestCallTimeout));
  std::vector<Task<ReplicaDigest>> fetches;
  for (const raft::Member& voter : leader.configuration.voters) {
    fetches.push_back(fetch_digest(router, voter, shard, index));
  }
  co_return co_await wait_for_all(std::move(fetches));
}

}  // namespace reelfs::server
