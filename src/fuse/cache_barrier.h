// The kernel caches names and attributes for longer than a lease. No timeout could be safe, because
// it starts whenever the caller is next scheduled. These rules need no clock:
// 1. The kernel caches no attributes of a node at which a call can start: the root, a node that was
//    opened, a working directory, a mount point, or the target of an O_PATH descriptor. It checks
//    permissions itself, so each path walk starts with a getattr.
// 2. That getattr passes the barrier: the session's lease is valid, so all recalls have arrived.
// 3. A recall invalidates the directory's attributes, which cannot block. A walk through it then
//    sends a getattr, which waits for the expiry of the recalled names.
// See journal/kernel-name-cache.md.
#pragma once

#include "fuse/node_table.h"
#include "fuse/system_call.h"
#include "runtime/task.h"

namespace reelfs::fuse {

struct MountState;
class Request;

// Only bounds the waits that journal/kernel-name-cache.md describes.
inline constexpr Duration kKernelCacheTimeout = 60s;

class CacheBarrier {
 public:
  explicit CacheBarrier(MountState& state) : state_(state) {}

  // Must precede the reply to each getattr of a directory `id`, whose caller is in `call`.
  Task<> pass_barrier(Request& request, KernelNodeId id, const SystemCall& call);
  // The kernel may cache only the values of this session.
  [[nodiscard]] SessionId get_session() const { return session_; }

 private:
  void attach_session(Request& request);
  void invalidate_all();

  MountState& state_;
  SessionId session_;
};

}  // namespace reelfs::fuse
