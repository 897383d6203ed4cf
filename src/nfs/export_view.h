#pragma once

#include <map>
#include <string>
#include <string_view>

#include "nfs/file_handle.h"
#include "topology/cluster_map.h"

namespace reelfs::nfs {

struct ExportRules {
  bool is_read_only = true;
  bool squashes_root = true;
  bool resolves_groups = false;
};

struct PseudoDirectory {
  InodeId parent;
  std::map<std::string, FileHandle, std::less<>> entries;
};

// The exports that one peer may use in one version of the map, and the pseudo-directories that lead
// to them (RFC 8881, section 7.3).
class ExportView {
 public:
  // `peer_address` is "host:port". A host that is not an IP address may use no export.
  ExportView(const ClusterMap& map, std::string_view peer_address);

  [[nodiscard]] MapVersion get_map_version() const { return map_version_; }
  [[nodiscard]] bool is_empty() const { return rules_.empty(); }
  [[nodiscard]] bool has_group_resolution() const { return has_group_resolution_; }
  [[nodiscard]] const FileHandle& get_root() const { return root_; }
  [[nodiscard]] const std::string& get_peer_address() const { return peer_address_; }
  // Both return nullptr for what the peer may not use.
  [[nodiscard]] const ExportRules* find_rules(InodeId export_root) const;
  [[nodiscard]] const PseudoDirectory* find_pseudo_directory(InodeId id) const;
  // Returns the handle of an entry of `directory`. The root of another export enters that export.
  [[nodiscard]] FileHandle make_child_handle(const FileHandle& directory, InodeId inode,
                                             FileType type) const;

 private:
  void add_path(const Export& added);

  MapVersion map_version_;
  std::string peer_address_;
  FileHandle root_;
  bool has_group_resolution_ = false;
  std::map<InodeId, ExportRules> rules_;
  std::map<InodeId, PseudoDirectory> pseudo_directories_;
};

}  // namespace reelfs::nfs
