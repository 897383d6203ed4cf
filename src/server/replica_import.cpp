#include "server/replica_import.h"

#include <spdlog/spdlog.h>

#include <set>

#include "chunk/store/index_keys.h"
#include "raft/log/log_identity.h"
#include "runtime/task_scope.h"
#include "server/directory_adoption.h"

namespace reelfs::server {
namespace {

constexpr Duration kIdentityRetryInterval = 1s;
constexpr Duration kUnidentifiedDiskWarningInterval = 5s;
constexpr Duration kFormerDirectoryPollInterval = 5ms;
constexpr size_t kCopiedFilePieceSize = size_t{4} << 20;

// Returns whether `identity` is based on the content of the disk, and not on a failed read.
bool is_identity_conclusive(const Result<DiskIdentity>& identity) {
  return identity || has_error(identity, ErrorCode::kNotFound) ||
         has_error(identity, ErrorCode::kInvalidArgument) ||
         has_error(identity, ErrorCode::kCorruptData);
}

// Erases `path` from `pending_paths` once it is known whether it is the former data directory.
Task<> examine_data_disk(Process& process, const NodeOptions& options, std::string path,
                         std::set<std::string>& pending_paths,
                         std::optional<std::string>& former_path) {
  const std::shared_ptr<Disk> disk = process.create_disk(path);
  WorkerPool& pool = process.create_disk_pool(*disk, "disk-import", 1);
  const auto read_identity = [disk, &options] {
    return read_disk_identity(*disk, options.cluster_id, options.node);
  };
  while (true) {
    const Result<DiskIdentity> identity = co_await run_blocking(pool, read_identity);
    if (identity && !identity->is_labeled && identity->label.former_node == options.node)
      former_path = path;
    if (is_identity_conclusive(identity)) break;
    spdlog::warn("the data disk {} cannot be read: {}", path, describe_error(identity.error()));
    co_await sleep_for(kIdentityRetryInterval);
  }
  pending_paths.erase(path);
}

// Has no timeout, because a start without the former replicas discards the node's votes.
Task<std::optional<std::string>> find_former_directory(Process& process,
                                                       const NodeOptions& options) {
  std::optional<std::string> former_path;
  std::set<std::string> pending_paths(options.data_disks.begin(), options.data_disks.end());
  TaskScope tasks;
  for (const std::string& path : options.data_disks)
    tasks.spawn_task(examine_data_disk(process, options, path, pending_paths, former_path));
  TimePoint warning_time = get_loop().get_time() + kUnidentifiedDiskWarningInterval;
  while (!former_path && !pending_paths.empty()) {
    if (get_loop().get_time() >= warning_time) {
      warning_time = get_loop().get_time() + kUnidentifiedDiskWarningInterval;
      spdlog::warn(
          "the data directory is empty, so the start waits for the data disk {}, which may be the "
          "former data directory; if that disk is lost, restart without its path in data_disks",
          *pending_paths.begin());
    }
    co_await sleep_for(kFormerDirectoryPollInterval);
  }
  co_return former_path;
}

Status copy_file(Disk& source, Disk& destination, const std::string& path) {
  ASSIGN_OR_RETURN(const auto input, source.open_file(path, OpenMode::kExisting));
  ASSIGN_OR_RETURN(const auto output, destination.open_file(path, OpenMode::kCreateIfMissing));
  for (uint64_t offset = 0;; offset += kCopiedFilePieceSize) {
    ASSIGN_OR_RETURN(const Bytes piece, input->read_at(offset, kCopiedFilePieceSize));
    if (piece.empty()) return output->sync_data();
    const std::string_view buffer = piece.get_view();
    RETURN_IF_ERROR(output->write_at(offset, {&buffer, 1}));
  }
}

Status copy_log(Disk& source, Disk& destination) {
  RETURN_IF_ERROR(remove_flat_directory(destination, raft::kLogDirectory));
  RETURN_IF_ERROR(destination.create_directory(raft::kLogDirectory));
  ASSIGN_OR_RETURN(const auto names, source.list_directory(raft::kLogDirectory));
  for (const std::string& name : names) {
    // The log sizes its reserve for the new disk.
    if (name == "reserve") continue;
    RETURN_IF_ERROR(
        copy_file(source, destination, fmt::format("{}/{}", raft::kLogDirectory, name)));
  }
  return destination.sync_directory(raft::kLogDirectory);
}

// The chunk index stays behind with its segments.
Status copy_shard_rows(const NodeOptions& options, const std::string& source_path, Disk& source,
                       Disk& destination) {
  ASSIGN_OR_RETURN(const auto former_store, options.open_former_store(source_path, source));
  ASSIGN_OR_RETURN(const auto store, options.open_store(destination.get_monitor()));
  RETURN_IF_ERROR(storage::PrefixedStore(*store, "").erase_all_rows());
  ASSIGN_OR_RETURN(const Status source_status,
                   copy_rows(*former_store, *store, "", std::string(1, chunk::kIndexKeyPrefix)));
  RETURN_IF_ERROR(source_status);
  return store->flush_to_disk();
}

Result<Manifest> copy_replicas(const NodeOptions& options, const std::string& source_path,
                               Disk& source, Disk& destination) {
  RETURN_IF_ERROR(source.lock_root());
  ASSIGN_OR_RETURN(Manifest manifest, read_manifest(source, options.cluster_id));
  RETURN_IF_ERROR(check_membership(manifest.map, options));
  RETURN_IF_ERROR(destination.open_file(kImportMarkerPath, OpenMode::kCreateIfMissing));
  RETURN_IF_ERROR(destination.sync_directory(""));
  RETURN_IF_ERROR(copy_log(source, destination));
  RETURN_IF_ERROR(copy_shard_rows(options, source_path, source, destination));
  RETURN_IF_ERROR(destination.sync_directory(""));
  RETURN_IF_ERROR(store_manifest(destination, manifest));
  RETURN_IF_ERROR(destination.remove_file(kImportMarkerPath));
  return manifest;
}

}  // namespace

Task<Result<std::optional<Manifest>>> import_former_replicas(Process& process,
                                                             const NodeOptions& options) {
  Disk& destination = process.get_data_disk();
  const std::optional<std::string> path = co_await find_former_directory(process, options);
  if (!path) {
    if (!destination.open_file(kImportMarkerPath, OpenMode::kExisting)) co_return std::nullopt;
    co_return make_error(ErrorCode::kInvalidArgument,
                         "the data directory has an unfinished copy of the former one, which is at "
                         "none of the paths in data_disks; if that is lost, empty the directory");
  }
  spdlog::info("copying the shard replicas from the former data directory {}", *path);
  Result<Manifest> manifest =
      copy_replicas(options, *path, *process.create_disk(*path), destination);
  if (manifest) co_return std::move(*manifest);
  co_return make_error(manifest.error().code,
                       "the shard replicas in {} cannot be copied: {}. If they are lost, empty the "
                       "data directory, and start once without that path in data_disks",
                       *path, describe_error(manifest.error()));
}

Status check_replicas_imported(Disk& former_directory, Disk& data_directory) {
  const std::string path = raft::kLogDirectory + "/identity";
  const Result<Bytes> former_identity = read_whole_file(former_directory, path);
  if (has_error(former_identity, ErrorCode::kNotFound)) return {};
  RETURN_IF_ERROR(former_identity);
  ASSIGN_OR_RETURN(const Bytes identity, read_whole_file(data_directory, path));
  if (identity == *former_identity) return {};
  return make_error(ErrorCode::kConflict,
                    "the node has started without these shard replicas; delete the directories "
                    "'{}' and '{}' when the cluster is healthy",
                    raft::kLogDirectory, kStoreDirectory);
}

}  // namespace reelfs::server
