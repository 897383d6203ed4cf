#include "server/directory_adoption.h"

#include <spdlog/spdlog.h>

#include "chunk/store/index_keys.h"
#include "controller/commands/node_merge.h"
#include "raft/log/log_identity.h"
#include "runtime/test_hooks.h"
#include "server/node_options.h"

namespace reelfs::server {
namespace {

constexpr size_t kCopiedPageRowCount = 4096;
constexpr size_t kCopiedPageBytes = size_t{4} << 20;

}  // namespace

Result<Status> copy_rows(storage::KeyValueStore& source, storage::KeyValueStore& destination,
                         std::string begin, std::string end) {
  storage::ScanRequest request{std::move(begin), std::move(end), kCopiedPageRowCount,
                               kCopiedPageBytes};
  while (true) {
    const Result<storage::ScanPage> page = source.scan_rows(request, storage::ReadMode::kBlocking);
    if (!page) return Result<Status>(tl::in_place, make_error(page.error()));
    const std::unique_ptr<storage::KeyValueBatch> batch = destination.create_batch();
    for (const storage::Row& row : page->rows) batch->put_value(row.key, row.value.get_view());
    RETURN_IF_ERROR(batch->commit_writes());
    if (page->is_last) return {};
    request.begin = storage::get_successor_key(page->rows.back().key);
  }
}

Status remove_flat_directory(Disk& disk, const std::string& path) {
  const Result<std::vector<std::string>> names = disk.list_directory(path);
  if (has_error(names, ErrorCode::kNotFound)) return {};
  RETURN_IF_ERROR(names);
  for (const std::string& name : *names)
    RETURN_IF_ERROR(disk.remove_file(fmt::format("{}/{}", path, name)));
  return disk.remove_directory(path);
}

Result<DiskIdentity> read_disk_identity(Disk& disk, ClusterId cluster, NodeId node) {
  const Result<DiskLabel> label = load_disk_label(disk, cluster, node);
  if (label) return DiskIdentity{*label};
  if (!has_error(label, ErrorCode::kNotFound)) return make_error(label.error());
  const Result<Manifest> manifest = read_manifest(disk, cluster);
  if (has_error(manifest, ErrorCode::kNotFound)) return make_error(label.error());
  RETURN_IF_ERROR(manifest);
  const DiskId id = controller::make_adopted_disk_id(
      cluster, manifest->node, manifest->node == node ? manifest->map.version : MapVersion());
  return DiskIdentity{{cluster, node, id, manifest->node}, /*is_labeled=*/false};
}

Status adopt_data_directory(Disk& disk, const DiskLabel& label,
                            Result<std::unique_ptr<storage::KeyValueStore>> former_store,
                            storage::PrefixedStore& index) {
  // The directory's node may have run since an interrupted attempt.
  RETURN_IF_ERROR(index.erase_all_rows());
  Status source_status;
  if (former_store) {
    ASSIGN_OR_RETURN(source_status,
                     copy_rows(**former_store, index, std::string(1, chunk::kIndexKeyPrefix),
                               std::string(1, chunk::kIndexKeyPrefix + 1)));
    former_store->reset();
  } else {
    source_status = make_error(former_store.error());
  }
  if (!source_status) {
    spdlog::warn("the chunk index of node {} is rebuilt from its segments: {}",
                 label.former_node.value_or(label.node), describe_error(source_status.error()));
    RETURN_IF_ERROR(index.erase_all_rows());
  }
  // A part of the rows would be an inconsistent index.
  RETURN_IF_ERROR(index.flush_to_disk());
  record_coverage("server.former_index_copied");
  return store_disk_label(disk, label);
}

Status remove_former_metadata(Disk& disk) {
  record_coverage("server.directory_adopted");
  RETURN_IF_ERROR(remove_flat_directory(disk, raft::kLogDirectory));
  RETURN_IF_ERROR(remove_flat_directory(disk, kStoreDirectory));
  RETURN_IF_ERROR(remove_flat_directory(disk, kIndexDirectory));
  return remove_manifest(disk);
}

}  // namespace reelfs::server
