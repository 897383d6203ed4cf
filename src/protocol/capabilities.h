// Finds the fields of requests and responses that capabilities protect
// (journal/design/access-control.md).
//
// A client gets a capability with each session that it creates and, if its export is a
// subdirectory, with the attributes of each inode. It may name only those sessions and inodes. It
// calls the root of its export kRootInode, which needs no capability. A mutation that has one
// anyway runs only in the directory for which it was issued.
#pragma once

#include <optional>
#include <type_traits>

#include "protocol/namespace_operations.h"

namespace reelfs {

template <typename Request>
concept Mutation = std::is_same_v<decltype(Request::id), RequestId>;

template <typename Request>
concept SessionRequest = Mutation<Request> || requires(Request request) { request.session; } ||
                         requires(Request request) { request.token; };

// Returns the session for which `request` speaks.
template <SessionRequest Request>
std::optional<SessionId> find_request_session(const Request& request) {
  if constexpr (Mutation<Request>) {
    return request.id.session;
  } else if constexpr (requires { request.session; }) {
    return request.session;
  } else {
    return request.token ? std::optional(request.token->session) : std::nullopt;
  }
}

// Calls `visit(inode, capability)` for each inode on which `request` acts.
template <typename Request, typename Visitor>
void visit_request_inodes([[maybe_unused]] Request& request, [[maybe_unused]] Visitor visit) {
  if constexpr (requires { request.read_request; })
    visit_request_inodes(request.read_request, visit);
  if constexpr (requires { request.entry; })
    visit(request.entry.directory, request.capabilities.inodes[0]);
  if constexpr (requires { request.directory; })
    visit(request.directory, request.capabilities.inodes[0]);
  if constexpr (requires { request.source; })
    visit(request.source.directory, request.capabilities.inodes[1]);
  if constexpr (requires { request.inode; }) visit(request.inode, request.capabilities.inodes[1]);
}

// Returns the capability with which `request` names kRootInode, or Capability().
template <typename Request>
Capability find_root_capability(const Request& request) {
  Capability root_capability;
  visit_request_inodes(request, [&](InodeId inode, Capability capability) {
    if (inode == kRootInode) root_capability = capability;
  });
  return root_capability;
}

template <typename Response>
concept ResponseWithAttributes =
    std::is_same_v<Response, Attributes> || requires(Response response) { response.attributes; } ||
    requires(Response response) { response.entries; };

// Calls `visit(attributes)` for each Attributes value in `response`.
template <typename Response, typename Visitor>
void visit_response_attributes([[maybe_unused]] Response& response,
                               [[maybe_unused]] Visitor visit) {
  if constexpr (std::is_same_v<std::remove_const_t<Response>, Attributes>) {
    visit(response);
  } else if constexpr (requires { response.read_response; }) {
    if (response.read_response) visit_response_attributes(*response.read_response, visit);
    for (auto& [name, attributes] : response.descendants) visit(attributes);
  } else if constexpr (requires { response.attributes; }) {
    visit(response.attributes);
  } else if constexpr (requires { response.entries; }) {
    for (auto& entry : response.entries) {
      if (entry.attributes) visit(*entry.attributes);
    }
  }
}

}  // namespace reelfs
