#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>
#include <optional>
#include <string>
#include <unordered_map>
#include <utility>

#include "client/report_tracker.h"
#include "fuse/kernel_file_size.h"
#include "fuse/page_cache_state.h"
#include "protocol/types.h"

namespace reelfs::fuse {

// The kernel's name for one of its inodes, called a node id in FUSE.
using KernelNodeId = StrongId<struct KernelNodeIdTag, uint64_t>;
inline constexpr KernelNodeId kRootNode{1};

// When an inode was last seen to have a link; see client::OpenOptions::round_count_before_lookup.
struct LinkObservation {
  SessionId session;
  client::RoundCount round_count;
};

struct KernelName {
  KernelNodeId parent;
  std::string name;

  friend bool operator==(const KernelName&, const KernelName&) = default;
};

// A name of a rename or a removal.
struct ResolvedName {
  KernelName name;
  // The directory that the kernel found under `name`, or InodeId() for a file or an alias. Nothing
  // if that is unknown.
  std::optional<InodeId> directory;
};

struct KernelDirectory {
  // Where the kernel has attached the node. Unused for the root.
  KernelName location;
  InodeId parent_inode = kRootInode;
  // The last ones that the kernel was told.
  Attributes attributes;
};

struct KernelNode {
  InodeId inode;
  uint64_t lookup_count = 0;
  // The thread whose next request is the permission check that follows its create, or 0.
  pid_t creating_thread = 0;
  // Null for other types.
  std::unique_ptr<KernelDirectory> directory;
  std::optional<LinkObservation> link_observation;
  PageCacheState page_cache;
  KernelFileSize file_size;
};

// The inodes that the kernel knows. A file has one node. A directory gets another node when it is
// found under another parent, because the kernel would otherwise move its existing dentry, which
// fails with ELOOP or ESTALE when its view of the tree is old or a rename is in progress.
class NodeTable {
 public:
  NodeTable();

  // Counts one reply that tells the kernel that `name` refers to `inode`.
  KernelNodeId add_lookup(const KernelName& name, const Attributes& attributes);
  // Counts one reply with a new node, which no later lookup returns.
  KernelNodeId add_alias(const KernelName& name, const Attributes& attributes);
  void forget_lookups(KernelNodeId id, uint64_t lookup_count);
  // Mirrors a rename that the kernel has made itself, so that the moved directories keep their
  // nodes. An unknown directory is taken from the last lookup of its name by any thread.
  void apply_rename(const ResolvedName& source, const ResolvedName& destination, bool is_exchange);

  // The kernel sends only ids that it has not forgotten. The reference is valid until it forgets.
  [[nodiscard]] KernelNode& get_node(KernelNodeId id);
  [[nodiscard]] KernelDirectory& get_directory(KernelNodeId id) { return *get_node(id).directory; }
  [[nodiscard]] KernelNode* find_node(KernelNodeId id);
  // Returns the node of `inode`, which is not a directory, while the kernel knows it.
  [[nodiscard]] std::optional<KernelNodeId> find_file(InodeId inode) const;
  [[nodiscard]] size_t get_node_count() const { return nodes_.size(); }

 private:
  // The parent is KernelNodeId() for a node that is not a directory.
  using IdentityKey = std::pair<KernelNodeId, InodeId>;
  using NameKey = std::pair<KernelNodeId, std::string>;

  [[nodiscard]] std::optional<KernelNodeId> find_directory(const KernelName& name) const;
  [[nodiscard]] std::optional<KernelNodeId> find_moved_node(const ResolvedName& entry) const;
  void attach_directory(KernelNodeId id, const KernelName& name);
  void remove_from_indexes(KernelNodeId id, const KernelNode& node);

  std::unordered_map<uint64_t, KernelNode> nodes_;
  absl::flat_hash_map<IdentityKey, KernelNodeId> ids_by_identity_;
  absl::flat_hash_map<NameKey, KernelNodeId> directories_by_name_;
  KernelNodeId last_id_ = kRootNode;
};

}  // namespace reelfs::fuse
