#include "fuse/kernel/file_notifier.h"

#include <linux/fuse.h>
#include <sys/uio.h>

#include <array>
#include <cerrno>

#include "fuse/kernel/kernel_version.h"

namespace reelfs::fuse {
namespace {

constexpr size_t kInodeLockThreadCount = 1;
constexpr size_t kInvalidationThreadCount = 1;

// Returns 0 or an errno. Unlike libfuse, it logs no failure.
template <typename Body>
int write_notification(fuse_session* session, fuse_notify_code code, Body body, iovec payload) {
  fuse_out_header header{
      .len = static_cast<uint32_t>(sizeof(header) + sizeof(body) + payload.iov_len), .error = code};
  const std::array<iovec, 3> buffers = {
      {{&header, sizeof(header)}, {&body, sizeof(body)}, payload}};
  return writev(fuse_session_fd(session), buffers.data(), buffers.size()) < 0 ? errno : 0;
}

void send_invalidation(fuse_session* session, KernelNodeId node, ByteSpan span) {
  fuse_lowlevel_notify_inval_inode(session, node.value, static_cast<off_t>(span.begin),
                                   static_cast<off_t>(span.get_length()));
}

}  // namespace

FileNotifier::FileNotifier(KernelConnection& kernel, NodeTable& nodes, Process& process)
    : kernel_(kernel),
      nodes_(nodes),
      inode_lock_pool_(process, "inode-lock", kInodeLockThreadCount),
      invalidation_pool_(process, "invalidate", kInvalidationThreadCount) {}

std::shared_ptr<Notification> FileNotifier::start_invalidation(KernelNodeId node, ByteSpan span) {
  auto notification = start_page_notification(node, [session = kernel_.get_session(), node, span] {
    send_invalidation(session, node, span);
  });
  if (KernelNode* file = nodes_.find_node(node);
      file != nullptr && span.begin == 0 && span.end == kWholeFile.end)
    file->page_cache.get_last_page().whole_file_drop = notification->get_completion();
  return notification;
}

Task<> FileNotifier::invalidate_pages(KernelNodeId node, ByteSpan span) {
  co_await start_invalidation(node, span)->get_completion().get_value();
}

// The kernel raises the size for a store before it copies the data, and ignores a store of no
// bytes. So this stores one byte from a null pointer, and expects EFAULT. A real byte could
// overwrite a newer one in a dirty page.
std::shared_ptr<Notification> FileNotifier::start_size_store(KernelNodeId node, uint64_t size,
                                                             bool keeps_page) {
  return start_page_notification(node, [session = kernel_.get_session(), node, size, keeps_page] {
    write_notification(session, FUSE_NOTIFY_STORE,
                       fuse_notify_store_out{.nodeid = node.value, .offset = size - 1, .size = 1},
                       {nullptr, 1});
    // The store has left a page without content, which a reader would wait for synchronously.
    if (!keeps_page) send_invalidation(session, node, {size - 1, size});
  });
}

Task<> FileNotifier::wait_for_inode_lock(KernelNodeId node) {
  co_await start_inode_lock_wait(node)->get_completion().get_value();
}

bool FileNotifier::may_omit_inode_lock() {
  static const bool kMayOmitLock = !is_kernel_older_than("6.19") && is_kernel_older_than("7.3");
  return kMayOmitLock;
}

// To invalidate an entry, the kernel takes the inode lock of its parent, and only then refuses a
// parent that is not a directory. Unlike a system call, this needs no mount point.
std::shared_ptr<Notification> FileNotifier::start_inode_lock_wait(KernelNodeId node) {
  const auto take_lock = [session = kernel_.get_session(), node] {
    std::array name = {'x', '\0'};
    while (write_notification(session, FUSE_NOTIFY_INVAL_ENTRY,
                              fuse_notify_inval_entry_out{.parent = node.value, .namelen = 1},
                              {name.data(), name.size()}) == ENOMEM) {
    }
  };
  return start_notification(inode_lock_pool_, take_lock);
}

std::shared_ptr<Notification> FileNotifier::start_page_notification(KernelNodeId node,
                                                                    Callback send_message) {
  auto notification = start_notification(invalidation_pool_, std::move(send_message));
  if (KernelNode* file = nodes_.find_node(node))
    file->page_cache.record_invalidation(notification->get_completion());
  return notification;
}

std::shared_ptr<Notification> FileNotifier::start_notification(WorkerPool& pool,
                                                               Callback send_message) {
  const auto notification = std::make_shared<Notification>();
  kernel_.start_work(
      pool,
      [notification, send_message = std::move(send_message)]() mutable {
        notification->record_start();
        send_message();
        notification->record_end();
      },
      notification->get_completion());
  return notification;
}

}  // namespace reelfs::fuse
