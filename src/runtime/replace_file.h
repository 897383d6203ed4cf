#pragma once

#include "runtime/disk.h"

namespace reelfs {

// Gives `path` the `content`, so that a crash leaves either all of it or the previous file. The new
// name is durable once the caller has synced the directory.
inline Status replace_file(Disk& disk, const std::string& path, const std::string& temporary_path,
                           std::string_view content) {
  ASSIGN_OR_RETURN(const auto file, disk.open_file(temporary_path, OpenMode::kCreateIfMissing));
  RETURN_IF_ERROR(file->set_size(0));
  RETURN_IF_ERROR(file->write_at(0, {&content, 1}));
  RETURN_IF_ERROR(file->sync_data());
  return disk.rename_file(temporary_path, path);
}

}  // namespace reelfs
