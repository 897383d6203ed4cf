// File handles. Each carries a MAC, so a client can only use the handles that it was given.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "base/hash.h"
#include "base/result.h"
#include "protocol/types.h"
#include "topology/snapshots.h"

namespace reelfs::nfs {

// An entry has the version of its directory's handle, so the handles of a mount never change.
enum class HandleVersion : uint8_t {
  // An inode has a handle in each export, and each export has its own file system id.
  kPerExport = 1,
  // A live inode has one handle. Only the mounts that began at feature version 4 have it.
  kPerInode = 2,
};

// The export_root of a live inode with HandleVersion::kPerInode.
inline constexpr InodeId kAnyExportRoot{UINT64_MAX};

struct FileHandle {
  // The root of the export through which the inode was reached, or kAnyExportRoot. InodeId() for a
  // pseudo-directory, which only leads to exports.
  InodeId export_root;
  InodeId inode;
  FileType type = FileType::kDirectory;
  // Set for a directory at or below a `.snapshot`: the parent of that. A client takes two paths to
  // one handle for a move.
  InodeId snapshot_origin;
  // Set in a snapshot of feature version 3 or later. Unlike the tag of `inode`, it is never reused.
  SnapshotEpoch snapshot_epoch;
  HandleVersion version = HandleVersion::kPerExport;

  [[nodiscard]] bool is_pseudo_directory() const { return export_root == InodeId(); }
  [[nodiscard]] std::optional<InodeId> find_export_root() const {
    return export_root == kAnyExportRoot ? std::nullopt : std::optional(export_root);
  }
  // Returns the minor number of the file system id.
  [[nodiscard]] InodeId get_file_system_id() const {
    return version == HandleVersion::kPerExport || is_pseudo_directory() ? export_root
                                                                         : kAnyExportRoot;
  }
  // Also removes the export root if `new_version` needs none.
  void assign_version(HandleVersion new_version);
  friend bool operator==(const FileHandle&, const FileHandle&) = default;
};

[[nodiscard]] std::string encode_file_handle(const HashKey& key, const FileHandle& handle);
// Fails with NFS4ERR_BADHANDLE, or with NFS4ERR_STALE if the handle was not made with `key`.
Result<FileHandle> decode_file_handle(const HashKey& key, std::string_view bytes);

}  // namespace reelfs::nfs
