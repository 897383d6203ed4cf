#include "controller/disk_table.h"

#include <algorithm>

namespace reelfs::controller {
namespace {

Duration find_median_latency(std::vector<Duration> latencies) {
  std::erase(latencies, Duration());
  if (latencies.empty()) return {};
  const auto median = latencies.begin() + (std::ssize(latencies) - 1) / 2;
  std::ranges::nth_element(latencies, median);
  return *median;
}

}  // namespace

bool DiskTable::record_report(NodeId node, const DiskReport& report, TimePoint now) {
  if (node.value >= records_.size()) records_.resize(node.value + 1);
  Record& record = records_[node.value];
  const bool was_healthy = record.condition == DiskCondition::kHealthy;
  record = {report.condition, report.latencies, now};
  return was_healthy != (report.condition == DiskCondition::kHealthy);
}

DiskSummary DiskTable::summarize_disks(NodeId recipient, TimePoint now) const {
  UnhealthyDisks unhealthy_disks;
  std::vector<Duration> read_latencies;
  std::vector<Duration> write_latencies;
  for (NodeId node; node.value < records_.size(); node = node.get_next()) {
    const Record& record = records_[node.value];
    if (now - record.report_time >= report_lifetime_) continue;
    if (record.condition != DiskCondition::kHealthy) unhealthy_disks[node] = record.condition;
    if (node == recipient) continue;
    read_latencies.push_back(record.latencies.read);
    write_latencies.push_back(record.latencies.write);
  }
  return {{find_median_latency(std::move(read_latencies)),
           find_median_latency(std::move(write_latencies))},
          std::move(unhealthy_disks)};
}

}  // namespace reelfs::controller
