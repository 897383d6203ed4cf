// After an unlink or a replacing rename, the kernel decrements its link count of the file. If a
// reply had already given it the new count, it could reach 0 and refuse a link with ENOENT. The
// next reply would correct that, unless the writes to an open file make the kernel ignore it.
//
// The kernel opens a special file or an O_PATH descriptor without a request. So the session holds
// such an inode from its removal until the kernel forgets the node. That is not possible after a
// remote removal, or with a second dentry: an unused dentry keeps the node without a time limit.
#pragma once

#include "fuse/kernel/request.h"

namespace reelfs::fuse {

struct HeldInode {
  std::shared_ptr<client::Session> session;
  std::shared_ptr<client::OpenInode> inode;
};

// Runs `removal`, which removes a link of `inode`. If that is open, the kernel ignores its
// attributes until the caller of `request` has released its inode lock.
Task<Status> run_link_removal(Request& request, InodeId inode, Task<Status> removal);

}  // namespace reelfs::fuse
