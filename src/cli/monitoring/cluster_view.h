#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>

#include "admin/path_resolver.h"
#include "runtime/future.h"
#include "runtime/process.h"
#include "runtime/task_scope.h"
#include "server/node.h"

namespace reelfs::cli {

// The JSON documents of the status page, for one event loop. They cost nothing until one is
// requested, and then the same for any number of viewers.
class ClusterView {
 public:
  enum class Document : uint8_t { kStatus, kActivity };

  ClusterView(Process& process, const server::Node& node) : process_(process), node_(node) {}

  // Waits for the next refresh, and shares its result.
  Task<Result<std::string>> fetch_document(Document document);

 private:
  Task<> refresh_document(Document document);

  Process& process_;
  const server::Node& node_;
  std::optional<admin::ClusterConnection> connection_;
  std::optional<admin::PathResolver> paths_;
  std::map<Document, TimePoint> next_refresh_times_;
  std::map<Document, Future<std::string>> running_refreshes_;
  TaskScope tasks_;
};

}  // namespace reelfs::cli
