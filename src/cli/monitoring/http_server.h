#pragma once

#include <cstdint>
#include <functional>
#include <list>
#include <optional>
#include <string>

#include "runtime/real/file_descriptor.h"
#include "runtime/task_scope.h"

namespace reelfs::cli {

enum class HttpStatus : uint16_t {
  kOk = 200,
  kBadRequest = 400,
  kForbidden = 403,
  kNotFound = 404,
  kMethodNotAllowed = 405,
  kUnavailable = 503,
};

struct HttpRequest {
  // Without the query.
  std::string path;
  std::optional<std::string> host;
};

struct HttpResponse {
  HttpStatus status = HttpStatus::kOk;
  std::string body;
  std::string content_type = "text/plain";
};

// Answers one GET request per connection, on the event loop that constructs it. A connection that
// is idle, slow or waiting for its handler delays no other.
class HttpServer {
 public:
  using Handler = std::function<Task<HttpResponse>(HttpRequest)>;

  // A further connection closes the oldest one.
  static constexpr size_t kMaximumConnectionCount = 512;

  HttpServer(FileDescriptor listener, Handler handler);

 private:
  Task<> accept_connections(FileDescriptor listener);
  Task<Status> serve_connection(FileDescriptor socket);

  Handler handler_;
  // One task each, the oldest first.
  std::list<TaskScope> connections_;
  TaskScope acceptor_;
};

}  // namespace reelfs::cli
