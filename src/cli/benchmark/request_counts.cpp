#include "cli/benchmark/request_counts.h"

#include <boost/asio/ip/tcp.hpp>

#include "cli/local_cluster/node_records.h"
#include "runtime/real/network/tcp_socket.h"

namespace reelfs::cli {
namespace {

constexpr Duration kMetricsTimeout = 5s;

// Returns an empty name for a line of another metric.
std::string get_counter_name(const std::string& line) {
  constexpr std::string_view kPrefix = "reelfs_method_requests_total{method=\"";
  if (line.starts_with("reelfs_requests_total ")) return "all_from_clients";
  if (line.starts_with("reelfs_shard_requests_total ")) return "all_at_shards";
  if (!line.starts_with(kPrefix)) return {};
  return line.substr(kPrefix.size(), line.rfind('"') - kPrefix.size());
}

}  // namespace

Result<bench::RequestCounts> read_request_counts(const std::filesystem::path& cluster_directory) {
  ASSIGN_OR_RETURN(const auto nodes, load_node_records(cluster_directory));
  bench::RequestCounts counts;
  for (const NodeRecord& node : nodes) {
    ASSIGN_OR_RETURN(const HostAndPort address, parse_address(node.http_address));
    boost::asio::ip::tcp::iostream stream;
    stream.expires_after(kMetricsTimeout);
    stream.connect(address.host, fmt::format("{}", address.port));
    stream << "GET /metrics HTTP/1.0\r\nHost: " << node.http_address << "\r\n\r\n" << std::flush;
    bool has_counters = false;
    for (std::string line; std::getline(stream, line);) {
      const std::string name = get_counter_name(line);
      if (name.empty()) continue;
      has_counters = true;
      counts[name] += std::llround(std::strtod(&line[line.rfind(' ') + 1], nullptr));
    }
    if (!has_counters) {
      return make_error(ErrorCode::kUnavailable, "cannot read http://{}/metrics",
                        node.http_address);
    }
  }
  return counts;
}

}  // namespace reelfs::cli
