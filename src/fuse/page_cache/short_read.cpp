#include "fuse/page_cache/short_read.h"

#include <fcntl.h>
#include <sys/stat.h>

#include "fuse/page_cache/file_growth.h"
#include "fuse/page_cache/stale_pages.h"
#include "fuse/relocation/mount_walk.h"

namespace reelfs::fuse {
namespace {

// The timeout doubles with each attempt, so they take about 2 s in all.
constexpr Duration kFirstLoweringTimeout = 1ms;
constexpr size_t kMaximumLoweringAttemptCount = 11;
constexpr size_t kAttemptsPerSetattr = 5;
constexpr size_t kMaximumIgnoredAttemptCount = 2;

// Returns the kernel's size afterwards.
std::optional<uint64_t> send_lowering_request(const OwnMount& mount, KernelNodeId id, uint64_t end,
                                              size_t attempt_index,
                                              std::atomic<int>& lowering_count) {
  const FileDescriptor file = open_own_node(mount, id);
  // The lookup of the second path can wait for the lock of the root directory.
  const std::string path = file.is_open()
                               ? format_descriptor_path(file)
                               : format_own_file_path(mount.mount_point, id, attempt_index + 1);
  const std::optional<uint64_t> size = find_cached_size(path);
  if (size.value_or(0) <= end) return size;
  // Writes can overlap every getattr. A setattr waits for them, which can in turn wait for the
  // read.
  if (attempt_index % kAttemptsPerSetattr == kAttemptsPerSetattr - 1) {
    utimensat(AT_FDCWD, path.c_str(), nullptr, 0);
  } else {
    struct stat attributes = {};
    // The holder of the root directory's lock can wait for a raise.
    if (file.is_open()) ++lowering_count;
    stat(path.c_str(), &attributes);
    if (file.is_open()) --lowering_count;
  }
  return find_cached_size(path);
}

// Sets `result` to the kernel's size, or to nothing if the mount point is unreachable. The request
// that lowers the size then waits for the pages of the read, so only a later call has a result.
Task<> lower_kernel_size(MountState& state, KernelNodeId id, uint64_t end, size_t attempt_index,
                         Future<std::optional<uint64_t>> result) {
  const OwnMount mount{state.options.mount_point, state.device, state.node_generation};
  const auto size = std::make_shared<std::optional<uint64_t>>();
  const auto lowering_count = state.nodes.get_node(id).file_size.obtain_lowering_count();
  const auto read_size = [mount, id, end, attempt_index, size, lowering_count] {
    *size = send_lowering_request(mount, id, end, attempt_index, *lowering_count);
    return 0;
  };
  if (co_await state.kernel.call_own_mount(read_size) == 0) result.set_value(*size);
}

// Waits for the root's shard if the kernel's permission check of the root needs it.
Task<bool> can_open_without_lookup(MountState& state, KernelNodeId id) {
  const OwnMount mount{state.options.mount_point, state.device, state.node_generation};
  const auto open_file = [mount, id] { return open_own_node(mount, id).is_open() ? 0 : EPERM; };
  co_return co_await state.kernel.call_own_mount(open_file) == 0;
}

}  // namespace

Task<bool> prepare_short_reply(Request& request, KernelNodeId id, uint64_t end,
                               LoweringAttempts& attempts) {
  MountState& state = request.get_state();
  // The read keeps the node.
  KernelNode& node = state.nodes.get_node(id);
  KernelFileSize& file_size = node.file_size;
  const size_t attempt_index = attempts.total_count++;
  if (!file_size.has_unverified_shrink() || attempt_index >= kMaximumLoweringAttemptCount ||
      attempts.ignored_count >= kMaximumIgnoredAttemptCount) {
    co_return true;
  }
  const Duration timeout = kFirstLoweringTimeout * (1 << attempt_index);
  // lower_kernel_size needs these, and an outage must not use up the attempts.
  static_cast<void>(co_await request.get_session()->refresh_root_squashing());
  if (!co_await can_open_without_lookup(state, id))
    static_cast<void>(co_await request.get_session()->get_attributes(kRootInode));
  static_cast<void>(co_await request.get_session()->get_attributes(node.inode));

  watch_unapplied_reply(state, id);
  // After it has applied a reply, a caller can wait for the pages of the read.
  const auto may_restore_size = [&] {
    const UnappliedReply* reply = file_size.get_unapplied_reply();
    return reply != nullptr && reply->holds_inode_lock && reply->size > end &&
           !is_waiting_for_page(reply->thread_id);
  };
  if (may_restore_size()) {
    if (!co_await file_size.get_unapplied_reply()->application.wait_for(timeout)) co_return false;
  }
  if (const std::shared_ptr<Notification> store = file_size.get_store()) {
    co_await wait_unless_blocked(node.page_cache, store, {});
  }
  const SizeVersion version = file_size.get_version();
  const bool is_stable = file_size.get_unapplied_reply() == nullptr && !file_size.get_store();
  const Future<std::optional<uint64_t>> result;
  state.requests.spawn_task(lower_kernel_size(state, id, end, attempt_index, result));
  if (!co_await result.wait_for(timeout)) co_return false;
  const std::optional<uint64_t> size = result.take_ready_value();
  if (size > end) {
    const UnappliedReply* reply = file_size.get_unapplied_reply();
    if (attempt_index >= kAttemptsPerSetattr && (reply == nullptr || !reply->holds_inode_lock))
      ++attempts.ignored_count;
    co_await sleep_for(timeout);
    co_return false;
  }
  if (is_stable && size && *size <= file_size.get_size()) file_size.verify_version(version);
  co_return !may_restore_size();
}

void prepare_lowering_reply(MountState& state, KernelNodeId id, Attributes& attributes) {
  const KernelNode& node = state.nodes.get_node(id);
  if (!node.page_cache.has_waiting_read() || node.file_size.has_valid_store()) {
    state.kernel.invalidate_attributes(id);
  }
  attributes.size = node.file_size.get_size();
  // See link_removal.h.
  attributes.link_count += node.link_removal_count;
}

}  // namespace reelfs::fuse
