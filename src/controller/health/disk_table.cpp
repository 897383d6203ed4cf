#include "controller/health/disk_table.h"

#include <algorithm>

namespace reelfs::controller {
namespace {

Duration find_median_latency(const std::vector<DiskLatencies>& disks,
                             Duration DiskLatencies::* kind) {
  std::vector<Duration> latencies;
  for (const DiskLatencies& disk : disks) {
    if (disk.*kind != Duration()) latencies.push_back(disk.*kind);
  }
  if (latencies.empty()) return {};
  const auto median = latencies.begin() + (std::ssize(latencies) - 1) / 2;
  std::ranges::nth_element(latencies, median);
  return *median;
}

DiskLatencies find_median_latencies(const std::vector<DiskLatencies>& disks) {
  return {find_median_latency(disks, &DiskLatencies::read),
          find_median_latency(disks, &DiskLatencies::write)};
}

}  // namespace

bool DiskTable::record_report(const NodeStatus& status, TimePoint now) {
  Record record{.latencies = status.disk_report.latencies, .report_time = now};
  const auto record_condition = [&](DiskIndex disk, DiskCondition condition) {
    if (condition != DiskCondition::kHealthy)
      record.unhealthy_disks[{status.node, disk}] = condition;
  };
  record_condition(kMetadataDisk, status.disk_report.condition);
  for (const DataDiskStatus& disk : status.data_disks) {
    if (disk.index == kMetadataDisk) continue;
    // Every request to it uses its index on the metadata disk.
    const DiskCondition index_condition = status.disk_report.condition;
    record_condition(disk.index, is_disk_faulty(index_condition)
                                     ? std::max(disk.report.condition, index_condition)
                                     : disk.report.condition);
    record.data_disk_latencies.push_back(disk.report.latencies);
  }
  if (status.node.value >= records_.size()) records_.resize(status.node.value + 1);
  const auto get_target = &UnhealthyDisks::value_type::first;
  const bool has_changed =
      !std::ranges::equal(record.unhealthy_disks, records_[status.node.value].unhealthy_disks, {},
                          get_target, get_target);
  records_[status.node.value] = std::move(record);
  return has_changed;
}

DiskSummary DiskTable::summarize_disks(NodeId recipient, TimePoint now) const {
  const bool has_single_disk =
      recipient.value >= records_.size() || records_[recipient.value].data_disk_latencies.empty();
  UnhealthyDisks unhealthy_disks;
  std::vector<DiskLatencies> latencies;
  std::vector<DiskLatencies> data_disk_latencies;
  for (NodeId node; node.value < records_.size(); node = node.get_next()) {
    const Record& record = records_[node.value];
    if (now - record.report_time >= report_lifetime_) continue;
    unhealthy_disks.insert(record.unhealthy_disks.begin(), record.unhealthy_disks.end());
    if (node == recipient) continue;
    if (record.data_disk_latencies.empty() == has_single_disk)
      latencies.push_back(record.latencies);
    std::ranges::copy(record.data_disk_latencies, std::back_inserter(data_disk_latencies));
  }
  return {find_median_latencies(latencies), std::move(unhealthy_disks),
          find_median_latencies(data_disk_latencies)};
}

}  // namespace reelfs::controller
