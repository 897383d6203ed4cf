// The data of a write in its caller's memory. These calls can fault, and so wait for the mount.
#pragma once

#include <sys/types.h>
#include <sys/uio.h>

#include <optional>
#include <string>
#include <vector>

#include "fuse/caller/system_call.h"
#include "fuse/page_cache/byte_span.h"

namespace reelfs::fuse {

// Requires that `sources` have as many bytes as `destination`.
[[nodiscard]] bool try_read_memory(pid_t thread_id, const std::vector<iovec>& sources,
                                   iovec destination);

// Returns the buffers of the write, or nothing if they are unreadable.
[[nodiscard]] std::optional<std::vector<iovec>> read_buffer_list(pid_t thread_id,
                                                                 const WriteSource& source);

// Returns the bytes of the call that belong to the request for `span`. Returns nothing if they are
// unreadable, or if the call is an append of several requests.
[[nodiscard]] std::optional<std::string> read_written_bytes(pid_t thread_id,
                                                            const WriteSource& source,
                                                            ByteSpan span);

}  // namespace reelfs::fuse
