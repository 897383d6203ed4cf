// The stores to shared mappings, which reach the mount only when the kernel writes their pages
// back. No close commits the stores to a mapping that outlives its descriptor, and munmap can
// return before the mount has received them.
#pragma once

#include "fuse/kernel/request.h"

namespace reelfs::fuse {

[[nodiscard]] bool has_writable_handle(const MountState& state, KernelNodeId node);
// True if the node has a handle that can be mapped for writing. The kernel does not report a
// mapping.
[[nodiscard]] bool has_read_write_handle(const MountState& state, KernelNodeId node);
// Returns the file of such a handle in a live session, or null.
[[nodiscard]] SessionFilePointer find_read_write_file(const MountState& state, KernelNodeId node);
// Like has_read_write_handle, if the node may also have pages.
[[nodiscard]] bool may_have_dirty_pages(MountState& state, KernelNodeId node);
// True if the node's pages may have data that will never be committed.
[[nodiscard]] bool has_failed_writable_handle(const MountState& state, KernelNodeId node);

// Calls `function` with a descriptor of the daemon for each of `nodes`. Returns those for which
// that or the open fails, or which have a lease.
Task<std::vector<KernelNodeId>> try_call_with_files(MountState& state,
                                                    std::vector<KernelNodeId> nodes,
                                                    int (*function)(int));

// Makes the kernel write back and drop the node's pages if any can be dirty, and waits until the
// session has buffered those writes, or has recorded their loss.
Task<Status> drop_mapped_pages(MountState& state, KernelNodeId node);
// The same, and it also waits for the write-backs that a truncation withholds. The caller of the
// request must not hold the node's inode lock.
Task<Status> drop_all_mapped_pages(MountState& state, KernelNodeId node);
// Like drop_mapped_pages, but it keeps the pages if the daemon can open the node without breaking a
// lease. Direct I/O into a page that is dropped meanwhile is lost.
Task<Status> collect_mapped_stores(MountState& state, KernelNodeId node);
// The same for several files, whose inode locks the caller of the request must not hold.
Task<Status> collect_stores_of_files(MountState& state, std::vector<KernelNodeId> nodes);
// Completes that on a kernel that writes back copies, where a thread that starts to truncate, sync
// or close a file withholds them without a request. The caller must hold no inode lock.
Task<Status> collect_withheld_write_backs(MountState& state, std::vector<KernelNodeId> nodes);
// Like collect_mapped_stores, but under the inode lock, which the caller of the request must not
// hold. It then waits for no request of another file.
Task<Status> synchronize_mapped_stores(MountState& state, KernelNodeId node);
// The same wait for the pages that have been invalidated or unmapped.
Task<Status> collect_invalidated_pages(MountState& state, KernelNodeId node);
// The same for the write-backs of `nodes` that the kernel has already started.
Task<Status> collect_write_backs(MountState& state, std::vector<KernelNodeId> nodes);
// Waits until the buffered writes of `inode`, and with `collects_stores` the stores to the pages of
// `node`, are committed or recorded as lost.
Task<Status> commit_file(Request& request, KernelNodeId node, InodeId inode, bool collects_stores);

// Makes the node's writable handles fail, because a store to its pages may never be committed.
void record_failed_write_back(MountState& state, KernelNodeId node, ErrorCode code);
// Returns the error of a write-back of any file that the thread's process can have mapped, once.
Status report_failed_write_backs(MountState& state, pid_t thread_id);

Task<Status> serve_write_back(Request& request, KernelNodeId node, HandleId id, uint64_t offset,
                              Bytes data);

}  // namespace reelfs::fuse
