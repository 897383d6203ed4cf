#pragma once

#include <functional>
#include <string>
#include <string_view>

#include "admin/fsck.h"
#include "base/codec.h"
#include "metadata/keys.h"
#include "storage/row.h"

namespace reelfs::admin::fsck {

// Long enough to wait for an election.
inline constexpr Duration kShardCallTimeout = 10s;

// What the checks of one run share: access to the rows, and the report.
class Context {
 public:
  using PageVisitor = std::function<Task<>(std::vector<storage::Row>)>;

  Context(ClusterConnection& connection, FsckOptions options)
      : connection_(connection), options_(std::move(options)) {}

  [[nodiscard]] ClusterConnection& get_connection() const { return connection_; }
  [[nodiscard]] const FsckOptions& get_options() const { return options_; }
  [[nodiscard]] FsckReport& get_report() { return report_; }

  void add_finding(DamageKind kind, std::string description);
  // Names the work that the progress lines describe.
  void begin_phase(std::string name);

  // Runs `function` for the shards below `shard_count`, several at a time. Returns the first error.
  Task<Status> visit_shards(size_t shard_count, std::function<Task<Status>(ShardId)> function);
  // Passes the rows of a table to `visitor` in key order. The pages are read at different instants.
  Task<Status> scan_pages(ShardId shard, metadata::Table table, PageVisitor visitor);

  // Calls `visitor(key, row)` for each row that has `integer_count` key integers and a value of
  // type Row, and reports the others.
  template <typename Row, typename Visitor>
  Task<Status> scan_table(ShardId shard, metadata::Table table, size_t integer_count,
                          Visitor visitor) {
    co_return co_await scan_pages(shard, table, [&](std::vector<storage::Row> rows) {
      return visit_page<Row>(shard, std::move(rows), integer_count, visitor);
    });
  }

  // Returns nullopt, and reports the row once, if it is malformed.
  template <typename Row>
  std::optional<Row> decode_row(ShardId shard, const storage::Row& row, size_t integer_count) {
    Result<Row> value = decode_value<Row>(row.value);
    if (value && row.key.size() == 1 + integer_count * sizeof(uint64_t)) return std::move(*value);
    report_malformed_row(shard, row.key);
    return std::nullopt;
  }

 private:
  template <typename Row, typename Visitor>
  Task<> visit_page(ShardId shard, std::vector<storage::Row> rows, size_t integer_count,
                    Visitor& visitor) {
    for (const storage::Row& row : rows) {
      if (std::optional<Row> value = decode_row<Row>(shard, row, integer_count))
        visitor(row.key, *value);
    }
    co_return;
  }
  void report_malformed_row(ShardId shard, std::string_view key);
  void count_rows(size_t row_count);

  ClusterConnection& connection_;
  FsckOptions options_;
  FsckReport report_;
  std::string phase_;
  uint64_t phase_row_count_ = 0;
  TimePoint progress_time_;
};

}  // namespace reelfs::admin::fsck
