#include "metadata/damage.h"

#include <spdlog/spdlog.h>

#include "runtime/test_hooks.h"

namespace reelfs::metadata {

tl::unexpected<Error> report_damage(std::string_view description) {
  record_coverage(kDamageCoverageName);
  Error error{ErrorCode::kCorruptData,
              fmt::format("damaged metadata: {}; run 'reelfs fsck --repair'", description)};
  spdlog::error("{}", error.message);
  return make_error(std::move(error));
}

}  // namespace reelfs::metadata
