#pragma once

#include <memory>

#include "fuse/kernel/kernel_connection.h"
#include "fuse/kernel/notification.h"
#include "fuse/kernel/overflow_pool.h"
#include "fuse/page_cache/byte_span.h"

namespace reelfs::fuse {

inline constexpr ByteSpan kWholeFile{0, kMaximumFileSize};

// Sends the notifications about regular files that can block in the kernel.
class FileNotifier {
 public:
  FileNotifier(KernelConnection& kernel, NodeTable& nodes, Process& process);

  // Makes the kernel write back and drop the pages that have a byte of `span`.
  std::shared_ptr<Notification> start_invalidation(KernelNodeId node, ByteSpan span);
  Task<> invalidate_pages(KernelNodeId node, ByteSpan span = kWholeFile);
  // Raises the kernel's size of the node, and changes no byte of a page. The kernel then ignores
  // the attributes in the replies to earlier requests. It can block only after it has set the size.
  // Then it drops the last page, unless `keeps_page` is set.
  std::shared_ptr<Notification> start_size_store(KernelNodeId node, uint64_t size,
                                                 bool keeps_page = false);
  // Returns after the call that holds the kernel's inode lock of the node now has released it.
  Task<> wait_for_inode_lock(KernelNodeId node);
  std::shared_ptr<Notification> start_inode_lock_wait(KernelNodeId node);
  // True on kernels where these two may not wait.
  [[nodiscard]] static bool may_omit_inode_lock();

 private:
  std::shared_ptr<Notification> start_page_notification(KernelNodeId node, Callback send_message);
  std::shared_ptr<Notification> start_notification(WorkerPool& pool, Callback send_message);

  KernelConnection& kernel_;
  NodeTable& nodes_;
  // The holder of an inode lock can wait for an invalidation.
  OverflowPool inode_lock_pool_;
  OverflowPool invalidation_pool_;
};

}  // namespace reelfs::fuse
