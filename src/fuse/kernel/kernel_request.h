// Reads a request in the kernel's format, for what libfuse does not pass to its callbacks.
#pragma once

#include <linux/fuse.h>

#include <cstring>

namespace reelfs::fuse {

inline fuse_in_header parse_request_header(const char* request) {
  fuse_in_header header = {};
  std::memcpy(&header, request, sizeof(header));
  return header;
}

template <typename Body>
Body parse_request_body(const char* request) {
  Body body = {};
  std::memcpy(&body, request + sizeof(fuse_in_header), sizeof(body));
  return body;
}

}  // namespace reelfs::fuse
