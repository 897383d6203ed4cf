#include "admin/row_scan.h"

#include "server/requests.h"

namespace reelfs::admin {

Task<Status> visit_rows(ClusterConnection& connection, ShardId shard, metadata::Key prefix,
                        Duration timeout, std::function<bool(const storage::Row&)> visitor) {
  server::ScanRowsRequest request{std::string(prefix), std::string(prefix.get_prefix_end())};
  while (true) {
    CO_ASSIGN_OR_RETURN(const server::RowPage page,
                        co_await connection.get_router().call_leader(shard, request, timeout));
    if (!std::ranges::all_of(page.rows, visitor) || page.is_last) co_return Status();
    request.begin = storage::get_successor_key(page.rows.back().key);
  }
}

}  // namespace reelfs::admin
