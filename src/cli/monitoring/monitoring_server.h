#pragma once

#include <memory>
#include <optional>
#include <string>

#include "cli/monitoring/cluster_view.h"
#include "cli/monitoring/http_server.h"
#include "server/node.h"

namespace reelfs::cli {

// Serves the status page at /, a node's Prometheus metrics at /metrics, and /health, over plain
// HTTP. One event loop has the connections and another builds the documents, so that nothing delays
// /health, on which a load balancer depends.
class MonitoringServer {
 public:
  // `node` and the threads of `process` must outlive the server.
  static Result<std::unique_ptr<MonitoringServer>> start_server(const std::string& address,
                                                                Process& process,
                                                                server::Node& node);

  // Use start_server.
  MonitoringServer(Process& process, server::Node& node, FileDescriptor listener,
                   bool listens_on_loopback);
  MonitoringServer(const MonitoringServer&) = delete;
  MonitoringServer& operator=(const MonitoringServer&) = delete;
  ~MonitoringServer();

 private:
  Task<HttpResponse> handle_request(HttpRequest request);
  // These run on document_loop_.
  Task<> deliver_document(std::string path, Future<HttpResponse> result);
  Task<HttpResponse> build_document(const std::string& path);
  Task<std::string> collect_metrics();

  server::Node& node_;
  bool listens_on_loopback_;
  EventLoop& http_loop_;
  std::optional<HttpServer> http_server_;
  EventLoop& document_loop_;
  std::optional<ClusterView> view_;
  TaskScope document_tasks_;
};

}  // namespace reelfs::cli
