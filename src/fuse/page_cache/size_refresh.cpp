#include "fuse/page_cache/size_refresh.h"

#include <absl/strings/numbers.h>
#include <spdlog/spdlog.h>

#include "fuse/page_cache/file_growth.h"
#include "fuse/page_cache/short_read.h"
#include "fuse/page_cache/write_back.h"
#include "fuse/relocation/mount_walk.h"

namespace reelfs::fuse {
namespace {

// An attempt fails only if the size changes again during it, or on a read-only mount.
constexpr int kMaximumRefreshAttemptCount = 64;

// Returns true once the kernel has been seen with the size of `version`, or a later one.
Task<bool> send_size_lookups(MountState& state, KernelNodeId id, SizeVersion version,
                             const client::OpenFile& file, bool starts_with_setattr) {
  const KernelFileSize& file_size = state.nodes.get_node(id).file_size;
  const std::string path = format_own_file_path(state.options.mount_point, id);
  // The kernel ignores the reply to a lookup that overlaps a write, but never that to a setattr.
  // The first attempt can omit the setattr, which inotify reports and a read-only mount refuses.
  for (int attempt = 0; attempt < kMaximumRefreshAttemptCount; ++attempt) {
    const uint64_t start_size = file.get_known_size();
    const auto kernel_size =
        co_await state.kernel.read_cached_size(path, starts_with_setattr || attempt > 0);
    if (file_size.is_confirmed(version)) co_return true;
    if (!kernel_size) break;
    // The file may keep changing meanwhile.
    const uint64_t size = file.get_known_size();
    if (*kernel_size >= std::min(start_size, size) && *kernel_size <= size) co_return true;
  }
  co_return false;
}

}  // namespace

Task<Status> refresh_kernel_file_size(MountState& state, KernelNodeId id,
                                      const client::OpenFile& file) {
  // The handle, or the pending open, keeps the node.
  KernelFileSize& file_size = state.nodes.get_node(id).file_size;
  file_size.observe_size(file.get_known_size());
  if (file_size.is_confirmed(file_size.get_version())) co_return Status();
  watch_unapplied_reply(state, id);
  if (const UnappliedReply* reply = file_size.get_unapplied_reply()) {
    co_await reply->application.get_value();
  }
  if (const auto raise = file_size.get_raise(); raise && file_size.has_unconfirmed_shrink()) {
    co_await raise->get_value();
  }
  const SizeVersion version = file_size.get_version();
  if (file_size.is_confirmed(version)) co_return Status();
  // A write in progress can restore the old size. A setattr waits for it. It also keeps
  // exclude_implicit_truncation from refusing the ftruncate of a caller that cannot be inspected.
  static const bool kInspectsAllThreads = can_inspect_all_threads();
  const bool starts_with_setattr =
      (file_size.has_unconfirmed_shrink() ||
       (!kInspectsAllThreads && !file_size.get_possible_sizes().has_one_size())) &&
      has_writable_handle(state, id);
  if (!co_await send_size_lookups(state, id, version, file, starts_with_setattr)) {
    // A notification needs no mount point, but can only raise the size.
    const uint64_t size = file.get_known_size();
    file_size.observe_size(size);
    if (size > 0 && !file_size.has_unconfirmed_shrink())
      co_await raise_kernel_file_size(state, id, size);
    if (file_size.has_unconfirmed_shrink()) {
      spdlog::warn(
          "cannot lower the kernel's size of inode {} to {} through the mount point {}; "
          "opens bypass the page cache, and lock requests fail while the file is open",
          file.get_inode(), size, state.options.mount_point);
      co_return make_error(ErrorCode::kIoError);
    }
  }
  file_size.confirm_version(version);
  co_return Status();
}

bool is_size_setattr(pid_t thread_id, int field_mask) {
  return (field_mask & FUSE_SET_ATTR_ATIME_NOW) != 0 && is_own_thread(thread_id);
}

std::optional<KernelNodeId> parse_size_lookup(pid_t thread_id, std::string_view name) {
  KernelNodeId id;
  if (name.size() <= kMaximumNameLength || !is_own_thread(thread_id) ||
      !absl::SimpleAtoi({name.data(), name.size()}, &id.value)) {
    return std::nullopt;
  }
  return id;
}

Task<Status> serve_size_lookup(Request& request, KernelNodeId id, std::string name) {
  // This request does not keep the node.
  NodeTable& nodes = request.get_state().nodes;
  if (nodes.find_node(id) == nullptr) co_return make_error(ErrorCode::kNotFound);
  const NodePin pin(nodes, id);
  CO_ASSIGN_OR_RETURN(Attributes attributes,
                      co_await request.get_session()->get_attributes(request.get_inode(id)));
  if (name.size() > kMaximumNameLength + 1) {
    prepare_lowering_reply(request.get_state(), id, attributes);
  } else {
    co_await announce_file_size(request, id, attributes);
  }
  request.reply_with_node(id, attributes);
  co_return Status();
}

}  // namespace reelfs::fuse
