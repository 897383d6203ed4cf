#include "nfs/export_view.h"

#include <algorithm>
#include <charconv>

namespace reelfs::nfs {
namespace {

constexpr uint16_t kFirstUnprivilegedPort = 1024;
constexpr InodeId kPseudoRoot{1};

}  // namespace

ExportViewKey::ExportViewKey(const ClusterMap& map, std::string_view peer_address)
    : matches(match_exports(map.exports, peer_address)) {
  const std::string_view port_text = peer_address.substr(peer_address.rfind(':') + 1);
  uint16_t port = kFirstUnprivilegedPort;
  std::from_chars(port_text.begin(), port_text.end(), port);
  has_privileged_port = port < kFirstUnprivilegedPort;
}

ExportView::ExportView(const ClusterMap& map, std::string_view peer_address)
    : root_{.inode = kPseudoRoot} {
  pseudo_directories_[kPseudoRoot];
  ExportViewKey key(map, peer_address);
  const SelectedExports selected = select_exports(map.exports, std::move(key.matches));
  for (const auto& [root, rules] : selected.rules_by_root) {
    if (key.has_privileged_port || rules.allows_unprivileged_ports) {
      add_export({root, rules});
    } else {
      add_refused_root(root);
    }
  }
  for (const auto& [path, root] : selected.roots_by_path) {
    if (find_rules(root) != nullptr) add_path(path, root);
  }
}

// Paths are added in sorted order. A new mount reaches one below another export through that
// export, but an earlier mount may have the handles of its pseudo-directories.
void ExportView::add_path(const std::string& export_path, InodeId export_root) {
  FileHandle* handle = &root_;
  InodeId parent;
  InodeId id = kPseudoRoot;
  std::string path;
  const std::vector<std::string> names = split_export_path(export_path).value();
  for (const std::string& name : names) {
    PseudoDirectory& directory = pseudo_directories_[id];
    directory.parent = std::exchange(parent, id);
    path += "/" + name;
    id = InodeId(compute_keyed_hash({}, path));
    handle = &directory.entries.try_emplace(name, FileHandle{.inode = id}).first->second;
  }
  *handle = {export_root, export_root};
}

const PseudoDirectory* ExportView::find_pseudo_directory(InodeId id) const {
  const auto position = pseudo_directories_.find(id);
  return position == pseudo_directories_.end() ? nullptr : &position->second;
}

const std::shared_ptr<const ExportView>& ExportViewCache::refresh_view(const ClusterMap& map,
                                                                       Peer& peer) {
  if (std::exchange(map_version_, map.version) != map.version && exports_ != map.exports) {
    exports_ = map.exports;
    ++generation_;
    views_.clear();
  }
  if (peer.view && peer.generation == generation_) return peer.view;
  peer.generation = generation_;
  std::weak_ptr<const ExportView>& shared_view = views_[ExportViewKey(map, peer.address)];
  peer.view = shared_view.lock();
  if (!peer.view) {
    shared_view = peer.view = std::make_shared<const ExportView>(map, peer.address);
    std::erase_if(views_, [](const auto& entry) { return entry.second.expired(); });
  }
  return peer.view;
}

}  // namespace reelfs::nfs
