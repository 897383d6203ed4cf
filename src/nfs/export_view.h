#pragma once

#include <map>
#include <memory>
#include <set>
#include <string>
#include <string_view>

#include "nfs/file_handle.h"
#include "topology/cluster_map.h"

namespace reelfs::nfs {

struct PseudoDirectory {
  InodeId parent;
  std::map<std::string, FileHandle, std::less<>> entries;
};

// Peers with equal keys have the same view.
struct ExportViewKey {
  // `peer_address` is "host:port". A host that is not an IP address may use no export.
  ExportViewKey(const ClusterMap& map, std::string_view peer_address);

  std::vector<ExportMatch> matches;
  bool has_privileged_port = false;

  friend auto operator<=>(const ExportViewKey&, const ExportViewKey&) = default;
};

// The exports that a peer may use, and the pseudo-directories that lead to them (RFC 8881, section
// 7.3).
class ExportView {
 public:
  ExportView(const ClusterMap& map, std::string_view peer_address);

  [[nodiscard]] bool is_empty() const { return rules_.empty(); }
  [[nodiscard]] bool has_group_resolution() const { return has_group_resolution_; }
  [[nodiscard]] const FileHandle& get_root() const { return root_; }
  // True if the only export is that of the whole file system.
  [[nodiscard]] bool has_only_root_export() const {
    return rules_.size() == 1 && rules_.contains(kRootInode) && refused_roots_.empty();
  }
  // True also if the export refuses the peer's port, so that no outer export replaces it.
  [[nodiscard]] bool is_export_root(InodeId directory) const {
    return rules_.contains(directory) || refused_roots_.contains(directory);
  }
  // Both return nullptr for what the peer may not use.
  [[nodiscard]] const ExportRules* find_rules(InodeId export_root) const;
  [[nodiscard]] const PseudoDirectory* find_pseudo_directory(InodeId id) const;

 private:
  void add_path(const std::string& export_path, InodeId export_root);

  FileHandle root_;
  bool has_group_resolution_ = false;
  std::map<InodeId, ExportRules> rules_;
  std::set<InodeId> refused_roots_;
  std::map<InodeId, PseudoDirectory> pseudo_directories_;
};

// Shares the views of one lane, and keeps them until the exports change.
class ExportViewCache {
 public:
  // The state of one connection.
  struct Peer {
    std::string address;
    std::shared_ptr<const ExportView> view;
    uint64_t generation = 0;
  };

  // Updates and returns peer.view.
  const std::shared_ptr<const ExportView>& refresh_view(const ClusterMap& map, Peer& peer);

 private:
  MapVersion map_version_;
  std::vector<Export> exports_;
  // Counts the changes of `exports_`.
  uint64_t generation_ = 0;
  std::map<ExportViewKey, std::weak_ptr<const ExportView>> views_;
};

}  // namespace reelfs::nfs
