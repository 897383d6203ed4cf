#include "metadata/leader_context.h"

namespace reelfs::metadata {

Task<Result<std::vector<storage::Row>>> LeaderContext::scan_table(Table table) {
  return leadership_->evaluate_step(
      [table](storage::View& view) -> Result<std::vector<storage::Row>> {
        return view.scan_rows(Key(table), Key(table).get_prefix_end(), kNoRowLimit);
      });
}

}  // namespace reelfs::metadata
