#include "server/data_directory.h"

#include <algorithm>
#include <charconv>

#include "base/codec.h"
#include "runtime/replace_file.h"

namespace reelfs::server {
namespace {

constexpr const char* kManifestPath = "manifest";
constexpr const char* kNewManifestPath = "manifest.new";
// The manifest starts with this text, the map's feature version and a newline, in every version.
constexpr std::string_view kManifestPrefix = "reelfs data directory, format ";

struct ManifestEnvelope {
  uint32_t checksum = 0;
  std::string content;
};

// Returns the name of something that an empty data directory would not contain.
Result<std::optional<std::string>> find_content(Disk& disk) {
  ASSIGN_OR_RETURN(std::vector<std::string> names, disk.list_directory(""));
  std::erase(names, kNewManifestPath);
  std::erase(names, "lost+found");
  return names.empty() ? std::nullopt : std::optional(names.front());
}

Result<Manifest> decode_manifest(std::string_view input) {
  const auto damage = make_error(
      ErrorCode::kCorruptData,
      "the file '{}' of the data directory is damaged; empty the directory, and the node "
      "rebuilds it from the others",
      kManifestPath);
  const size_t line_end = input.find('\n');
  if (!input.starts_with(kManifestPrefix) || line_end == std::string_view::npos) return damage;
  uint32_t version = 0;
  std::from_chars(&input[kManifestPrefix.size()], &input[line_end], version);
  if (version > kNewestFeatureVersion.value) {
    return make_error(ErrorCode::kNotSupported,
                      "the data directory has format {}, but this release reads formats up to {}; "
                      "install a newer release",
                      version, kNewestFeatureVersion);
  }
  const auto envelope = decode_value<ManifestEnvelope>(input.substr(line_end + 1));
  if (version == 0 || !envelope || compute_crc32c(envelope->content) != envelope->checksum)
    return damage;
  return decode_value<Manifest>(envelope->content);
}

DiskId find_initial_disk(const ClusterMap& map, NodeId node) {
  for (const ShardInfo& shard : map.shards) {
    if (shard.replicas.front() == node && !shard.initial_disks.empty())
      return shard.initial_disks.front();
  }
  return {};
}

}  // namespace

Status format_data_directory(Disk& disk, const ClusterMap& initial_map, NodeId node) {
  const DiskId initial_disk = find_initial_disk(initial_map, node);
  if (initial_disk == DiskId()) {
    return make_error(ErrorCode::kInvalidArgument, "node {} is not a founding node of the cluster",
                      node);
  }
  ASSIGN_OR_RETURN(const std::optional<std::string> name, find_content(disk));
  if (name) {
    return make_error(ErrorCode::kAlreadyExists,
                      "the data directory is not empty: it contains '{}'", *name);
  }
  return store_manifest(disk, {node, initial_disk, initial_map});
}

Result<std::optional<Manifest>> load_manifest(Disk& disk, ClusterId cluster, NodeId node) {
  const auto file = disk.open_file(kManifestPath, OpenMode::kExisting);
  if (has_error(file, ErrorCode::kNotFound)) {
    ASSIGN_OR_RETURN(const std::optional<std::string> name, find_content(disk));
    if (!name) return std::nullopt;
    return make_error(ErrorCode::kInvalidArgument,
                      "the data directory contains '{}' but no file '{}'; it must be empty or "
                      "belong to reelfs",
                      *name, kManifestPath);
  }
  RETURN_IF_ERROR(file);
  ASSIGN_OR_RETURN(const uint64_t size, (*file)->get_size());
  ASSIGN_OR_RETURN(const Bytes content, (*file)->read_at(0, size));
  ASSIGN_OR_RETURN(Manifest manifest, decode_manifest(content.get_view()));
  if (manifest.map.cluster_id != cluster) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "the data directory belongs to cluster {}, but this node is configured for cluster {}",
        manifest.map.cluster_id, cluster);
  }
  if (manifest.node != node) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the data directory belongs to node {}, but this is node {}", manifest.node,
                      node);
  }
  return manifest;
}

Status store_manifest(Disk& disk, const Manifest& manifest) {
  ManifestEnvelope envelope{.content = encode_value(manifest)};
  envelope.checksum = compute_crc32c(envelope.content);
  const std::string content = fmt::format("{}{}\n{}", kManifestPrefix, manifest.map.feature_version,
                                          encode_value(envelope));
  RETURN_IF_ERROR(replace_file(disk, kManifestPath, kNewManifestPath, content));
  return disk.sync_directory("");
}

}  // namespace reelfs::server
