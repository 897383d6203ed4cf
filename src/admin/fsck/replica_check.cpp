#include <algorithm>

#include "admin/display_text.h"
#include "admin/fsck/checks.h"
#include "runtime/wait_for_all.h"
#include "server/requests.h"

namespace reelfs::admin::fsck {
namespace {

// A snapshot, a restart or a move can supersede a digest.
constexpr int kDigestAttemptCount = 3;
constexpr Duration kDigestPollTime = 2s;
// A digest reads the whole shard.
constexpr Duration kDigestTimeout = 10min;

struct ReplicaDigest {
  NodeId node;
  Result<storage::RowDigest> digest;
};

Task<ReplicaDigest> fetch_digest(ClusterConnection& connection, NodeId node, ShardId shard,
                                 LogIndex index) {
  if (connection.get_map().find_node(node) == nullptr) {
    co_return ReplicaDigest{
        node, make_error(ErrorCode::kNotFound, "the node was added during the check")};
  }
  rpc::Channel& channel = connection.get_channel(node, connection.get_map().get_lane(shard));
  const TimePoint deadline = get_loop().get_time() + kDigestTimeout;
  while (true) {
    auto digest = co_await channel.call(server::GetDigestRequest{shard, index, kDigestPollTime},
                                        kDigestPollTime + kNodeCallTimeout);
    if (!has_error(digest, ErrorCode::kTimeout) || get_loop().get_time() >= deadline)
      co_return ReplicaDigest{node, std::move(digest)};
  }
}

Task<Result<std::vector<ReplicaDigest>>> fetch_digests(ClusterConnection& connection,
                                                       ShardId shard) {
  ShardRouter& router = connection.get_router();
  CO_ASSIGN_OR_RETURN(
      const raft::GroupStatus leader,
      co_await router.call_leader(shard, server::GetLeaderStatusRequest{}, kShardCallTimeout));
  CO_ASSIGN_OR_RETURN(
      const LogIndex index,
      co_await router.call_leader(shard, server::ProposeDigestRequest{}, kShardCallTimeout));
  std::vector<Task<ReplicaDigest>> fetches;
  for (const raft::Member& voter : leader.configuration.voters)
    fetches.push_back(fetch_digest(connection, voter.node, shard, index));
  co_return co_await wait_for_all(std::move(fetches));
}

void compare_digests(Context& context, ShardId shard, const std::vector<ReplicaDigest>& replicas) {
  const storage::RowDigest* first_digest = nullptr;
  bool is_divergent = false;
  std::string details;
  for (const auto& [node, digest] : replicas) {
    if (!digest) {
      context.add_finding(
          DamageKind::kUnchecked,
          fmt::format("the replica of shard {} on node {}: {}", format_shard_name(shard), node,
                      describe_error(digest.error())));
      continue;
    }
    ++context.get_report().replica_count;
    if (first_digest == nullptr) first_digest = &*digest;
    is_divergent |= *digest != *first_digest;
    details += fmt::format("; node {} has {} rows with checksum {:016x}", node, digest->row_count,
                           digest->checksum);
  }
  if (is_divergent) {
    context.add_finding(
        DamageKind::kDivergentReplica,
        fmt::format("the replicas of shard {} differ{}", format_shard_name(shard), details));
  }
}

Task<Status> check_shard_replicas(Context& context, ShardId shard) {
  const auto has_digest = [](const ReplicaDigest& replica) { return replica.digest.has_value(); };
  std::vector<ReplicaDigest> replicas;
  for (int attempt = 0; attempt < kDigestAttemptCount; ++attempt) {
    if (attempt > 0) co_await sleep_for(context.get_options().recheck_delay);
    CO_ASSIGN_OR_RETURN(replicas, co_await fetch_digests(context.get_connection(), shard));
    if (std::ranges::all_of(replicas, has_digest)) break;
  }
  compare_digests(context, shard, replicas);
  co_return Status();
}

}  // namespace

Task<Status> check_replicas(Context& context) {
  context.begin_phase("comparing replicas");
  CO_RETURN_IF_ERROR(co_await context.visit_shards(
      context.get_connection().get_map().shards.size(),
      [&](ShardId shard) { return check_shard_replicas(context, shard); }));
  co_return co_await check_shard_replicas(context, kControllerShard);
}

}  // namespace reelfs::admin::fsck
