// The kernel passes at most 256 page fragments of a write in one request, and does not mark the
// last request of a call. So the first request of an append reads the whole data from its caller's
// memory and commits that, and the others only return. No reply precedes the commit of its data.
//
// See journal/bugs/mount-content/torn-append.md.
#pragma once

#include <sys/types.h>

#include <optional>
#include <string>

#include "client/file/open_file.h"
#include "fuse/caller/system_call.h"
#include "runtime/worker_pool.h"

namespace reelfs::fuse {

// One request of an append that bypasses the page cache.
struct AppendPart {
  pid_t thread_id = 0;
  SystemCall call;
  // Where the kernel believes that the file ends.
  uint64_t kernel_offset = 0;
  Bytes data;
};

// The latest append of a handle, if further requests may belong to it. The caller holds the
// kernel's inode lock until its last one.
struct SplitAppend {
  pid_t thread_id = 0;
  // The text of the caller's system call.
  std::string call_description;
  // These two are those of the next request.
  uint64_t kernel_offset = 0;
  uint64_t file_offset = 0;
  // What is committed and has not been requested. Empty if the call is committed in parts.
  std::string remaining_data;
};

// Returns the offset of `part` in the file. A call is committed in parts if it exceeds
// kMaximumTransferSize, or if its caller cannot be inspected. `pool` may wait for the mount.
Task<Result<uint64_t>> append_whole_call(WorkerPool& pool, client::OpenFile& file, AppendPart part,
                                         std::optional<SplitAppend>& split_append);

}  // namespace reelfs::fuse
