#include "fuse/relocation/placeholder_table.h"

#include <string_view>

#include "fuse/kernel/kernel_request.h"

namespace reelfs::fuse {
namespace {

// Security modules read a new inode's label during its lookup, with the parent's lock held.
bool reads_security_label(const char* request) {
  return parse_request_header(request).opcode == FUSE_GETXATTR &&
         std::string_view(request + sizeof(fuse_in_header) + sizeof(fuse_getxattr_in))
             .starts_with("security.");
}

}  // namespace

std::optional<Future<RelocationOutcome>> PlaceholderTable::record_request(const char* request) {
  if (placeholders_.empty() || reads_security_label(request)) return std::nullopt;
  const fuse_in_header header = parse_request_header(request);
  const KernelNodeId node(header.nodeid);
  const auto thread_id = static_cast<pid_t>(header.pid);
  absl::erase_if(placeholders_, [&](const auto& item) {
    const auto& [id, placeholder] = item;
    // All threads outside the mount's PID namespace have the id 0.
    const bool cancels_wait = thread_id == 0 ? node == placeholder.parent : node != id;
    return placeholder.relocation.is_ready() ||
           (placeholder.thread_id == thread_id && cancels_wait);
  });
  const auto position = placeholders_.find(node);
  if (position == placeholders_.end()) return std::nullopt;
  position->second.thread_id.reset();
  return position->second.relocation;
}

}  // namespace reelfs::fuse
