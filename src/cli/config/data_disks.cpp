#include "cli/config/data_disks.h"

#include <sys/stat.h>

#include <algorithm>

#include "cli/local_files.h"
#include "runtime/real/posix_disk.h"
#include "server/data_directory.h"

namespace reelfs::cli {
namespace {

// Returns the device of `path`, or of its nearest ancestor that exists.
dev_t find_device(std::filesystem::path path) {
  struct stat attributes{};
  while (stat(path.c_str(), &attributes) != 0 && errno == ENOENT && path.has_relative_path())
    path = path.parent_path();
  return attributes.st_dev;
}

Status check_own_file_system(const ServerConfig& config, const std::string& path) {
  std::vector<std::string> other_paths = {"/", config.process.data_directory};
  std::ranges::remove_copy(config.node.data_disks, std::back_inserter(other_paths), path);
  const auto other_path = std::ranges::find(other_paths, find_device(path), find_device);
  if (other_path == other_paths.end()) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "the data disk {} is on the file system of {}; mount its disk, or for a trial "
                    "pass --allow-shared-file-system",
                    path, *other_path);
}

}  // namespace

Result<std::vector<std::string>> format_empty_data_disks(const ServerConfig& config,
                                                         std::vector<std::string> paths,
                                                         SharedFileSystems sharing) {
  for (const std::string& path : std::exchange(paths, {})) {
    if (std::ranges::count(config.node.data_disks, path) == 0)
      return make_error(ErrorCode::kInvalidArgument, "{} is not in data_disks", path);
    PosixDisk disk(path);
    const Result<std::optional<std::string>> content = server::find_content(disk);
    if (!content && !has_error(content, ErrorCode::kNotFound)) return make_error(content.error());
    if (content.value_or(std::nullopt)) continue;
    if (sharing == SharedFileSystems::kRefuse) RETURN_IF_ERROR(check_own_file_system(config, path));
    paths.push_back(path);
  }
  ASSIGN_OR_RETURN(const auto process, RealProcess::create({}));
  for (const std::string& path : paths) {
    RETURN_IF_ERROR(ensure_directory(path));
    PosixDisk disk(path);
    RETURN_IF_ERROR(server::format_data_disk(
        disk, {config.node.cluster_id, config.node.node,
               DiskId(compute_keyed_hash(process->generate_secret(), ""))}));
    RETURN_IF_ERROR(disk.sync_directory(".."));
  }
  return paths;
}

}  // namespace reelfs::cli
