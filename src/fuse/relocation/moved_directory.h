// A lookup that finds a known directory under another parent makes the kernel move its dentry. That
// fails with ELOOP if the kernel takes the directory for an ancestor of that parent, and with
// ESTALE if it cannot take its locks at once. The lookup cannot wait for those locks, because its
// caller holds the parent's. So DirectoryRelocator moves the dentry, and the caller waits for it in
// a later request, for which it holds no lock. The reply is the first of these that is possible:
// 1. A symbolic link to its own name, if the call follows that. The readlink waits.
// 2. ESTALE, if the kernel will repeat the call. The first getattr of the new attempt waits.
// 3. The directory's node, if the relocator can move it without waiting for a lock.
// 4. An alias. Every request for it waits; see placeholder_table.h.
#pragma once

#include "fuse/kernel/request.h"

namespace reelfs::fuse {

// Answers a lookup of `name` that has found a directory.
Task<Status> reply_with_directory(Request& request, const KernelName& name,
                                  const Attributes& attributes);

// The kernel drops a dentry whose lookup fails. That breaks getcwd in it and detaches the mounts
// below. So this confirms the directory that the kernel has at `name`, if that may be in use and
// the caller is certain to send a getattr for it next. finish_directory_lookup then fails that with
// `code`. Returns false if it has sent no reply.
Task<bool> try_defer_lookup_error(Request& request, const KernelName& name, ErrorCode code);

// Fails a lookup with a `code` that concerns only its caller, such as kAccessDenied. If that would
// drop a dentry that may be in use, the error is ENOMEM instead. An unprivileged caller always gets
// EACCES for kAccessDenied: it has passed the check of the kernel only by an old mode, or by a
// group that the name service lacks.
Task<Status> refuse_lookup(Request& request, const KernelName& name, ErrorCode code);

// Must begin a lookup of `name` in the directory `node`, and with an empty `name` a getattr of it.
Task<Status> finish_directory_lookup(Request& request, KernelNodeId node, std::string_view name);

// The caller of `request` must hold no lock of the kernel.
Task<Status> wait_for_relocation(Request& request, Future<RelocationOutcome> relocation);

// Precedes the reply to a lookup of `name` that has not found the directory `id`, which had that
// name when the lookup started. The kernel then detaches its dentry, even if that has moved since.
void record_displacement(Request& request, KernelNodeId id, const KernelName& name);

// Answers a lookup with an alias. A directory's proper node replaces that in the background.
void reply_with_temporary_alias(Request& request, const KernelName& name,
                                const Attributes& attributes);

// Relocates the directory `inode` in the background, if the kernel has only an alias at `name`.
void follow_alias(Request& request, InodeId inode, const KernelName& name);

}  // namespace reelfs::fuse
