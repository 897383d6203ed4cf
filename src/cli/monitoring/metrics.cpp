#include "cli/monitoring/metrics.h"

#include <prometheus/counter.h>
#include <prometheus/gauge.h>
#include <prometheus/histogram.h>
#include <prometheus/metric_family.h>
#include <prometheus/registry.h>
#include <prometheus/text_serializer.h>

#include "admin/display_text.h"
#include "admin/inspection.h"

namespace reelfs::cli {
namespace {

// The samples of one scrape. Names get the prefix "reelfs_".
class MetricSamples {
 public:
  void add_gauge(const std::string& name, const char* help, double value,
                 const prometheus::Labels& labels = {}) {
    prometheus::BuildGauge()
        .Name("reelfs_" + name)
        .Help(help)
        .Register(registry_)
        .Add(labels)
        .Set(value);
  }
  void add_counter(const std::string& name, const char* help, double value,
                   const prometheus::Labels& labels = {}) {
    prometheus::BuildCounter()
        .Name("reelfs_" + name)
        .Help(help)
        .Register(registry_)
        .Add(labels)
        .Increment(value);
  }
  void add_latency_histogram(const std::string& name, const char* help,
                             const gateway::OperationCounters& counters,
                             const prometheus::Labels& labels) {
    prometheus::Histogram::BucketBoundaries bounds;
    while (bounds.size() + 1 < gateway::kLatencyBucketCount) {
      bounds.push_back(gateway::get_latency_bound(bounds.size()).count());
    }
    prometheus::BuildHistogram()
        .Name("reelfs_" + name)
        .Help(help)
        .Register(registry_)
        .Add(labels, bounds)
        .ObserveMultiple({counters.latency_buckets.begin(), counters.latency_buckets.end()},
                         std::chrono::duration<double>(counters.total_latency).count());
  }
  [[nodiscard]] std::string format_text() const {
    return prometheus::TextSerializer().Serialize(registry_.Collect());
  }

 private:
  prometheus::Registry registry_;
};

void add_disk_metrics(bool is_serving, const chunk::ChunkUsage& usage, const DiskReport& report,
                      const chunk::ScrubStatus& scrub, const prometheus::Labels& labels,
                      MetricSamples& samples) {
  samples.add_gauge("disk_serving", "1 if the disk is open.", is_serving, labels);
  samples.add_gauge("disk_scrub_age_seconds",
                    "Time since the start of the last complete scrub, or else of the first.",
                    scrub.age / 1s, labels);
  samples.add_gauge("disk_size_bytes", "Size of the disk, less the reserve.", usage.total_bytes,
                    labels);
  samples.add_gauge("disk_available_bytes", "Free space, less the reserve.", usage.available_bytes,
                    labels);
  const auto& [condition, latencies, cause] = report;
  samples.add_gauge("disk_slow", "1 if the disk is much slower than the others.",
                    condition == DiskCondition::kSlow, labels);
  samples.add_gauge("disk_stalled", "1 if an operation of the disk is overdue.",
                    condition == DiskCondition::kStalled, labels);
  samples.add_gauge("disk_failing", "1 if the disk returns errors or corrupt metadata.",
                    condition == DiskCondition::kFailing, labels);
  for (const auto& [operation, latency] :
       {std::pair("read", latencies.read), std::pair("write", latencies.write)}) {
    prometheus::Labels operation_labels = labels;
    operation_labels["operation"] = operation;
    samples.add_gauge("disk_latency_seconds",
                      "Duration of recent disk operations, weighted by duration.",
                      std::chrono::duration<double>(latency).count(), operation_labels);
  }
  samples.add_gauge("segment_bytes", "Size of the chunk segment files.", usage.segment_bytes,
                    labels);
  samples.add_gauge("chunk_bytes", "Size of the stored chunks.", usage.live_bytes, labels);
  samples.add_gauge("chunks", "Number of stored chunks.", usage.chunk_count, labels);
}

void add_replica_metrics(const controller::ReplicaStatus& replica, MetricSamples& samples) {
  const raft::GroupStatus& group = replica.group;
  const prometheus::Labels labels = {{"shard", admin::format_shard_name(group.shard)}};
  samples.add_gauge("shard_serving", "1 if this replica leads and serves.", replica.is_serving,
                    labels);
  samples.add_gauge("shard_has_leader", "1 if this replica knows a leader.",
                    group.leader.has_value(), labels);
  samples.add_gauge("shard_verified", "1 if this replica may vote.", group.is_verified, labels);
  samples.add_gauge("shard_term", "Raft term; it rises with each election.", group.term.value,
                    labels);
  samples.add_gauge("shard_commit_index", "Last committed entry.", group.commit_index.value,
                    labels);
  samples.add_gauge("shard_applied_index", "Last applied entry.", group.applied_index.value,
                    labels);
  samples.add_gauge("shard_bytes", "Estimated size of the rows.", replica.byte_count, labels);
  if (!replica.is_serving) return;
  uint64_t lag = 0;
  for (const raft::FollowerStatus& follower : group.followers) {
    lag = std::max(
        lag, group.commit_index.value - std::min(group.commit_index, follower.match_index).value);
  }
  samples.add_gauge("shard_replication_lag_entries",
                    "At the leader: committed entries that the slowest follower lacks.", lag,
                    labels);
  samples.add_gauge("shard_unreachable_followers", "At the leader: followers that do not answer.",
                    std::ranges::count(group.followers, false, &raft::FollowerStatus::is_reachable),
                    labels);
}

void add_activity_metrics(const server::NodeActivity& activity, MetricSamples& samples) {
  for (const auto& [method, counters] : activity.requests.operations) {
    const prometheus::Labels labels = {{"operation", admin::get_operation_name(method)}};
    samples.add_latency_histogram("operation_duration_seconds",
                                  "Time from the arrival of a client's request to its reply.",
                                  counters, labels);
    samples.add_counter("operation_failures_total", "Requests that the cluster could not serve.",
                        counters.failure_count, labels);
  }
  for (const auto& [method, count] : activity.method_call_counts) {
    samples.add_counter("method_requests_total", "Requests and messages from clients and nodes.",
                        count, {{"method", admin::get_operation_name(method)}});
  }
  samples.add_counter("elections_won_total", "Raft elections won, including leadership transfers.",
                      activity.won_election_count);
  samples.add_counter("rewritten_bytes_total", "File data read here for the background encoder.",
                      activity.chunk_client.rewritten_bytes);
  samples.add_counter("decoded_bytes_total", "File data that reads computed from other fragments.",
                      activity.chunk_client.decoded_bytes);
  const chunk::MaintenanceCounters& maintenance = activity.maintenance;
  samples.add_counter("restored_chunks_total", "Chunks copied here for repair or rebalancing.",
                      maintenance.restored_chunk_count);
  samples.add_counter("restored_bytes_total", "Size of the restored chunks.",
                      maintenance.restored_bytes);
  samples.add_counter("damaged_chunks_total", "Attempts to replace a corrupt or unreadable chunk.",
                      maintenance.damaged_chunk_count);
  samples.add_counter("collected_chunks_total", "Chunks deleted as garbage.",
                      maintenance.collected_chunk_count);
  samples.add_counter("collected_bytes_total", "Size of the collected chunks.",
                      maintenance.collected_bytes);
  samples.add_counter("scrubbed_bytes_total", "Size of the chunks that the scrubber has read.",
                      maintenance.scrubbed_bytes);
}

void add_directory_metrics(const admin::DirectoryUsage& directory, MetricSamples& samples) {
  if (!directory.usage) return;
  // Prometheus refuses a whole scrape for one label that is not UTF-8.
  const std::string quoted_path = fmt::format("{:?}", directory.path);
  const prometheus::Labels labels = {{"path", quoted_path.substr(1, quoted_path.size() - 2)}};
  samples.add_gauge("directory_bytes", "Size of the files in the tree, without holes.",
                    directory.usage->bytes, labels);
  samples.add_gauge("directory_entries", "Files and directories in the tree.",
                    directory.usage->get_entry_count(), labels);
  const std::optional<Quota>& quota = directory.quota;
  if (!quota) return;
  if (quota->byte_limit)
    samples.add_gauge("quota_byte_limit", "Limit of directory_bytes.", *quota->byte_limit, labels);
  if (quota->entry_limit) {
    samples.add_gauge("quota_entry_limit", "Limit of directory_entries.", *quota->entry_limit,
                      labels);
  }
  samples.add_gauge("quota_used_ratio", "The larger of the used shares of both limits.",
                    directory.get_used_share(), labels);
  samples.add_gauge("quota_level", "1 if new files are refused, and 2 if new data is too.",
                    static_cast<int>(quota->level), labels);
}

void add_usage_metrics(const admin::UsageReport& report, MetricSamples& samples) {
  samples.add_gauge("usage_complete", "0 while the cluster counts its files.", report.is_complete);
  for (const auto& directory : report.largest_directories)
    add_directory_metrics(directory, samples);
  for (const auto& directory : report.quotas) add_directory_metrics(directory, samples);
}

}  // namespace

std::string format_metrics(const controller::NodeStatus& status,
                           const std::optional<server::NodeActivity>& activity,
                           size_t divergent_replica_count,
                           const std::optional<admin::UsageReport>& usage) {
  MetricSamples samples;
  samples.add_gauge("responsive", "1 if the node has started and every event loop answers.",
                    activity.has_value());
  if (activity) add_activity_metrics(*activity, samples);
  if (usage) add_usage_metrics(*usage, samples);
  samples.add_gauge("uptime_seconds", "Time since the node started.",
                    std::chrono::duration<double>(status.uptime).count());
  samples.add_gauge("map_version", "Version of the node's cluster map.", status.map_version.value);
  samples.add_gauge("connections", "Accepted connections that are open.", status.connection_count);
  samples.add_counter("requests_total", "File system operations received from clients.",
                      status.request_count);
  samples.add_counter("shard_requests_total", "Requests to shards that the node leads.",
                      status.shard_request_count);
  samples.add_gauge("divergent_replicas", "Shard replicas that the node found to differ.",
                    divergent_replica_count);
  samples.add_gauge("demoted", "1 if the node avoids leaderships and mounts, because it lags.",
                    status.health.is_demoted);
  samples.add_gauge("loop_lag_seconds", "The time that the event loops lost in the last 30 s.",
                    std::chrono::duration<double>(status.health.loop_lag).count());
  samples.add_gauge("disk_low_on_space", "1 if the node refuses new data.", status.is_low_on_space);
  add_disk_metrics(/*is_serving=*/true, status.disk_usage, status.disk_report, status.scrub, {},
                   samples);
  for (const controller::DataDiskStatus& disk : status.data_disks) {
    const prometheus::Labels labels = {{"disk", admin::format_disk_index(disk.index)},
                                       {"path", disk.path}};
    add_disk_metrics(disk.phase == controller::DataDiskPhase::kServing, disk.usage, disk.report,
                     disk.scrub, labels, samples);
  }
  for (const controller::ReplicaStatus& replica : status.replicas) {
    add_replica_metrics(replica, samples);
  }
  return samples.format_text();
}

}  // namespace reelfs::cli
