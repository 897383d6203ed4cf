#include "cli/monitoring/monitoring_server.h"

#include <civetweb.h>

#include <array>
#include <future>

#include "cli/monitoring/metrics.h"
#include "runtime/real/tcp_socket.h"

namespace reelfs::cli {
namespace {

constexpr int kHttpOk = 200;
constexpr int kHttpForbidden = 403;
constexpr int kHttpNotFound = 404;
constexpr int kHttpMethodNotAllowed = 405;
constexpr int kHttpUnavailable = 503;
// A node with a stuck lane still reports its other metrics.
constexpr Duration kCounterTimeout = 2s;

constexpr std::string_view kStatusPage =
#include "status_page.html.inc"
    ;

int send_http_body(mg_connection* connection, const char* content_type, std::string_view body) {
  const std::string header = fmt::format(
      "HTTP/1.1 200 OK\r\nContent-Type: {}\r\nContent-Length: {}\r\nConnection: close\r\n"
      "Cache-Control: no-store\r\nX-Content-Type-Options: nosniff\r\n"
      "Content-Security-Policy: default-src 'none'; connect-src 'self'; img-src data:; "
      "script-src 'unsafe-inline'; style-src 'unsafe-inline'\r\n\r\n",
      content_type, body.size());
  mg_write(connection, header.data(), header.size());
  mg_write(connection, body.data(), body.size());
  return kHttpOk;
}

int send_http_error(mg_connection* connection, int status, const char* message) {
  mg_send_http_error(connection, status, "%s", message);
  return status;
}

int send_json_document(mg_connection* connection, const Result<std::string>& document) {
  if (document) return send_http_body(connection, "application/json", *document);
  return send_http_error(connection, kHttpUnavailable, describe_error(document.error()).c_str());
}

// Accepts a host with or without a port.
bool is_loopback_host(std::string_view host) {
  if (host.starts_with("[::1]")) return true;
  host = host.substr(0, host.find(':'));
  return host == "localhost" ||
         (host.starts_with("127.") && host.find_first_not_of("0123456789.") == std::string::npos);
}

}  // namespace

Result<std::unique_ptr<MonitoringServer>> MonitoringServer::start_server(const std::string& address,
                                                                         Process& process,
                                                                         server::Node& node) {
  // The library does not report why it cannot listen.
  if (const Result<FileDescriptor> listener = open_listening_socket(address); !listener) {
    return make_error(listener.error().code, "http_address: {}", describe_error(listener.error()));
  }
  auto server = std::make_unique<MonitoringServer>(process, node);
  server->listens_on_loopback_ = is_loopback_host(address);
  // Each open status page occupies two threads.
  std::array<const char*, 7> options = {"listening_ports",    address.c_str(), "num_threads", "5",
                                        "request_timeout_ms", "5000",          nullptr};
  const mg_callbacks callbacks{.begin_request = handle_request};
  server->context_ = mg_start(&callbacks, server.get(), options.data());
  if (server->context_ == nullptr) {
    return make_error(ErrorCode::kIoError, "cannot serve HTTP on {}", address);
  }
  return server;
}

MonitoringServer::~MonitoringServer() { mg_stop(context_); }

// Answers every request, so none reaches the library's own handlers.
int MonitoringServer::handle_request(mg_connection* connection) {
  const mg_request_info& request = *mg_get_request_info(connection);
  auto& server = *static_cast<MonitoringServer*>(request.user_data);
  if (std::string_view(request.request_method) != "GET") {
    return send_http_error(connection, kHttpMethodNotAllowed, "Only GET is supported.");
  }
  // A web site could otherwise point its own name at loopback, and read paths through a browser.
  const char* const host = mg_get_header(connection, "Host");
  if (server.listens_on_loopback_ && host != nullptr && !is_loopback_host(host)) {
    return send_http_error(connection, kHttpForbidden, "The Host header must name loopback.");
  }
  const std::string_view path = request.local_uri != nullptr ? request.local_uri : "";
  if (path == "/") return send_http_body(connection, "text/html; charset=utf-8", kStatusPage);
  if (path == "/health") {
    if (server.node_.can_serve_nfs()) return send_http_body(connection, "text/plain", "serving\n");
    return send_http_error(connection, kHttpUnavailable, "No quorum, or no nfs_address.");
  }
  if (path == "/metrics") {
    return send_http_body(connection, "text/plain; version=0.0.4", server.collect_metrics());
  }
  if (path == "/status.json")
    return send_json_document(connection, server.view_.fetch_status_json());
  if (path == "/activity.json") {
    return send_json_document(connection, server.view_.fetch_activity_json());
  }
  return send_http_error(connection, kHttpNotFound,
                         "The pages are /, /health, /metrics, /status.json and /activity.json.");
}

std::string MonitoringServer::collect_metrics() const {
  std::optional<server::NodeActivity> activity;
  if (node_.is_listening()) {
    auto promise = std::make_shared<std::promise<server::NodeActivity>>();
    std::future<server::NodeActivity> future = promise->get_future();
    node_.collect_activity(
        [promise](server::NodeActivity result) { promise->set_value(std::move(result)); });
    if (future.wait_for(kCounterTimeout) == std::future_status::ready) activity = future.get();
  }
  return format_metrics(node_.get_statistics(), activity, node_.get_divergent_replica_count());
}

}  // namespace reelfs::cli
