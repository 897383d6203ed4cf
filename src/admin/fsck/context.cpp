#include "admin/fsck/context.h"

#include <absl/strings/escaping.h>

#include <algorithm>

#include "runtime/test_hooks.h"
#include "runtime/wait_for_all.h"

namespace reelfs::admin::fsck {
namespace {

constexpr Duration kProgressInterval = 1s;
constexpr size_t kNodesPerFileDataWorker = 4;
constexpr size_t kRowWorkersPerNode = 2;
constexpr size_t kMinimumWorkerCount = 16;
// More workers would only wait for this process.
constexpr size_t kMaximumWorkerCount = 256;

size_t choose_worker_count(size_t node_count, ShardWork work) {
  size_t worker_count = node_count;
  if (work == ShardWork::kRows) worker_count *= kRowWorkersPerNode;
  if (work == ShardWork::kFileData) worker_count /= kNodesPerFileDataWorker;
  return std::clamp(worker_count, kMinimumWorkerCount, kMaximumWorkerCount);
}

Task<> visit_next_shards(ShardId& next_shard, std::span<const ShardInfo> shards,
                         const std::function<Task<Status>(ShardId)>& function,
                         size_t& finished_count, Status& outcome) {
  while (next_shard.value < shards.size() && outcome.has_value()) {
    const ShardInfo& shard = shards[std::exchange(next_shard, next_shard.get_next()).value];
    if (shard.is_abandoned) continue;
    Status status = co_await function(shard.id);
    ++finished_count;
    if (outcome.has_value()) outcome = std::move(status);
  }
}

}  // namespace

void Context::add_finding(DamageKind kind, std::string description, InodeId file) {
  found_kinds_.insert(kind);
  // An administrator must know every file that has lost data.
  const bool is_limited = kind != DamageKind::kUnreadableChunk && kind != DamageKind::kMixedContent;
  std::set<std::string>& descriptions = descriptions_by_kind_[kind];
  if (is_limited && descriptions.size() >= std::max<size_t>(options_.maximum_finding_count, 1)) {
    ++report_.omitted_finding_count;
  } else if (descriptions.insert(description).second) {
    report_.findings.push_back({kind, std::move(description), file});
  }
}

void Context::record_repair(std::string description) {
  if (options_.report_repair) options_.report_repair(description);
  report_.repairs.push_back(std::move(description));
}

void Context::report_progress(const std::string& line) const {
  if (options_.report_progress) options_.report_progress(line);
}

void Context::begin_phase(std::string name) {
  phase_ = std::move(name);
  phase_row_count_ = 0;
  progress_time_ = get_loop().get_time();
  report_progress(phase_);
}

bool Context::can_use_summaries() const {
  return connection_.get_map().feature_version >= kFeatureVersion5 &&
         !should_force_path("fsck.read_whole_rows");
}

Task<Status> Context::visit_shards(size_t shard_count,
                                   std::function<Task<Status>(ShardId)> function, ShardWork work) {
  shard_count_ = shard_count;
  finished_shard_count_ = 0;
  ShardId next_shard;
  Status outcome;
  std::vector<Task<>> workers;
  const std::shared_ptr<const ClusterMap> map = connection_.share_map();
  const size_t worker_count =
      options_.parallel_shard_count.value_or(choose_worker_count(map->nodes.size(), work));
  while (workers.size() < worker_count) {
    workers.push_back(visit_next_shards(next_shard, std::span(map->shards).first(shard_count),
                                        function, finished_shard_count_, outcome));
  }
  co_await wait_for_all(std::move(workers));
  co_return outcome;
}

Task<Status> Context::scan_range_pages(ShardId shard, std::string begin, std::string end,
                                       PageVisitor visitor) {
  server::ScanRowsRequest request{std::move(begin), std::move(end)};
  while (true) {
    CO_ASSIGN_OR_RETURN(server::RowPage page, co_await connection_.get_router().call_leader(
                                                  shard, request, kShardCallTimeout));
    if (page.rows.empty()) break;
    request.begin = storage::get_successor_key(page.rows.back().key);
    count_rows(page.rows.size());
    co_await visitor(std::move(page.rows));
    if (page.is_last) break;
  }
  co_return Status();
}

void Context::report_malformed_row(ShardId shard, std::string_view key) {
  add_finding(DamageKind::kMalformedRow,
              fmt::format("the row of shard {} with key {} cannot be decoded", shard,
                          absl::BytesToHexString(std::string(key))));
}

void Context::count_rows(size_t row_count) {
  phase_row_count_ += row_count;
  if (!options_.report_progress || get_loop().get_time() - progress_time_ < kProgressInterval)
    return;
  progress_time_ = get_loop().get_time();
  options_.report_progress(fmt::format("{}: {} rows; this pass has finished {} of {} shards",
                                       phase_, phase_row_count_, finished_shard_count_,
                                       shard_count_));
}

}  // namespace reelfs::admin::fsck
