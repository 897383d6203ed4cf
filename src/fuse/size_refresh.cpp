#include "fuse/size_refresh.h"

#include <absl/strings/numbers.h>
#include <unistd.h>

#include <csignal>

#include "fuse/file_growth.h"

namespace reelfs::fuse {

Task<> refresh_kernel_file_size(MountState& state, KernelNodeId id, const client::OpenFile& file) {
  // The handle, or the pending open, keeps the node.
  KernelFileSize& file_size = state.nodes.get_node(id).file_size;
  const uint64_t start_size = file.get_known_size();
  file_size.observe_size(start_size);
  if (!file_size.has_unconfirmed_change()) co_return;
  const uint64_t change_count = file_size.get_change_count();
  const std::string path = fmt::format("{}/{:0{}}", state.options.mount_point,
                                       file.get_inode().value, kMaximumNameLength + 1);
  // The kernel can ignore the reply to this lookup too. The file may keep changing meanwhile.
  while (const std::optional<uint64_t> kernel_size = co_await state.kernel.read_cached_size(path)) {
    const uint64_t size = file.get_known_size();
    if (*kernel_size < std::min(start_size, size) || *kernel_size > size) continue;
    file_size.confirm_change(change_count);
    break;
  }
}

std::optional<InodeId> parse_size_lookup(pid_t thread_id, std::string_view name) {
  InodeId inode;
  if (name.size() <= kMaximumNameLength || tgkill(getpid(), thread_id, 0) != 0 ||
      !absl::SimpleAtoi({name.data(), name.size()}, &inode.value)) {
    return std::nullopt;
  }
  return inode;
}

Task<Status> serve_size_lookup(Request& request, KernelName name, InodeId inode) {
  CO_ASSIGN_OR_RETURN(const Attributes attributes,
                      co_await request.get_session()->get_attributes(inode));
  co_await announce_file_size(request.get_state(), attributes);
  request.reply_with_unlisted_entry(name, attributes);
  co_return Status();
}

}  // namespace reelfs::fuse
