#include "raft/host/downtime_marker.h"

#include <absl/strings/numbers.h>

#include <string>

#include "raft/types.h"
#include "runtime/event_loop.h"

namespace reelfs::raft {
namespace {

constexpr size_t kMarkerDigitCount = 20;

}  // namespace

DowntimeMarker::DowntimeMarker(Disk* volatile_disk, DiskId disk_id, LaneIndex lane)
    : was_downtime_long_(volatile_disk != nullptr) {
  if (volatile_disk == nullptr) return;
  const std::string name = fmt::format("raft-time-{:016x}-{}", disk_id.value, lane.value);
  file_ = volatile_disk->open_file(name, OpenMode::kCreateIfMissing).value_or(nullptr);
  if (!file_) return;
  const std::string digits(file_->read_at(0, kMarkerDigitCount).value_or(Bytes()).get_view());
  Duration::rep marker_time = 0;
  if (!absl::SimpleAtoi(digits, &marker_time)) return;
  const Duration downtime = get_loop().get_time() - TimePoint(Duration(marker_time));
  was_downtime_long_ = downtime < Duration() || downtime > kMaximumShortDowntime;
}

void DowntimeMarker::store_current_time() {
  if (!file_) return;
  const std::string digits =
      fmt::format("{:0{}}", get_loop().get_time().time_since_epoch().count(), kMarkerDigitCount);
  const std::string_view buffer = digits;
  static_cast<void>(file_->write_at(0, {&buffer, 1}));
}

}  // namespace reelfs::raft
