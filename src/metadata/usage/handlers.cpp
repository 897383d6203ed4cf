#include "metadata/usage/handlers.h"

#include "metadata/usage/leader_state.h"

namespace reelfs::metadata::usage {
namespace {

constexpr size_t kContributionPageSize = 1024;

Task<Result<rpc::Empty>> report_usage(ShardLeader& leader, ReportUsageRequest request) {
  return leader.get_usage().reporter.accept_batch(std::move(request));
}

std::optional<TreeUsage> load_tree_usage(storage::View& view, InodeId directory) {
  const Result<InodeRow> row = load_inode(view, directory);
  if (!row.has_value() || row->link_count == 0) return std::nullopt;
  return load_total(view, directory).usage;
}

Task<Result<ReadUsageRequest::Response>> read_usage(ShardLeader& leader, ReadUsageRequest request) {
  const auto list_keys = [&] {
    std::vector<std::string> keys;
    for (const InodeId directory : request.directories) {
      keys.emplace_back(make_inode_key(directory));
      keys.emplace_back(make_total_key(directory));
    }
    return keys;
  };
  co_return co_await leader.get_leadership().execute_step(
      [&](storage::View& view) -> Result<ReadUsageRequest::Response> {
        ReadUsageRequest::Response totals;
        const auto read_rows = [&] {
          for (const InodeId directory : request.directories)
            totals.push_back(load_tree_usage(view, directory));
        };
        view.read_with_prefetch(read_rows, list_keys);
        return totals;
      });
}

Task<Result<bool>> count_usage(ShardLeader& leader, CountUsageRequest request) {
  Reporter& reporter = leader.get_usage().reporter;
  reporter.request_generation(request.generation);
  return leader.get_leadership().execute_step([&reporter, request](storage::View&) -> Result<bool> {
    return reporter.has_finished_count(request.generation);
  });
}

Task<Result<AuditUsageRequest::Response>> audit_usage(ShardLeader& leader,
                                                      AuditUsageRequest request) {
  return leader.get_usage().auditor.continue_audit(request.id);
}

Task<Result<std::vector<Contribution>>> list_subdirectory_usage(
    ShardLeader& leader, ListSubdirectoryUsageRequest request) {
  const Key prefix(Table::kUsageContribution, request.directory.value);
  std::string cursor(prefix);
  const auto read_page = [&](storage::View& view) -> Result<std::vector<storage::Row>> {
    return view.scan_rows(cursor, prefix.get_prefix_end(), kContributionPageSize);
  };
  std::vector<Contribution> largest;
  while (true) {
    CO_ASSIGN_OR_RETURN(const auto rows, co_await leader.get_leadership().execute_step(read_page));
    for (const storage::Row& row : rows) {
      const InodeId contributor(Key::parse_integer(row.key, 1));
      if (contributor == make_shard_contributor(get_home_shard(contributor))) continue;
      largest.push_back(
          {request.directory, contributor, storage::decode_row<TreeUsage>(row.value)});
    }
    keep_largest_contributions(largest, request.count_limit);
    if (rows.size() < kContributionPageSize) co_return largest;
    cursor = storage::get_successor_key(rows.back().key);
  }
}

}  // namespace

void register_handlers(MetadataService& service) {
  service.register_handler(&report_usage);
  service.register_handler(&count_usage);
  service.register_handler(&read_usage, PeerRole::kAdministrator);
  service.register_handler(&audit_usage, PeerRole::kAdministrator);
  service.register_handler(&list_subdirectory_usage, PeerRole::kAdministrator);
}

}  // namespace reelfs::metadata::usage
