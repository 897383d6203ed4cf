#include "cli/monitoring/monitoring_server.h"

#include <civetweb.h>

#include <array>

#include "cli/monitoring/metrics.h"
#include "cli/monitoring/status_page.h"
#include "runtime/real/tcp_socket.h"

namespace reelfs::cli {
namespace {

constexpr int kHttpOk = 200;
constexpr int kHttpNotFound = 404;
constexpr int kHttpMethodNotAllowed = 405;

int send_http_body(mg_connection* connection, const char* content_type, const std::string& body) {
  mg_send_http_ok(connection, content_type, static_cast<long long>(body.size()));
  mg_write(connection, body.data(), body.size());
  return kHttpOk;
}

int send_http_error(mg_connection* connection, int status, const char* message) {
  mg_send_http_error(connection, status, "%s", message);
  return status;
}

// Answers every request, so none reaches the library's own handlers.
int handle_http_request(mg_connection* connection) {
  const mg_request_info& request = *mg_get_request_info(connection);
  const auto& node = *static_cast<const server::Node*>(request.user_data);
  if (std::string_view(request.request_method) != "GET") {
    return send_http_error(connection, kHttpMethodNotAllowed, "Only GET is supported.");
  }
  const std::string_view path = request.local_uri != nullptr ? request.local_uri : "";
  if (path == "/") {
    return send_http_body(connection, "text/html; charset=utf-8",
                          format_status_page(node.get_statistics(), node.get_map().get()));
  }
  if (path == "/metrics") {
    return send_http_body(connection, "text/plain; version=0.0.4",
                          format_metrics(node.get_statistics()));
  }
  return send_http_error(connection, kHttpNotFound, "The pages are / and /metrics.");
}

}  // namespace

Result<std::unique_ptr<MonitoringServer>> MonitoringServer::start_server(const std::string& address,
                                                                         const server::Node& node) {
  // The library does not report why it cannot listen.
  RETURN_IF_ERROR(open_listening_socket(address));
  std::array<const char*, 7> options = {"listening_ports",    address.c_str(), "num_threads", "2",
                                        "request_timeout_ms", "5000",          nullptr};
  const mg_callbacks callbacks{.begin_request = handle_http_request};
  mg_context* const context =
      mg_start(&callbacks, const_cast<server::Node*>(&node), options.data());
  if (context == nullptr) {
    return make_error(ErrorCode::kIoError, "cannot serve HTTP on {}", address);
  }
  return std::make_unique<MonitoringServer>(context);
}

MonitoringServer::~MonitoringServer() { mg_stop(context_); }

}  // namespace reelfs::cli
