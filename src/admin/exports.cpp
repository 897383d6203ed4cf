#include "admin/exports.h"

#include <algorithm>

#include "admin/gateway_caller.h"
#include "admin/map_change.h"
#include "controller/requests.h"
#include "protocol/namespace_operations.h"

namespace reelfs::admin {
namespace {

Task<Result<InodeId>> resolve_export_root(ClusterConnection& connection, std::string path) {
  CO_ASSIGN_OR_RETURN(const std::vector<std::string> names, split_export_path(path));
  GatewayCaller caller(connection);
  InodeId directory = kRootInode;
  for (const std::string& name : names) {
    Result<Attributes> found =
        co_await caller.call_gateway(LookupRequest{.entry = {directory, name}});
    if (found && found->type != FileType::kDirectory) found = make_error(ErrorCode::kNotDirectory);
    if (!found) {
      co_return make_error(found.error().code, "cannot export {}: \"{}\": {}", path, name,
                           describe_error(found.error()));
    }
    directory = found->inode;
  }
  co_return directory;
}

}  // namespace

Task<Status> add_export(ClusterConnection& connection, Export added) {
  if (added.resolves_groups && connection.get_map().feature_version < kFeatureVersion2) {
    co_return make_error(ErrorCode::kNotSupported,
                         "resolving groups requires feature version 2; upgrade every node first");
  }
  CO_ASSIGN_OR_RETURN(added.root, co_await resolve_export_root(connection, added.path));
  co_return co_await change_cluster_map(
      connection, controller::ChangeExportsRequest{.added = std::move(added)});
}

Task<Status> remove_export(ClusterConnection& connection, std::string path) {
  if (std::ranges::count(connection.get_map().exports, path, &Export::path) == 0) {
    co_return make_error(ErrorCode::kNotFound, "{} is not exported", path);
  }
  co_return co_await change_cluster_map(
      connection, controller::ChangeExportsRequest{.removed_path = std::move(path)});
}

}  // namespace reelfs::admin
