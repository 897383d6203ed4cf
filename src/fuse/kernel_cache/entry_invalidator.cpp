#include "fuse/kernel_cache/entry_invalidator.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "fuse/mount_state.h"
#include "fuse/relocation/mount_walk.h"

namespace reelfs::fuse {

Task<bool> EntryInvalidator::invalidate_entries(std::string mount_path,
                                                std::vector<KernelNodeId> ids) {
  const std::shared_ptr<Batch> batch = next_batch_;
  batch->ids.insert(ids.begin(), ids.end());
  const Semaphore::Permit permit = co_await call_permits_.acquire();
  if (batch == next_batch_) {
    next_batch_ = std::make_shared<Batch>();
    batch->error_number = co_await run_batch(std::move(mount_path), std::move(batch->ids));
  }
  // The call has expired only the newest dentry of a symbolic link.
  co_return batch->error_number == 0 && std::ranges::none_of(ids, [this](KernelNodeId id) {
    const KernelNode* node = state_.nodes.find_node(id);
    return node != nullptr && !node->directory && node->may_have_other_dentry;
  });
}

Task<int> EntryInvalidator::run_batch(std::string mount_path,
                                      absl::flat_hash_set<KernelNodeId> ids) {
  const OwnMount mount{std::move(mount_path), state_.device, state_.node_generation};
  co_return co_await state_.kernel.call_own_mount([thread_id = thread_id_, mount, ids] {
    *thread_id = gettid();
    const absl::Cleanup reset_thread_id = [&] { *thread_id = -1; };
    const FileDescriptor root = open_own_node(mount, kRootNode);
    if (!root.is_open() || !enter_mount(root)) return EXDEV;
    for (const KernelNodeId id : ids) {
      // ESTALE means that the kernel has no connected dentry of the node.
      if (!open_node_in_current_mount(id, mount.node_generation, O_PATH).is_open() &&
          errno != ESTALE)
        return errno;
    }
    return 0;
  });
}

}  // namespace reelfs::fuse
