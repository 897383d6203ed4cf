#pragma once

#include <fuse_lowlevel.h>

namespace reelfs::fuse {

// For a read or a write. Only a direct transfer has a lock owner.
inline bool uses_page_cache(const fuse_file_info& file) { return file.lock_owner == 0; }

void add_write_operations(fuse_lowlevel_ops& operations);

}  // namespace reelfs::fuse
