#include "cli/monitoring/http_server.h"

#include <sys/socket.h>

#include <array>
#include <boost/beast/http/empty_body.hpp>
#include <boost/beast/http/parser.hpp>

#include "runtime/real/network/socket_acceptor.h"
#include "runtime/real/network/socket_waiter.h"

namespace reelfs::cli {
namespace {

namespace http = boost::beast::http;

// For the receipt of a request, and again for the transmission of its response.
constexpr Duration kHttpTransferTimeout = 5s;
constexpr size_t kHttpReadSize = 4096;

// Fails with kInvalidArgument if the header is malformed or exceeds the parser's limit of 8 KiB.
Task<Result<http::request<http::empty_body>>> receive_request_header(const FileDescriptor& socket) {
  SocketWaiter waiter(socket, "HTTP request", kHttpTransferTimeout);
  http::request_parser<http::empty_body> parser;
  std::string input;
  while (!parser.is_header_done()) {
    CO_RETURN_IF_ERROR(co_await waiter.wait_until_readable());
    std::array<char, kHttpReadSize> buffer{};
    const ssize_t size = recv(socket.get_value(), buffer.data(), buffer.size(), 0);
    if (size < 0 && errno == EAGAIN) continue;
    if (size <= 0) co_return make_error(ErrorCode::kUnavailable);
    input.append(buffer.data(), size);
    boost::beast::error_code error;
    input.erase(0, parser.put(boost::asio::buffer(input), error));
    if (error && error != http::error::need_more) {
      co_return make_error(ErrorCode::kInvalidArgument, "Malformed request: {}.", error.message());
    }
  }
  co_return parser.release();
}

Task<Status> send_http_response(const FileDescriptor& socket, HttpResponse response,
                                bool omits_body) {
  const auto status_code = static_cast<unsigned>(response.status);
  const size_t body_size = response.body.size();
  if (omits_body) response.body.clear();
  const std::string output = fmt::format(
      "HTTP/1.1 {} {}\r\nContent-Type: {}\r\nContent-Length: {}\r\nConnection: close\r\n"
      "Allow: GET, HEAD\r\nCache-Control: no-store\r\nX-Content-Type-Options: nosniff\r\n"
      "Content-Security-Policy: default-src 'none'; connect-src 'self'; img-src data:; "
      "script-src 'unsafe-inline'; style-src 'unsafe-inline'\r\n\r\n{}",
      status_code, std::string_view(http::obsolete_reason(http::int_to_status(status_code))),
      response.content_type, body_size, std::exchange(response.body, {}));
  SocketWaiter waiter(socket, "HTTP response", kHttpTransferTimeout);
  for (std::string_view unsent = output; !unsent.empty();) {
    CO_RETURN_IF_ERROR(co_await waiter.wait_until_writable());
    const ssize_t size = send(socket.get_value(), unsent.data(), unsent.size(), MSG_NOSIGNAL);
    if (size < 0 && errno == EAGAIN) continue;
    if (size < 0) co_return make_system_error("write", "the socket");
    unsent.remove_prefix(size);
  }
  co_return Status();
}

}  // namespace

HttpServer::HttpServer(FileDescriptor listener, Handler handler) : handler_(std::move(handler)) {
  acceptor_.spawn_task(accept_connections(std::move(listener)));
}

Task<> HttpServer::accept_connections(FileDescriptor listener) {
  SocketAcceptor acceptor(std::move(listener));
  while (true) {
    AcceptedSocket socket = co_await acceptor.wait_for_socket();
    connections_.remove_if([](const TaskScope& connection) { return connection.is_empty(); });
    if (connections_.size() == kMaximumConnectionCount) connections_.pop_front();
    connections_.emplace_back().spawn_task(serve_connection(std::move(socket.descriptor)));
  }
}

Task<Status> HttpServer::serve_connection(FileDescriptor socket) {
  const auto header = co_await receive_request_header(socket);
  const bool is_head = header && header->method() == http::verb::head;
  HttpResponse response{HttpStatus::kMethodNotAllowed, "Only GET and HEAD are supported."};
  if (has_error(header, ErrorCode::kInvalidArgument)) {
    response = {HttpStatus::kBadRequest, describe_error(header.error())};
  } else if (!header.has_value()) {
    co_return make_error(header.error());
  } else if (header->method() == http::verb::get || is_head) {
    const std::string_view target = header->target();
    HttpRequest request{std::string(target.substr(0, target.find('?')))};
    if (header->count(http::field::host) > 0)
      request.host = std::string((*header)[http::field::host]);
    response = co_await handler_(std::move(request));
  }
  co_return co_await send_http_response(socket, std::move(response), is_head);
}

}  // namespace reelfs::cli
