// File handles. Each carries a MAC, so a client can only use the handles that it was given.
#pragma once

#include <string>
#include <string_view>

#include "base/hash.h"
#include "base/result.h"
#include "protocol/types.h"
#include "topology/snapshots.h"

namespace reelfs::nfs {

struct FileHandle {
  // The root of the export through which the inode was reached. InodeId() for a pseudo-directory,
  // which only leads to exports.
  InodeId export_root;
  InodeId inode;
  FileType type = FileType::kDirectory;
  // Set for a directory at or below a `.snapshot`: the parent of that. A client takes two paths to
  // one handle for a move.
  InodeId snapshot_origin;
  // Set in a snapshot of feature version 3 or later. Unlike the tag of `inode`, it is never reused.
  SnapshotEpoch snapshot_epoch;

  [[nodiscard]] bool is_pseudo_directory() const { return export_root == InodeId(); }
  friend bool operator==(const FileHandle&, const FileHandle&) = default;
};

[[nodiscard]] std::string encode_file_handle(const HashKey& key, const FileHandle& handle);
// Fails with NFS4ERR_BADHANDLE, or with NFS4ERR_STALE if the handle was not made with `key`.
Result<FileHandle> decode_file_handle(const HashKey& key, std::string_view bytes);

}  // namespace reelfs::nfs
