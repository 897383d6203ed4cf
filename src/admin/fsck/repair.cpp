#include "admin/fsck/repair.h"

#include <span>

#include "admin/display_text.h"
#include "admin/map_change.h"
#include "admin/path_resolver.h"
#include "controller/requests.h"
#include "runtime/test_hooks.h"

namespace reelfs::admin::fsck {
namespace {

using metadata::repair::LinkChanges;

constexpr Duration kRepairRetryDelay = 20ms;

class RepairSender {
 public:
  explicit RepairSender(Context& context) : context_(context), paths_(context.get_connection()) {}

  template <typename Request>
  Task<> send_requests(const RequestsByShard<Request>& requests) {
    std::ignore = co_await context_.visit_shards(
        context_.get_connection().get_map().shards.size(),
        [&](ShardId shard) { return send_shard_requests(shard, requests); });
  }

 private:
  template <typename Request>
  Task<Status> send_shard_requests(ShardId shard, const RequestsByShard<Request>& requests) {
    for (auto [next, end] = requests.equal_range(shard); next != end; ++next) {
      const Request& request = next->second;
      const auto response = co_await send_request(shard, request);
      if (!response.has_value()) {
        context_.report_progress(fmt::format("a repair on shard {} failed: {}", shard,
                                             describe_error(response.error())));
      } else if constexpr (std::is_same_v<typename Request::Response, LinkChanges>) {
        context_.record_repair(co_await describe_link_changes(request.inode, *response));
      } else if (*response) {
        context_.record_repair(describe_repair(shard, request));
      }
    }
    co_return Status();
  }

  // The moved entries of a large directory exceed the size of a message and of a step.
  Task<Result<bool>> send_request(ShardId shard, const RepairPartitionRequest& request) {
    const size_t page_size = should_force_path("fsck.restore_names_singly") ? 1 : 4096;
    std::span<const metadata::HashedBucket> buckets = request.moved_buckets;
    while (true) {
      const auto page = buckets.first(std::min(page_size, buckets.size()));
      buckets = buckets.subspan(page.size());
      const RepairPartitionRequest part{
          request.directory, {page.begin(), page.end()}, !buckets.empty()};
      Result<bool> response = co_await send_request<RepairPartitionRequest>(shard, part);
      if (!response.has_value() || buckets.empty()) co_return response;
    }
  }

  // A conflict is with a client's transaction or lease.
  template <typename Request>
  Task<Result<typename Request::Response>> send_request(ShardId shard, const Request& request) {
    const TimePoint deadline = get_loop().get_time() + kShardCallTimeout;
    while (true) {
      auto response = co_await context_.get_connection().get_router().call_leader(
          shard, request, kShardCallTimeout);
      if (!has_error(response, ErrorCode::kConflict) || get_loop().get_time() >= deadline) {
        co_return response;
      }
      co_await sleep_for(kRepairRetryDelay);
    }
  }

  static std::string describe_repair(ShardId shard, const RepairPartitionRequest& request) {
    return fmt::format("directory {}: corrected its partition on shard {}", request.directory,
                       shard);
  }
  static std::string describe_repair(ShardId /*shard*/, const RepairBlocksRequest& request) {
    return fmt::format("inode {}: counted its blocks, and released those beyond its size",
                       request.inode);
  }
  static std::string describe_repair(ShardId shard, const PurgeSessionRequest& request) {
    return fmt::format("session {}: released its locks and request records on shard {}",
                       request.session, shard);
  }

  Task<std::string> describe_link_changes(InodeId inode, const LinkChanges& changes) {
    std::string text = fmt::format("inode {}: link count {}", inode, changes.link_count);
    for (const EntryName& entry : changes.added_entries) {
      text += fmt::format(", added '{}'", co_await find_entry_path(entry));
    }
    for (const EntryName& entry : changes.removed_entries) {
      text += fmt::format(", removed '{}'", co_await find_entry_path(entry));
    }
    if (changes.original_directory) {
      text += fmt::format(", from '{}'", co_await find_entry_path({*changes.original_directory}));
    }
    co_return text;
  }

  Task<std::string> find_entry_path(EntryName entry) {
    std::string path = co_await paths_.find_path(entry.directory);
    if (entry.directory != kRootInode) path += '/';
    co_return escape_control_characters(path + entry.name);
  }

  Context& context_;
  PathResolver paths_;
};

}  // namespace

Status check_can_repair(const Context& context) {
  if (context.has_finding(DamageKind::kDivergentReplica)) {
    return make_error(ErrorCode::kCorruptData, "replace the disk of each divergent replica");
  }
  if (context.has_finding(DamageKind::kMalformedRow)) {
    return make_error(ErrorCode::kCorruptData, "use a release of reelfs that can decode every row");
  }
  if (context.has_finding(DamageKind::kUnchecked)) {
    return make_error(ErrorCode::kUnavailable, "remove the cause of each 'unchecked' finding");
  }
  return {};
}

Task<std::vector<std::string>> apply_repairs(Context& context) {
  context.begin_phase("repairing");
  const RepairPlan& plan = context.get_repair_plan();
  RepairSender sender(context);
  // Partitions come first, because the repair of links changes their counts by differences.
  co_await sender.send_requests(plan.partitions);
  co_await sender.send_requests(plan.links);
  co_await sender.send_requests(plan.blocks);
  co_await sender.send_requests(plan.sessions);
  if (plan.wrong_usage_generation) {
    const Status status = co_await change_cluster_map(
        context.get_connection(), controller::RecountUsageRequest{*plan.wrong_usage_generation});
    if (status) {
      context.record_repair("started a new count of the usage of all directories");
    } else {
      context.report_progress("the repair of the usage failed: " + describe_error(status.error()));
    }
  }
  co_return std::exchange(context.get_report().repairs, {});
}

}  // namespace reelfs::admin::fsck
