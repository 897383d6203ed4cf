#include <algorithm>

#include "admin/display_text.h"
#include "admin/fsck/checks.h"
#include "server/replica_digests.h"

namespace reelfs::admin::fsck {
namespace {

using server::ReplicaDigest;

constexpr int kDigestAttemptCount = 3;

void compare_digests(Context& context, ShardId shard, const std::vector<ReplicaDigest>& replicas) {
  const storage::RowDigest* first_digest = nullptr;
  bool is_divergent = false;
  std::string details;
  for (const auto& [voter, digest] : replicas) {
    const NodeId node = voter.node;
    if (!digest && !context.get_options().checks_redundancy) continue;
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
    CO_ASSIGN_OR_RETURN(replicas, co_await server::fetch_replica_digests(
                                      context.get_connection().get_router(), shard));
    if (std::ranges::all_of(replicas, has_digest) || !context.get_options().checks_redundancy)
      break;
  }
  compare_digests(context, shard, replicas);
  co_return Status();
}

}  // namespace

Task<Status> check_replicas(Context& context) {
  context.begin_phase("comparing replicas");
  CO_RETURN_IF_ERROR(co_await context.visit_shards(
      context.get_connection().get_map().shards.size(),
      [&](ShardId shard) { return check_shard_replicas(context, shard); }, ShardWork::kDigests));
  co_return co_await check_shard_replicas(context, kControllerShard);
}

}  // namespace reelfs::admin::fsck
