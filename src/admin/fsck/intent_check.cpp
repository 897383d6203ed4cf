#include <set>

#include "admin/fsck/checks.h"
#include "metadata/transaction/rows.h"

namespace reelfs::admin::fsck {
namespace {

constexpr Duration kIntentPollInterval = 200ms;

// The descriptions of a shard's transaction rows.
using TransactionRows = std::set<std::string>;

Task<Result<TransactionRows>> list_transaction_rows(Context& context, ShardId shard) {
  TransactionRows rows;
  CO_RETURN_IF_ERROR(co_await context.scan_table<metadata::IntentRow>(
      shard, metadata::Table::kIntent, 2,
      [&](std::string_view key, const metadata::IntentRow& intent) {
        const metadata::TermScopedId id = metadata::parse_term_scoped_id(shard, key);
        rows.insert(fmt::format("intent {}.{} of shard {}, coordinated by shard {},", id.term,
                                id.counter, shard, intent.attempt.id.shard));
      }));
  CO_RETURN_IF_ERROR(co_await context.scan_table<metadata::CommitRecord>(
      shard, metadata::Table::kCommitRecord, 2,
      [&](std::string_view key, const metadata::CommitRecord& /*record*/) {
        const metadata::TermScopedId id = metadata::parse_term_scoped_id(shard, key);
        rows.insert(fmt::format("commit record {}.{} of shard {}", id.term, id.counter, shard));
      }));
  co_return rows;
}

Task<Status> check_shard_intents(Context& context, ShardId shard) {
  CO_ASSIGN_OR_RETURN(TransactionRows old_rows, co_await list_transaction_rows(context, shard));
  const Duration timeout = context.get_options().settle_timeout;
  const TimePoint deadline = get_loop().get_time() + timeout;
  while (!old_rows.empty() && get_loop().get_time() < deadline) {
    co_await sleep_for(kIntentPollInterval);
    CO_ASSIGN_OR_RETURN(const TransactionRows rows, co_await list_transaction_rows(context, shard));
    std::erase_if(old_rows, [&](const std::string& row) { return !rows.contains(row); });
  }
  for (const std::string& row : old_rows) {
    context.add_finding(DamageKind::kUnresolvedIntent,
                        fmt::format("{} has existed for {} ms", row, timeout / 1ms));
  }
  co_return Status();
}

}  // namespace

Task<Status> check_intents(Context& context) {
  context.begin_phase("checking transactions");
  return context.visit_shards(context.get_connection().get_map().shards.size(),
                              [&](ShardId shard) { return check_shard_intents(context, shard); });
}

}  // namespace reelfs::admin::fsck
