#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>

#include "admin/usage.h"
#include "runtime/future.h"
#include "runtime/process.h"
#include "runtime/task_scope.h"
#include "server/node.h"

namespace reelfs::cli {

// The JSON documents of the status page, for one event loop. They cost nothing until one is
// requested, and then the same for any number of viewers.
class ClusterView {
 public:
  enum class Document : uint8_t { kStatus, kActivity, kUsage };

  ClusterView(Process& process, const server::Node& node) : process_(process), node_(node) {}

  // Waits for the next refresh, and shares its result.
  Task<Result<std::string>> fetch_document(Document document);
  // Returns the report of the latest refresh of Document::kUsage, if that is recent, and starts the
  // next one. Waits for it for a short time only, so that a silent shard does not delay a scrape.
  Task<std::optional<admin::UsageReport>> get_recent_usage();

 private:
  Future<std::string> start_refresh(Document document);
  Task<> refresh_document(Document document);

  Process& process_;
  const server::Node& node_;
  std::optional<admin::ClusterConnection> connection_;
  std::optional<admin::PathResolver> paths_;
  std::map<Document, TimePoint> next_refresh_times_;
  std::map<Document, Future<std::string>> running_refreshes_;
  std::optional<admin::UsageReport> usage_;
  TimePoint usage_time_;
  TaskScope tasks_;
};

}  // namespace reelfs::cli
