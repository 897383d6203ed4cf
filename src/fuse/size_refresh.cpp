#include "fuse/size_refresh.h"

#include <absl/strings/numbers.h>

#include "fuse/file_growth.h"

namespace reelfs::fuse {
namespace {

constexpr int kMaximumRefreshAttemptCount = 16;

}  // namespace

Task<> refresh_kernel_file_size(MountState& state, KernelNodeId id, const client::OpenFile& file) {
  // The handle, or the pending open, keeps the node.
  KernelFileSize& file_size = state.nodes.get_node(id).file_size;
  const uint64_t start_size = file.get_known_size();
  file_size.observe_size(start_size);
  if (!file_size.has_unconfirmed_change()) co_return;
  const uint64_t change_count = file_size.get_change_count();
  const std::string path = fmt::format("{}/{:0{}}", state.options.mount_point,
                                       file.get_inode().value, kMaximumNameLength + 1);
  // The kernel ignores the reply to a lookup that overlaps a write, but never that to a setattr.
  // The first attempt omits the setattr, which inotify reports and a read-only mount refuses.
  for (int attempt = 0; attempt < kMaximumRefreshAttemptCount; ++attempt) {
    const auto kernel_size = co_await state.kernel.read_cached_size(path, attempt > 0);
    if (!kernel_size) co_return;
    // The file may keep changing meanwhile.
    const uint64_t size = file.get_known_size();
    if (*kernel_size >= std::min(start_size, size) && *kernel_size <= size) {
      file_size.confirm_change(change_count);
      co_return;
    }
  }
}

std::optional<InodeId> parse_size_lookup(pid_t thread_id, std::string_view name) {
  InodeId inode;
  if (name.size() <= kMaximumNameLength || !is_own_thread(thread_id) ||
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
