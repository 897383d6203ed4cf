#pragma once

#include <map>
#include <memory>
#include <string>
#include <string_view>

#include "gateway/access/authorization.h"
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
class ExportView : public gateway::ExportSet {
 public:
  ExportView(const ClusterMap& map, std::string_view peer_address);

  // This handle and those of the pseudo-directories' entries have HandleVersion::kPerExport.
  [[nodiscard]] const FileHandle& get_root() const { return root_; }
  // Returns nullptr if `id` leads to none of the peer's exports.
  [[nodiscard]] const PseudoDirectory* find_pseudo_directory(InodeId id) const;

 private:
  void add_path(const std::string& export_path, InodeId export_root);

  FileHandle root_;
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
