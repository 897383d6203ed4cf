#include "admin/exports.h"

#include <algorithm>
#include <set>

#include "admin/gateway_caller.h"
#include "admin/map_change.h"
#include "controller/requests.h"
#include "protocol/inode_operations.h"
#include "protocol/namespace_operations.h"

namespace reelfs::admin {
namespace {

Task<Result<InodeId>> resolve_export_root(ClusterConnection& connection, std::string path) {
  CO_ASSIGN_OR_RETURN(const std::vector<std::string> names, split_export_path(path));
  GatewayCaller caller(connection);
  const Result<InodeId> directory = co_await caller.resolve_directory(names);
  if (!directory) {
    co_return make_error(directory.error().code, "cannot export {}: {}", path,
                         describe_error(directory.error()));
  }
  if (is_snapshot_directory(*directory)) {
    co_return make_error(ErrorCode::kInvalidArgument,
                         "cannot export {}; export one of its snapshots, or its parent", path);
  }
  co_return directory;
}

// Omits the exports whose directory has been removed.
Task<Result<std::vector<Export>>> list_usable_exports(ClusterConnection& connection,
                                                      std::string path) {
  GatewayCaller caller(connection);
  std::vector<Export> exports = connection.get_map().exports;
  std::vector<Export> usable_exports;
  for (Export& entry : exports) {
    if (entry.path != path) continue;
    // A shard serves a deleted snapshot until it has the new map.
    if (is_snapshot_inode(entry.root) &&
        std::ranges::count(connection.get_map().snapshot_catalog.snapshots,
                           get_snapshot_tag(entry.root), &SnapshotInfo::tag) == 0) {
      continue;
    }
    const Result<Attributes> root = co_await caller.call_gateway(GetAttributesRequest{entry.root});
    if (has_error(root, ErrorCode::kStaleInode)) continue;
    CO_RETURN_IF_ERROR(root);
    if (root->link_count > 0) usable_exports.push_back(std::move(entry));
  }
  co_return usable_exports;
}

// A network keeps its directory. A new network gets one only if the path has a single meaning.
Task<Result<InodeId>> select_export_root(ClusterConnection& connection, const Export& added) {
  CO_ASSIGN_OR_RETURN(const auto exports, co_await list_usable_exports(connection, added.path));
  std::set<InodeId> roots;
  bool has_new_network = exports.empty();
  for (const IpNetwork& network : added.networks) {
    const auto existing = std::ranges::find_if(exports, [&](const Export& entry) {
      return std::ranges::count(entry.networks, network) > 0;
    });
    has_new_network |= existing == exports.end();
    if (existing != exports.end()) roots.insert(existing->root);
  }
  if (has_new_network) {
    for (const Export& entry : exports) roots.insert(entry.root);
    const Result<InodeId> named = co_await resolve_export_root(connection, added.path);
    if (!named && (roots.empty() || is_transient(named.error().code))) co_return named;
    if (named) roots.insert(*named);
  }
  if (roots.size() == 1) co_return *roots.begin();
  co_return make_error(
      ErrorCode::kInvalidArgument,
      "{} stands for {} directories, because an exported one was renamed; name "
      "only the networks of one existing export, or remove the path's exports first",
      added.path, roots.size());
}

}  // namespace

Task<Status> add_export(ClusterConnection& connection, Export added) {
  CO_ASSIGN_OR_RETURN(added.root, co_await select_export_root(connection, added));
  co_return co_await enforce_map_change(
      connection, controller::ChangeExportsRequest{.added = std::move(added)});
}

Task<Status> remove_export(ClusterConnection& connection, std::string path) {
  if (std::ranges::count(connection.get_map().exports, path, &Export::path) == 0) {
    co_return make_error(ErrorCode::kNotFound, "{} is not exported", path);
  }
  co_return co_await enforce_map_change(
      connection, controller::ChangeExportsRequest{.removed_path = std::move(path)});
}

}  // namespace reelfs::admin
