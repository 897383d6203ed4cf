// Reads the tree that is imported. All functions block. Each names an entry of an open directory
// and follows no symbolic link, so that a user of the source cannot redirect them.
#pragma once

#include <sys/stat.h>

#include <map>
#include <string>
#include <vector>

#include "protocol/permissions.h"
#include "runtime/real/file_descriptor.h"

namespace reelfs::transfer {

struct SourceName {
  std::string name;
  uint64_t inode_number = 0;
  bool is_directory = false;
};

struct SourceInode {
  // Open for reading if it is a regular file or a directory.
  FileDescriptor descriptor;
  struct stat status{};
  FileType type = FileType::kRegular;
  Permissions permissions;
  std::map<std::string, std::string> extended_attributes;
  std::string symlink_target;
  // Describes each attribute that the copy lacks.
  std::vector<std::string> omissions;
};

struct SourceData {
  uint64_t offset = 0;
  std::string bytes;
};

// `directory` may be AT_FDCWD.
Result<SourceInode> open_source_inode(int directory, const std::string& name);
Result<std::vector<SourceName>> list_source_directory(const SourceInode& directory);
// Returns up to kMaximumTransferSize bytes that follow any hole at `offset`, and none at the end.
Result<SourceData> read_source_data(const SourceInode& file, uint64_t offset);
// Fails if `file` has changed since it was opened.
Status check_source_unchanged(const SourceInode& file);
// Bypasses the attributes that an NFS client has cached.
Result<FileTime> read_change_time(const SourceInode& inode);

}  // namespace reelfs::transfer
