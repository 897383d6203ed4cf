#pragma once

#include <chrono>
#include <memory>
#include <mutex>
#include <optional>
#include <string>

#include "admin/path_resolver.h"
#include "runtime/process.h"
#include "server/node.h"

namespace reelfs::cli {

// The JSON documents of the status page. They cost nothing until one is requested, and then the
// same for any number of viewers: a call blocks until the next refresh and shares its result.
class ClusterView {
 public:
  ClusterView(Process& process, const server::Node& node) : process_(process), node_(node) {}
  // Requires that the process's threads still run.
  ~ClusterView();

  // These are thread-safe.
  Result<std::string> fetch_status_json();
  Result<std::string> fetch_activity_json();

 private:
  struct Document {
    std::mutex mutex;
    std::chrono::steady_clock::time_point start_time;
    std::chrono::steady_clock::time_point end_time;
    Result<std::string> content;
  };
  using Collector = Task<std::string> (ClusterView::*)();

  Result<std::string> refresh_document(Document& document, Duration period, Collector collector);
  Task<Result<std::string>> connect_and_collect(Collector collector);
  Task<std::string> collect_status();
  Task<std::string> collect_activity();

  Process& process_;
  const server::Node& node_;
  Document status_;
  Document activity_;
  std::once_flag loop_creation_;
  EventLoop* loop_ = nullptr;
  // Used on loop_.
  std::optional<admin::ClusterConnection> connection_;
  std::optional<admin::PathResolver> paths_;
};

}  // namespace reelfs::cli
