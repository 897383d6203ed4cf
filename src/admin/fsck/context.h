#pragma once

#include <functional>
#include <map>
#include <set>
#include <string>
#include <string_view>

#include "admin/fsck.h"
#include "base/codec.h"
#include "metadata/keys.h"
#include "metadata/repair/messages.h"
#include "server/row_summaries.h"
#include "storage/row.h"

namespace reelfs::admin::fsck {

// Long enough to wait for an election.
inline constexpr Duration kShardCallTimeout = 10s;

using metadata::repair::PurgeSessionRequest;
using metadata::repair::RepairBlocksRequest;
using metadata::repair::RepairLinksRequest;
using metadata::repair::RepairPartitionRequest;

template <typename Request>
using RequestsByShard = std::multimap<ShardId, Request>;

struct RepairPlan {
  [[nodiscard]] bool is_empty() const {
    return partitions.empty() && links.empty() && blocks.empty() && sessions.empty() &&
           !wrong_usage_generation;
  }

  RequestsByShard<RepairPartitionRequest> partitions;
  RequestsByShard<RepairLinksRequest> links;
  RequestsByShard<RepairBlocksRequest> blocks;
  RequestsByShard<PurgeSessionRequest> sessions;
  std::optional<uint64_t> wrong_usage_generation;
  // `links` is incomplete because of FsckOptions::maximum_suspect_count.
  bool omits_suspects = false;
  // It has a dangling entry, and may be incomplete because of maximum_new_target_count.
  bool omits_new_targets = false;
};

// The work on one shard occupies its leader, all of its replicas, or the disks of all nodes.
enum class ShardWork : uint8_t { kRows, kDigests, kFileData };

// What the checks of one run share: access to the rows, and the report.
class Context {
 public:
  using PageVisitor = std::function<Task<>(std::vector<storage::Row>)>;

  Context(ClusterConnection& connection, FsckOptions options)
      : connection_(connection), options_(std::move(options)) {}

  [[nodiscard]] ClusterConnection& get_connection() const { return connection_; }
  [[nodiscard]] const FsckOptions& get_options() const { return options_; }
  [[nodiscard]] FsckReport& get_report() { return report_; }
  [[nodiscard]] RepairPlan& get_repair_plan() { return repair_plan_; }

  // The map's recovery_nonce from before the first read of a row, if it had awaits_link_repair.
  [[nodiscard]] std::optional<uint64_t> get_unrepaired_recovery_nonce() const {
    return unrepaired_recovery_nonce_;
  }
  // True if two scans have found an inode with more entries than links, even one that is changing.
  [[nodiscard]] bool may_have_surplus_names() const { return may_have_surplus_names_; }
  void record_surplus_name() { may_have_surplus_names_ = true; }

  void record_repair(std::string description);
  void add_finding(DamageKind kind, std::string description, InodeId file = {});
  // Includes the findings that the report omits.
  [[nodiscard]] bool has_finding(DamageKind kind) const { return found_kinds_.contains(kind); }
  void report_progress(const std::string& line) const;
  // Names the work that the progress lines describe.
  void begin_phase(std::string name);
  void count_rows(size_t row_count);

  // True if the nodes serve the requests of server/row_summaries.h.
  [[nodiscard]] bool can_use_summaries() const;
  template <typename Request>
  Task<Result<typename Request::Response>> call_shard(ShardId shard, Request request) {
    return connection_.get_router().call_leader(shard, std::move(request), kShardCallTimeout);
  }

  // Runs `function` for the shards below `shard_count`, several at a time. Returns the first error.
  Task<Status> visit_shards(size_t shard_count, std::function<Task<Status>(ShardId)> function,
                            ShardWork work = ShardWork::kRows);
  // Passes the rows of a table to `visitor` in key order. The pages are read at different instants.
  Task<Status> scan_pages(ShardId shard, metadata::Table table, PageVisitor visitor) {
    const metadata::Key prefix(table);
    return scan_range_pages(shard, std::string(prefix), std::string(prefix.get_prefix_end()),
                            std::move(visitor));
  }
  Task<Status> scan_range_pages(ShardId shard, std::string begin, std::string end,
                                PageVisitor visitor);

  // Calls `visitor(key, row)` for each row with begin <= key < end that has `integer_count` key
  // integers and a value of type Row, and reports the others.
  template <typename Row, typename Visitor>
  Task<Status> scan_range(ShardId shard, std::string begin, std::string end, size_t integer_count,
                          Visitor visitor) {
    co_return co_await scan_range_pages(shard, begin, end, [&](std::vector<storage::Row> rows) {
      return visit_page<Row>(shard, std::move(rows), integer_count, visitor);
    });
  }
  template <typename Row, typename Visitor>
  Task<Status> scan_table(ShardId shard, metadata::Table table, size_t integer_count,
                          Visitor visitor) {
    const metadata::Key prefix(table);
    return scan_range<Row>(shard, std::string(prefix), std::string(prefix.get_prefix_end()),
                           integer_count, std::move(visitor));
  }

  // Returns nullopt if the row is absent or malformed.
  template <typename Row>
  Task<Result<std::optional<Row>>> read_row(ShardId shard, metadata::Key key,
                                            size_t integer_count) {
    CO_ASSIGN_OR_RETURN(
        const server::RowPage page,
        co_await connection_.get_router().call_leader(
            shard, server::ScanRowsRequest{std::string(key), std::string(key.get_prefix_end())},
            kShardCallTimeout));
    if (page.rows.empty()) co_return std::nullopt;
    co_return decode_row<Row>(shard, page.rows.front(), integer_count);
  }

  // Returns nullopt, and reports the row once, if it is malformed.
  template <typename Row>
  std::optional<Row> decode_row(ShardId shard, const storage::Row& row, size_t integer_count) {
    std::optional<Row> value = server::decode_well_formed_row<Row>(row, integer_count);
    if (!value) report_malformed_row(shard, row.key);
    return value;
  }

  // Like scan_range, for `rows`.
  template <typename Row, typename Visitor>
  Task<> visit_page(ShardId shard, std::vector<storage::Row> rows, size_t integer_count,
                    Visitor& visitor) {
    for (const storage::Row& row : rows) {
      if (std::optional<Row> value = decode_row<Row>(shard, row, integer_count))
        visitor(row.key, *value);
    }
    co_return;
  }

 private:
  void report_malformed_row(ShardId shard, std::string_view key);

  ClusterConnection& connection_;
  FsckOptions options_;
  std::optional<uint64_t> unrepaired_recovery_nonce_ =
      connection_.get_map().awaits_link_repair ? std::optional(connection_.get_map().recovery_nonce)
                                               : std::nullopt;
  bool may_have_surplus_names_ = false;
  FsckReport report_;
  std::set<DamageKind> found_kinds_;
  std::map<DamageKind, std::set<std::string>> descriptions_by_kind_;
  RepairPlan repair_plan_;
  std::string phase_;
  uint64_t phase_row_count_ = 0;
  // Of the latest call of visit_shards.
  size_t shard_count_ = 0;
  size_t finished_shard_count_ = 0;
  TimePoint progress_time_;
};

}  // namespace reelfs::admin::fsck
