// The JSON forms of the reports. They share a file because the JSON library is slow to compile.
#include <boost/locale/utf.hpp>
#include <nlohmann/json.hpp>

#include "admin/display_text.h"
#include "admin/fsck.h"
#include "admin/inspection.h"
#include "admin/status.h"
#include "admin/usage.h"
#include "controller/placement/voter_count.h"

namespace reelfs::admin {
namespace {

using ReportJson = nlohmann::ordered_json;

template <typename Id>
ReportJson convert_ids(const std::vector<Id>& ids) {
  ReportJson values = ReportJson::array();
  for (const Id id : ids) values.push_back(id.value);
  return values;
}

ReportJson convert_usage(const chunk::ChunkUsage& usage) {
  return {{"total_bytes", usage.total_bytes},
          {"available_bytes", usage.available_bytes},
          {"chunk_bytes", usage.live_bytes},
          {"chunk_count", usage.chunk_count}};
}

ReportJson convert_scrub(const chunk::ScrubStatus& scrub) {
  return {{"age_seconds", scrub.age / 1s}, {"has_complete_pass", scrub.has_complete_pass}};
}

ReportJson convert_data_disk(const controller::DataDiskStatus& disk,
                             std::optional<NodeState> state) {
  ReportJson json = {
      {"index", disk.index == kMetadataDisk ? ReportJson() : ReportJson(disk.index.value)},
      {"path", disk.path},
      {"state", get_disk_state_name(state)},
      {"condition", get_data_disk_condition_name(disk)},
      {"cause", disk.report.cause},
      {"scrub", convert_scrub(disk.scrub)}};
  json.update(convert_usage(disk.usage));
  return json;
}

ReportJson convert_chunk_group(const ChunkGroupInfo& group, const ChunkGroupHealth& health) {
  constexpr std::array kClassNames = {"flash", "bulk", "encoded"};
  ReportJson json = {{"id", group.id.value},
                     {"storage_class", kClassNames.at(static_cast<size_t>(group.storage_class))},
                     {"required_member_count", group.get_required_member_count()},
                     {"members", convert_ids(group.members)},
                     {"complete_copies", ReportJson::array()}};
  for (const StorageTarget member : group.list_member_targets())
    json["member_disks"].push_back(member.disk.value);
  for (const StorageTarget member : health.complete_copies)
    json["complete_copies"].push_back(member.node.value);
  return json;
}

ReportJson convert_node(const ClusterStatus& status, const NodeInfo& node) {
  const Result<controller::NodeStatus>& answer = status.nodes[node.id.value];
  ReportJson json = {{"id", node.id.value},
                     {"address", node.address},
                     {"failure_domain", node.failure_domain},
                     {"state", get_node_state_name(node.state)},
                     {"is_up", answer.has_value()}};
  if (!answer) {
    json["error"] = describe_error(answer.error());
    return json;
  }
  json.update({{"uptime_seconds", answer->uptime / 1s},
               {"map_version", answer->map_version.value},
               {"leader_count",
                std::ranges::count(answer->replicas, true, &controller::ReplicaStatus::is_serving)},
               {"replica_count", answer->replicas.size()},
               {"disk_condition", get_condition_name(answer->get_disk_condition())},
               {"data_disks", ReportJson::array()},
               {"request_count", answer->request_count},
               {"shard_request_count", answer->shard_request_count},
               {"connection_count", answer->connection_count},
               {"floating_addresses", answer->floating_addresses}});
  json.update(convert_usage(answer->sum_disk_usage()));
  json["data_directory"] = convert_usage(answer->disk_usage);
  json["data_directory"]["scrub"] = convert_scrub(answer->scrub);
  for (const controller::DataDiskStatus& disk : answer->data_disks)
    json["data_disks"].push_back(convert_data_disk(disk, status.get_disk_state(node.id, disk.id)));
  return json;
}

ReportJson convert_shard(const ShardHealth& shard) {
  return {{"id", shard.shard.value},
          {"leader", shard.leader ? ReportJson(shard.leader->value) : ReportJson()},
          {"voters", convert_ids(shard.voters)},
          {"current_replicas", convert_ids(shard.current_replicas)},
          {"awaited_nodes", convert_ids(shard.awaited_nodes)},
          {"byte_count", shard.byte_count}};
}

ReportJson convert_directory_usage(const DirectoryUsage& directory) {
  ReportJson json = {{"path", directory.path}};
  if (directory.usage) {
    json.update({{"bytes", directory.usage->bytes},
                 {"file_count", directory.usage->file_count},
                 {"directory_count", directory.usage->directory_count}});
  } else {
    json["error"] = describe_error(directory.usage.error());
  }
  if (const std::optional<Quota>& quota = directory.quota) {
    json["quota"] = {
        {"byte_limit", quota->byte_limit ? ReportJson(*quota->byte_limit) : ReportJson()},
        {"entry_limit", quota->entry_limit ? ReportJson(*quota->entry_limit) : ReportJson()},
        {"used_share", directory.get_used_share()},
        {"state", get_quota_state_name(directory)}};
  }
  return json;
}

ReportJson convert_directory_usages(const std::vector<DirectoryUsage>& directories) {
  ReportJson json = ReportJson::array();
  for (const DirectoryUsage& directory : directories)
    json.push_back(convert_directory_usage(directory));
  return json;
}

double convert_to_seconds(Duration duration) {
  return std::chrono::duration<double>(duration).count();
}

ReportJson convert_rates(const std::vector<NamedRate>& rates) {
  ReportJson json = ReportJson::array();
  for (const auto& [name, rate] : rates) {
    json.push_back({{"name", name}, {"requests_per_second", rate}});
  }
  return json;
}

ReportJson convert_activity(NodeId node, const server::NodeActivity& activity) {
  ReportJson call_counts = ReportJson::object();
  gateway::OperationCounters total;
  for (const auto& [method, counters] : activity.requests.operations) {
    call_counts[get_operation_name(method)] = counters.count_calls();
    // The latency of that request is the time for which another client holds a lock.
    if (method != TestLockRequest::kMethod) total.merge_counters(counters);
  }
  return {{"id", node.value},
          {"uptime_seconds", convert_to_seconds(activity.uptime)},
          {"operations", call_counts},
          {"latency_buckets", total.latency_buckets},
          {"failure_count", total.failure_count},
          {"restored_bytes", activity.maintenance.restored_bytes},
          {"collected_bytes", activity.maintenance.collected_bytes}};
}

// Replaces each byte that is not valid UTF-8, or is part of U+FFFD, with U+FFFD and two hexadecimal
// digits. Different names thus stay different.
std::string escape_invalid_utf8(std::string_view text) {
  using Utf8 = boost::locale::utf::utf_traits<char>;
  constexpr char32_t kReplacementCharacter = U'\ufffd';
  std::string escaped;
  while (!text.empty()) {
    const char* end = text.data();
    const auto code_point = Utf8::decode(end, text.data() + text.size());
    size_t size = end - text.data();
    if (boost::locale::utf::is_valid_codepoint(code_point) && code_point != kReplacementCharacter) {
      escaped += text.substr(0, size);
    } else {
      escaped += fmt::format("\ufffd{:02x}", static_cast<uint8_t>(text.front()));
      size = 1;
    }
    text.remove_prefix(size);
  }
  return escaped;
}

void escape_strings(ReportJson& json) {
  if (json.is_string()) json = escape_invalid_utf8(json.get_ref<const std::string&>());
  if (!json.is_structured()) return;
  for (ReportJson& element : json) escape_strings(element);
}

// File names need not be valid UTF-8.
std::string format_json_line(ReportJson json) {
  escape_strings(json);
  return json.dump() + "\n";
}

}  // namespace

std::string format_status_json(const ClusterStatus& status) {
  ReportJson json = {{"health", get_health_name(status.health)},
                     {"problems", ReportJson::array()},
                     {"map_version", status.map->version.value},
                     {"replica_count", status.map->replica_count},
                     {"voter_count", controller::choose_voter_count(*status.map)},
                     {"is_capacity_known", status.is_capacity_known()},
                     {"total_bytes", status.capacity.total_bytes},
                     {"available_bytes", status.capacity.available_bytes},
                     {"trash",
                      {{"retention_seconds", status.map->trash_retention / 1s},
                       {"is_under_pressure", status.trash.is_under_pressure},
                       {"file_count", status.trash.file_count},
                       {"directory_count", status.trash.directory_count},
                       {"bytes", status.trash.stored_bytes}}},
                     {"scrub", convert_scrub(status.find_oldest_scrub())},
                     {"controller", convert_shard(status.shards.back())}};
  for (const Problem& problem : status.problems) {
    json["problems"].push_back({{"severity", get_health_name(problem.severity)},
                                {"cause", problem.cause},
                                {"remedy", problem.remedy},
                                {"shards", convert_ids(problem.shards)},
                                {"chunk_groups", convert_ids(problem.chunk_groups)}});
  }
  for (const NodeInfo& node : status.map->nodes)
    json["nodes"].push_back(convert_node(status, node));
  for (const ShardHealth& shard : status.shards) {
    if (shard.shard != kControllerShard) json["shards"].push_back(convert_shard(shard));
  }
  for (const ChunkGroupInfo& group : status.map->chunk_groups) {
    json["chunk_groups"].push_back(convert_chunk_group(group, status.chunk_groups[group.id.value]));
  }
  return format_json_line(std::move(json));
}

std::string format_sessions_json(const std::vector<SessionSummary>& sessions) {
  ReportJson json = ReportJson::array();
  for (const SessionSummary& session : sessions) {
    json.push_back({{"session", session.session.value},
                    {"client_name", session.client_name},
                    {"start_unix_seconds", session.creation_time.time_since_epoch() / 1s},
                    {"idle_seconds", convert_to_seconds(session.idle_time)},
                    {"open_file_count", session.held_inode_count}});
  }
  return format_json_line(std::move(json));
}

std::string format_locks_json(const std::vector<LockSummary>& locks) {
  ReportJson json = ReportJson::array();
  for (const auto& [inode, path, lock, client_name] : locks) {
    json.push_back({{"inode", inode.value},
                    {"path", path},
                    {"session", lock.session.value},
                    {"client_name", client_name},
                    {"process_id", lock.get_reported_process_id()},
                    {"is_flock", lock.family == LockFamily::kFlock},
                    {"is_exclusive", lock.type == LockType::kExclusive},
                    {"first_byte", lock.first_byte},
                    {"last_byte", lock.last_byte}});
  }
  return format_json_line(std::move(json));
}

std::string format_directory_usage_json(const DirectoryUsage& directory) {
  return format_json_line(convert_directory_usage(directory));
}

std::string format_usage_report_json(const UsageReport& report) {
  return format_json_line(
      {{"is_complete", report.is_complete},
       {"largest_directories", convert_directory_usages(report.largest_directories)},
       {"quotas", convert_directory_usages(report.quotas)}});
}

std::string format_activity_json(const ClusterActivity& activity) {
  ReportJson json = {{"directories", convert_rates(activity.directories)},
                     {"clients", convert_rates(activity.clients)},
                     {"time_seconds", convert_to_seconds(activity.time.time_since_epoch())},
                     {"silent_node_count", activity.silent_node_count},
                     {"nodes", ReportJson::array()}};
  for (const auto& [id, node] : activity.nodes) json["nodes"].push_back(convert_activity(id, node));
  for (size_t index = 0; index + 1 < gateway::kLatencyBucketCount; ++index) {
    json["latency_bounds_seconds"].push_back(gateway::get_latency_bound(index).count());
  }
  return format_json_line(std::move(json));
}

std::string format_fsck_json(const FsckReport& report) {
  ReportJson json = {{"is_clean", report.is_clean()},
                     {"findings", ReportJson::array()},
                     {"omitted_finding_count", report.omitted_finding_count},
                     {"trash_finding_count", report.trash_finding_count},
                     {"inode_count", report.inode_count},
                     {"directory_count", report.directory_count},
                     {"entry_count", report.entry_count},
                     {"chunk_count", report.chunk_count},
                     {"replica_count", report.replica_count},
                     {"maximum_scrub_age_days", report.maximum_scrub_age.count()},
                     {"repairs", report.repairs},
                     {"remedy", report.remedy}};
  for (const Finding& finding : report.findings) {
    json["findings"].push_back(
        {{"kind", get_damage_name(finding.kind)}, {"description", finding.description}});
  }
  return format_json_line(std::move(json));
}

}  // namespace reelfs::admin
