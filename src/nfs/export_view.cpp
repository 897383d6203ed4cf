#include "nfs/export_view.h"

#include <algorithm>
#include <charconv>

namespace reelfs::nfs {
namespace {

constexpr uint16_t kFirstUnprivilegedPort = 1024;
constexpr InodeId kPseudoRoot{1};

struct ExportMatch {
  const Export* entry = nullptr;
  uint8_t prefix_length = 0;
};

// Returns the exports that the peer may use, those with the most specific network first.
std::vector<ExportMatch> match_exports(const ClusterMap& map, std::string_view peer_address) {
  const size_t separator = std::min(peer_address.rfind(':'), peer_address.size());
  const Result<IpNetwork> peer = parse_peer_host(peer_address);
  if (!peer || separator == peer_address.size()) return {};
  uint16_t port = kFirstUnprivilegedPort;
  std::from_chars(peer_address.begin() + separator + 1, peer_address.end(), port);

  std::vector<ExportMatch> matches;
  for (const Export& entry : map.exports) {
    if (port >= kFirstUnprivilegedPort && !entry.allows_unprivileged_ports) continue;
    for (const IpNetwork& network : entry.networks) {
      if (contains_network(network, *peer)) matches.push_back({&entry, network.prefix_length});
    }
  }
  // Equally specific exports keep the order of the map.
  std::ranges::sort(matches, {}, [](const ExportMatch& match) {
    return std::pair(-match.prefix_length, match.entry);
  });
  return matches;
}

}  // namespace

ExportView::ExportView(const ClusterMap& map, std::string_view peer_address)
    : map_version_(map.version), peer_address_(peer_address), root_{.inode = kPseudoRoot} {
  pseudo_directories_[kPseudoRoot];
  std::map<std::string_view, const Export*> exports_by_path;
  for (const ExportMatch& match : match_exports(map, peer_address)) {
    const Export& entry = *match.entry;
    rules_.try_emplace(entry.root,
                       ExportRules{entry.is_read_only, entry.squashes_root, entry.resolves_groups});
    has_group_resolution_ |= entry.resolves_groups;
    exports_by_path.try_emplace(entry.path, &entry);
  }
  for (const auto& [path, entry] : exports_by_path) add_path(*entry);
}

// Paths are added in sorted order. One below another export is reached through that export.
void ExportView::add_path(const Export& added) {
  FileHandle* handle = &root_;
  InodeId parent;
  std::string path;
  const std::vector<std::string> names = split_export_path(added.path).value();
  for (const std::string& name : names) {
    if (!handle->is_pseudo_directory()) return;
    PseudoDirectory& directory = pseudo_directories_[handle->inode];
    directory.parent = std::exchange(parent, handle->inode);
    path += "/" + name;
    const FileHandle child{.inode = InodeId(compute_keyed_hash({}, path))};
    handle = &directory.entries.try_emplace(name, child).first->second;
  }
  *handle = {added.root, added.root};
}

const ExportRules* ExportView::find_rules(InodeId export_root) const {
  const auto position = rules_.find(export_root);
  return position == rules_.end() ? nullptr : &position->second;
}

const PseudoDirectory* ExportView::find_pseudo_directory(InodeId id) const {
  const auto position = pseudo_directories_.find(id);
  return position == pseudo_directories_.end() ? nullptr : &position->second;
}

FileHandle ExportView::make_child_handle(const FileHandle& directory, InodeId inode,
                                         FileType type) const {
  FileHandle child{
      rules_.contains(get_live_inode(inode)) ? get_live_inode(inode) : directory.export_root, inode,
      type};
  if (type == FileType::kDirectory)
    child.snapshot_origin =
        is_snapshot_directory(inode) ? directory.inode : directory.snapshot_origin;
  return child;
}

}  // namespace reelfs::nfs
