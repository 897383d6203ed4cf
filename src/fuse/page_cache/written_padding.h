// A write copies its data to the pages and unlocks them, and raises the kernel's size only after
// its last reply. From Linux 6.17, a write-back zeroes the last page beyond that size, and with it
// the data in the former padding. So the mount takes those bytes from the caller's memory, raises
// the size before its reply, and drops a page that has lost them.
//
// See journal/bugs/mount-content/write-back-zeroes-extending-write.md.
#pragma once

#include "fuse/kernel/request.h"

namespace reelfs::fuse {

// Must be called for each write of `span` before its first suspension.
void record_written_padding(Request& request, KernelNodeId id, ByteSpan span, bool is_cached);

// Returns the `data` of a cached write at `offset`, with the bytes that a write-back has zeroed
// before the daemon has read the request. They stay zeros if the caller's buffer is unknown.
Task<Bytes> restore_zeroed_bytes(Request& request, KernelNodeId id, uint64_t offset, Bytes data,
                                 bool is_append);

// Must directly precede the successful reply to the write of `data` at `offset`.
Task<> protect_written_padding(MountState& state, KernelNodeId id, uint64_t offset, Bytes data,
                               bool is_cached);

// Must precede a raise of the kernel's size, which would make the zeros part of the file.
Task<> wait_for_padding_write(MountState& state, KernelNodeId id);

// Must precede the reply to a read of `span` that has not waited for the inode lock.
Task<> wait_for_preempted_writer(MountState& state, KernelNodeId id, ByteSpan span);

}  // namespace reelfs::fuse
