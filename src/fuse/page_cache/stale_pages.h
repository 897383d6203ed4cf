// Drops pages that no read may use once a reply has been sent.
#pragma once

#include "fuse/mount_state.h"

namespace reelfs::fuse {

// Drops the node's pages unless they have every change that the session of its open `file` has
// seen. Direct I/O into a page that is dropped meanwhile is lost, so local changes drop none.
Task<> refresh_pages(MountState& state, KernelNodeId id, client::OpenFile& file);

// Drops the pages of a file whose version is unknown.
Task<> drop_cached_pages(MountState& state, KernelNodeId id);

// Must precede a reply that extends the kernel's size. The caller of a getattr that has lowered it
// discards the pages beyond that size afterwards, even if they have new stores by then.
Task<> wait_for_lowering_callers(MountState& state, KernelNodeId id);

// Waits until no read can still copy from a page that has been dropped.
Task<> wait_for_preempted_readers(MountState& state, KernelNodeId id);

// Drops the pages of `span`, and waits until no read can still copy from them.
Task<> retire_pages(MountState& state, KernelNodeId id, ByteSpan span);

// Drops the pages of `span` during a request for which the kernel may keep some of them locked: a
// write locks a page that has no valid content, and before Linux 5.13 all of its pages. No read can
// use such a page, and it is dropped after the reply.
Task<> invalidate_unlocked_pages(MountState& state, KernelNodeId id, ByteSpan span);
// The same, followed by the wait of retire_pages.
Task<> retire_unlocked_pages(MountState& state, KernelNodeId id, ByteSpan span);

// Waits until every write that has copied its data to older pages than those of `read` has been
// dispatched. Returns false if the holder of the inode lock is blocked, perhaps by `read` itself.
Task<bool> wait_for_unsent_write(MountState& state, KernelNodeId id,
                                 const PageCacheState::Transfer& read);

// Waits until `notification` is complete, or stays blocked although no read or write-back of `span`
// has a page locked.
Task<> wait_unless_blocked(const PageCacheState& page_cache,
                           std::shared_ptr<Notification> notification, ByteSpan span);

}  // namespace reelfs::fuse
