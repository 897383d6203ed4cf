// Small files that are read whole, and whose content is protected by a checksum.
#pragma once

#include "base/hash.h"
#include "runtime/disk.h"

namespace reelfs {

// Returns the bytes that precede `content` in its file.
inline std::string format_file_checksum(std::string_view content) {
  return fmt::format("{:08x}", compute_crc32c(content));
}

// Returns the content behind the checksum, or kCorruptData.
inline Result<Bytes> read_checked_file(Disk& disk, const std::string& path) {
  constexpr size_t kChecksumSize = 8;
  ASSIGN_OR_RETURN(const std::shared_ptr<File> file, disk.open_file(path, OpenMode::kExisting));
  ASSIGN_OR_RETURN(const uint64_t size, file->get_size());
  ASSIGN_OR_RETURN(const Bytes checksum, file->read_at(0, kChecksumSize));
  ASSIGN_OR_RETURN(Bytes content, file->read_at(kChecksumSize, size));
  if (checksum.get_view() != format_file_checksum(content.get_view()))
    return make_error(ErrorCode::kCorruptData);
  return content;
}

}  // namespace reelfs
