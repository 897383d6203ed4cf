#include "cli/monitoring/monitoring_server.h"

#include "cli/monitoring/metrics.h"
#include "runtime/real/network/tcp_socket.h"
#include "runtime/real/run_on_loop.h"

namespace reelfs::cli {
namespace {

// A node with a stuck lane still reports its other metrics.
constexpr Duration kCounterTimeout = 2s;

constexpr std::string_view kStatusPage =
#include <strings.h>

#include "status_page.html.inc"
    ;

// Accepts a host with or without a port.
bool is_loopback_host(std::string_view host) {
  if (host.starts_with("[::1]")) return true;
  host = host.substr(0, host.find(':'));
  return strcasecmp(std::string(host).c_str(), "localhost") == 0 ||
         (host.starts_with("127.") && host.find_first_not_of("0123456789.") == std::string::npos);
}

}  // namespace

Result<std::unique_ptr<MonitoringServer>> MonitoringServer::start_server(const std::string& address,
                                                                         Process& process,
                                                                         server::Node& node) {
  Result<FileDescriptor> listener = open_listening_socket(address);
  if (!listener) {
    return make_error(listener.error().code, "http_address: {}", describe_error(listener.error()));
  }
  return std::make_unique<MonitoringServer>(process, node, std::move(*listener),
                                            is_loopback_host(address));
}

MonitoringServer::MonitoringServer(Process& process, server::Node& node, FileDescriptor listener,
                                   bool listens_on_loopback)
    : node_(node),
      listens_on_loopback_(listens_on_loopback),
      http_loop_(process.create_loop("http")),
      document_loop_(process.create_loop("monitor")),
      view_(std::in_place, process, node) {
  run_on_loop(http_loop_, [&] {
    http_server_.emplace(std::move(listener), [this](HttpRequest request) {
      return handle_request(std::move(request));
    });
  });
}

MonitoringServer::~MonitoringServer() {
  run_on_loop(http_loop_, [this] { http_server_.reset(); });
  run_on_loop(document_loop_, [this] {
    document_tasks_.cancel_tasks();
    view_.reset();
  });
}

Task<HttpResponse> MonitoringServer::handle_request(HttpRequest request) {
  // A web site could otherwise point its own name at loopback, and read paths through a browser.
  if (listens_on_loopback_ && request.host && !is_loopback_host(*request.host)) {
    co_return {HttpStatus::kForbidden, "The Host header must name loopback."};
  }
  if (request.path == "/") {
    co_return {HttpStatus::kOk, std::string(kStatusPage), "text/html; charset=utf-8"};
  }
  if (request.path == "/health") {
    if (node_.can_serve_nfs()) co_return {HttpStatus::kOk, "serving\n"};
    co_return {HttpStatus::kUnavailable, "No quorum, or no nfs_address."};
  }
  const Future<HttpResponse> response;
  document_loop_.post_from_any_thread([this, path = std::move(request.path), response] {
    document_tasks_.spawn_task(deliver_document(path, response));
  });
  co_return co_await response.take_value();
}

Task<> MonitoringServer::deliver_document(std::string path, Future<HttpResponse> result) {
  HttpResponse response = co_await build_document(path);
  http_loop_.post_from_any_thread([result, response = std::move(response)]() mutable {
    result.set_value(std::move(response));
  });
}

Task<HttpResponse> MonitoringServer::build_document(const std::string& path) {
  if (path == "/metrics") {
    std::string metrics = co_await collect_metrics();
    co_return {HttpStatus::kOk, std::move(metrics), "text/plain; version=0.0.4"};
  }
  using enum ClusterView::Document;
  const std::map<std::string_view, ClusterView::Document> documents{
      {"/status.json", kStatus}, {"/activity.json", kActivity}, {"/usage.json", kUsage}};
  const auto document = documents.find(path);
  if (document == documents.end()) {
    co_return {HttpStatus::kNotFound,
               "The pages are /, /health, /metrics, /status.json, /activity.json and /usage.json."};
  }
  Result<std::string> json = co_await view_.value().fetch_document(document->second);
  if (!json) co_return {HttpStatus::kUnavailable, describe_error(json.error())};
  co_return {HttpStatus::kOk, std::move(*json), "application/json"};
}

Task<std::string> MonitoringServer::collect_metrics() {
  std::optional<server::NodeActivity> activity;
  if (node_.is_listening()) {
    const Future<server::NodeActivity> result;
    node_.collect_activity([&loop = document_loop_, result](server::NodeActivity counters) {
      loop.post_from_any_thread(
          [result, counters = std::move(counters)] { result.set_value(counters); });
    });
    if (co_await result.wait_for(kCounterTimeout)) activity = result.take_ready_value();
  }
  const controller::NodeStatus status = node_.get_statistics();
  // One node reports the usage, which is the same for all.
  const bool leads_controller = std::ranges::any_of(status.replicas, [](const auto& replica) {
    return replica.group.shard == kControllerShard && replica.is_serving;
  });
  std::optional<admin::UsageReport> usage;
  if (leads_controller && activity) usage = co_await view_.value().get_recent_usage();
  co_return format_metrics(status, activity, node_.get_divergent_replica_count(), usage);
}

}  // namespace reelfs::cli
