#pragma once

#include <memory>
#include <string>

#include "cli/monitoring/cluster_view.h"
#include "server/node.h"

struct mg_connection;
struct mg_context;

namespace reelfs::cli {

// Serves the status page at / and a node's Prometheus metrics at /metrics, over plain HTTP, from
// threads of its own.
class MonitoringServer {
 public:
  // `node` and the threads of `process` must outlive the server.
  static Result<std::unique_ptr<MonitoringServer>> start_server(const std::string& address,
                                                                Process& process,
                                                                server::Node& node);

  // Use start_server.
  MonitoringServer(Process& process, server::Node& node) : node_(node), view_(process, node) {}
  MonitoringServer(const MonitoringServer&) = delete;
  MonitoringServer& operator=(const MonitoringServer&) = delete;
  ~MonitoringServer();

 private:
  static int handle_request(mg_connection* connection);
  [[nodiscard]] std::string collect_metrics() const;

  server::Node& node_;
  ClusterView view_;
  bool listens_on_loopback_ = false;
  mg_context* context_ = nullptr;
};

}  // namespace reelfs::cli
