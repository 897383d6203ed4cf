#include "cli/monitoring/status_page.h"

#include <absl/strings/str_replace.h>

#include <algorithm>

#include "admin/display_text.h"

namespace reelfs::cli {
namespace {

using TableRow = std::vector<std::string>;

constexpr std::string_view kPageHead = R"(<!doctype html>
<html lang="en"><meta charset="utf-8"><meta http-equiv="refresh" content="2"><title>reelfs</title>
<style>
body { font: 15px system-ui, sans-serif; margin: 2em; }
table { border-collapse: collapse; }
th, td { padding: 0.2em 1.5em 0.2em 0; text-align: left; border-bottom: 1px solid #ddd; }
</style>
)";

std::string escape_html(const std::string& text) {
  return absl::StrReplaceAll(
      text, {{"&", "&amp;"}, {"<", "&lt;"}, {">", "&gt;"}, {"\"", "&quot;"}, {"'", "&#39;"}});
}

// The first row is the header.
std::string format_html_table(std::string_view title, const std::vector<TableRow>& rows) {
  std::string html = fmt::format("<h2>{}</h2>\n<table>\n", title);
  for (const TableRow& row : rows) {
    html += "<tr>";
    for (const std::string& cell : row) {
      html += fmt::format("<{0}>{1}</{0}>", &row == &rows.front() ? "th" : "td", escape_html(cell));
    }
    html += "</tr>\n";
  }
  return html + "</table>\n";
}

std::string describe_node_health(const controller::NodeStatus& status, const ClusterMap* map) {
  if (map == nullptr) return "waiting for the cluster map from a seed node";
  if (status.is_disk_stalled) return "the disk has stalled";
  const auto leaderless_count = std::ranges::count_if(
      status.replicas, [](const auto& replica) { return !replica.group.leader; });
  if (leaderless_count > 0) return fmt::format("{} of its shards have no leader", leaderless_count);
  return status.is_low_on_space ? "the disk is nearly full" : "serving";
}

std::vector<TableRow> list_summary_rows(const controller::NodeStatus& status) {
  return {{"Uptime", "Requests", "Connections", "File data", "Available"},
          {fmt::format("{} s", status.uptime / 1s), std::to_string(status.request_count),
           std::to_string(status.connection_count),
           admin::format_byte_count(status.disk_usage.live_bytes),
           admin::format_byte_count(status.disk_usage.available_bytes)}};
}

std::vector<TableRow> list_node_rows(const ClusterMap& map) {
  std::vector<TableRow> rows = {{"Node", "Address", "Failure domain", "State in the map"}};
  for (const NodeInfo& node : map.nodes) {
    rows.push_back({std::to_string(node.id.value), node.address, node.failure_domain,
                    std::string(admin::get_node_state_name(node.state))});
  }
  return rows;
}

std::vector<TableRow> list_replica_rows(const controller::NodeStatus& status) {
  std::vector<TableRow> rows = {{"Shard", "Leader", "Verified", "Term", "Applied index", "Size"}};
  for (const controller::ReplicaStatus& replica : status.replicas) {
    const raft::GroupStatus& group = replica.group;
    rows.push_back({admin::format_shard_name(group.shard),
                    group.leader ? fmt::format("node {}", *group.leader) : "none",
                    group.is_verified ? "yes" : "no", std::to_string(group.term.value),
                    std::to_string(group.applied_index.value),
                    admin::format_byte_count(replica.byte_count)});
  }
  return rows;
}

}  // namespace

std::string format_status_page(const controller::NodeStatus& status, const ClusterMap* map) {
  std::string html =
      fmt::format("{}<h1>Node {}: {}</h1>\n<p><a href=\"metrics\">Prometheus metrics</a></p>\n",
                  kPageHead, status.node, describe_node_health(status, map));
  html += format_html_table("This node", list_summary_rows(status));
  if (map != nullptr) html += format_html_table("Cluster", list_node_rows(*map));
  return html + format_html_table("Replicas on this node", list_replica_rows(status));
}

}  // namespace reelfs::cli
