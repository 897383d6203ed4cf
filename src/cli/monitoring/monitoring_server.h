#pragma once

#include <memory>
#include <string>

#include "server/node.h"

struct mg_context;

namespace reelfs::cli {

// Serves a node's status page at / and its Prometheus metrics at /metrics, over plain HTTP, from
// threads of its own.
class MonitoringServer {
 public:
  // `node` must outlive the server.
  static Result<std::unique_ptr<MonitoringServer>> start_server(const std::string& address,
                                                                const server::Node& node);

  explicit MonitoringServer(mg_context* context) : context_(context) {}
  MonitoringServer(const MonitoringServer&) = delete;
  MonitoringServer& operator=(const MonitoringServer&) = delete;
  ~MonitoringServer();

 private:
  mg_context* context_;
};

}  // namespace reelfs::cli
