#include "server/data_directory.h"

#include <algorithm>
#include <charconv>

#include "base/codec.h"
#include "runtime/replace_file.h"

namespace reelfs::server {
namespace {

constexpr const char* kManifestPath = "manifest";
constexpr const char* kNewManifestPath = "manifest.new";
// The manifest starts with this text, the feature version in use and a newline, in every version.
constexpr std::string_view kManifestPrefix = "reelfs data directory, format ";

constexpr const char* kDiskLabelPath = "label";
constexpr const char* kNewDiskLabelPath = "label.new";
constexpr std::string_view kDiskLabelHeader = "reelfs data disk, format 1\n";

struct ManifestEnvelope {
  uint32_t checksum = 0;
  std::string content;
};

std::string add_envelope(const std::string& content) {
  return encode_value(ManifestEnvelope{compute_crc32c(content), content});
}

// Returns nullopt if `input` is damaged.
std::optional<std::string> remove_envelope(std::string_view input) {
  auto envelope = decode_value<ManifestEnvelope>(input);
  if (!envelope || compute_crc32c(envelope->content) != envelope->checksum) return std::nullopt;
  return std::move(envelope->content);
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
  const std::optional<std::string> content = remove_envelope(input.substr(line_end + 1));
  if (version == 0 || !content) return damage;
  return decode_value<Manifest>(*content);
}

DiskId find_initial_disk(const ClusterMap& map, NodeId node) {
  for (const ShardInfo& shard : map.shards) {
    if (shard.replicas.front() == node && !shard.initial_disks.empty())
      return shard.initial_disks.front();
  }
  return {};
}

}  // namespace

Result<Bytes> read_whole_file(Disk& disk, const std::string& path) {
  ASSIGN_OR_RETURN(const std::shared_ptr<File> file, disk.open_file(path, OpenMode::kExisting));
  ASSIGN_OR_RETURN(const uint64_t size, file->get_size());
  return file->read_at(0, size);
}

Result<std::optional<std::string>> find_content(Disk& disk) {
  ASSIGN_OR_RETURN(std::vector<std::string> names, disk.list_directory(""));
  std::erase(names, kNewManifestPath);
  std::erase(names, kNewDiskLabelPath);
  std::erase(names, "lost+found");
  return names.empty() ? std::nullopt : std::optional(names.front());
}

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
  if (disk.open_file(kDiskLabelPath, OpenMode::kExisting)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the data directory has the file '{}', so it is a data disk; if its node was "
                      "merged into another, disable this server",
                      kDiskLabelPath);
  }
  Result<Manifest> manifest = read_manifest(disk, cluster);
  if (has_error(manifest, ErrorCode::kNotFound)) {
    ASSIGN_OR_RETURN(const std::optional<std::string> name, find_content(disk));
    if (!name || disk.open_file(kImportMarkerPath, OpenMode::kExisting)) return std::nullopt;
    return make_error(ErrorCode::kInvalidArgument,
                      "the data directory contains '{}' but no file '{}'; it must be empty or "
                      "belong to reelfs",
                      *name, kManifestPath);
  }
  RETURN_IF_ERROR(manifest);
  if (manifest->node != node) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the data directory belongs to node {}, but this is node {}", manifest->node,
                      node);
  }
  return std::move(*manifest);
}

Result<Manifest> read_manifest(Disk& disk, ClusterId cluster) {
  ASSIGN_OR_RETURN(const Bytes content, read_whole_file(disk, kManifestPath));
  ASSIGN_OR_RETURN(Manifest manifest, decode_manifest(content.get_view()));
  if (manifest.map.cluster_id != cluster) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "the data directory belongs to cluster {}, but this node is configured for cluster {}",
        manifest.map.cluster_id, cluster);
  }
  return manifest;
}

Status remove_manifest(Disk& disk) {
  const Status status = disk.remove_file(kManifestPath);
  return has_error(status, ErrorCode::kNotFound) ? Status() : status;
}

Status store_manifest(Disk& disk, const Manifest& manifest) {
  const FeatureVersion format = std::max(manifest.map.feature_version, kOldestPeerFeatureVersion);
  const std::string content =
      fmt::format("{}{}\n{}", kManifestPrefix, format, add_envelope(encode_value(manifest)));
  RETURN_IF_ERROR(replace_file(disk, kManifestPath, kNewManifestPath, content));
  return disk.sync_directory("");
}

Status format_data_disk(Disk& disk, const DiskLabel& label) {
  ASSIGN_OR_RETURN(const std::optional<std::string> name, find_content(disk));
  if (name)
    return make_error(ErrorCode::kAlreadyExists, "it is not empty: it contains '{}'", *name);
  return store_disk_label(disk, label);
}

void drop_cached_disk_label(Disk& disk) {
  if (const auto file = disk.open_file(kDiskLabelPath, OpenMode::kExisting))
    (*file)->drop_cached_range(0, (*file)->get_size().value_or(0));
}

Result<DiskLabel> load_disk_label(Disk& disk, ClusterId cluster, NodeId node) {
  const Result<Bytes> file_content = read_whole_file(disk, kDiskLabelPath);
  if (has_error(file_content, ErrorCode::kNotFound)) {
    return make_error(ErrorCode::kNotFound,
                      "it has no file '{}', so it is not mounted or not formatted", kDiskLabelPath);
  }
  RETURN_IF_ERROR(file_content);
  const std::string_view input = file_content->get_view();
  const std::optional<std::string> content =
      input.starts_with(kDiskLabelHeader) ? remove_envelope(input.substr(kDiskLabelHeader.size()))
                                          : std::nullopt;
  if (!content) {
    return make_error(ErrorCode::kCorruptData, "its file '{}' is damaged, or from a newer release",
                      kDiskLabelPath);
  }
  ASSIGN_OR_RETURN(const DiskLabel label, decode_value<DiskLabel>(*content));
  if (label.cluster != cluster)
    return make_error(ErrorCode::kInvalidArgument, "it belongs to cluster {:016x}", label.cluster);
  if (label.node != node)
    return make_error(ErrorCode::kInvalidArgument, "it belongs to node {}", label.node);
  return label;
}

Status store_disk_label(Disk& disk, const DiskLabel& label) {
  const std::string content = std::string(kDiskLabelHeader) + add_envelope(encode_value(label));
  RETURN_IF_ERROR(replace_file(disk, kDiskLabelPath, kNewDiskLabelPath, content));
  return disk.sync_directory("");
}

}  // namespace reelfs::server
