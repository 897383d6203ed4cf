// The trash, and the restoration of removed files from it.
#pragma once

#include <functional>
#include <string>

#include "admin/status.h"

namespace reelfs::admin {

struct UndeleteOptions {
  // From the cluster's root. It need not exist.
  std::string path;
  // Selects the removals that are at most this old.
  Duration maximum_age{};
  // Gets the path of an entry that gets another name or is not restored, and that name or the
  // error.
  std::function<void(const std::string& path, const Result<std::string>& name)> report_exception;
};

struct UndeleteReport {
  uint64_t file_count = 0;
  // Includes those that existed again.
  uint64_t directory_count = 0;
  // The files that stay in the trash, because a later file of the same path was selected.
  uint64_t older_version_count = 0;
  uint64_t failure_count = 0;
};

Status check_trash_support(const ClusterMap& map);

// After a success, no shard deletes a file by the previous retention.
Task<Status> change_trash_retention(ClusterConnection& connection, Duration retention);

// Restores the last removed file of each path at or below options.path, and the directories that it
// needs. An entry whose name is in use gets the suffix ".undeleted-INODE".
Task<Result<UndeleteReport>> undelete_tree(ClusterConnection& connection, UndeleteOptions options);

// Omits the shards of `status` that have no leader or do not answer.
Task<TrashStatus> collect_trash_status(ClusterConnection& connection, const ClusterStatus& status);

}  // namespace reelfs::admin
