#pragma once

#include <absl/container/flat_hash_map.h>
#include <sys/stat.h>

#include <chrono>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <unordered_map>
#include <utility>
#include <vector>

#include "client/session/report_tracker.h"
#include "fuse/page_cache/kernel_file_size.h"
#include "fuse/page_cache/page_cache_state.h"
#include "fuse/permissions/kernel_permissions.h"
#include "protocol/types.h"

namespace reelfs::fuse {

// The kernel's name for one of its inodes, called a node id in FUSE.
using KernelNodeId = StrongId<struct KernelNodeIdTag, uint64_t>;
inline constexpr KernelNodeId kRootNode{1};
// The kernel's id of kRootNode with BoundRoot. The ids of aliases follow it, because the top bit of
// an inode number is set only in a snapshot.
inline constexpr KernelNodeId kBoundRootNode{uint64_t{1} << 63};

// A reading of the clock that the kernel's timeouts follow. It stops during a suspend.
using KernelTime = std::chrono::steady_clock::time_point;
inline KernelTime read_kernel_time() { return std::chrono::steady_clock::now(); }

// When an inode was last seen to have a link; see client::OpenOptions::round_count_before_lookup.
struct LinkObservation {
  SessionId session;
  client::RoundCount round_count;
};

struct KernelName {
  KernelNodeId parent;
  std::string name;

  friend bool operator==(const KernelName&, const KernelName&) = default;
  template <typename Hash>
  // NOLINTNEXTLINE(readability-identifier-naming)
  friend Hash AbslHashValue(Hash hash, const KernelName& name) {
    return Hash::combine(std::move(hash), name.parent, name.name);
  }
};

// A name of a rename or a removal.
struct ResolvedName {
  KernelName name;
  // The directory that the kernel found under `name`, or InodeId() for a file or an alias. Nothing
  // if that is unknown.
  std::optional<InodeId> directory;
};

// The components of a path below the root.
struct KernelPath {
  std::vector<std::string> names;
  std::vector<KernelNodeId> nodes;
};

// Counts the changes of a directory's parent that the mount has seen.
using LocationVersion = StrongId<struct LocationVersionTag, uint64_t>;

// Counts the renames of directories that the kernel has finished.
using RenameCount = StrongId<struct RenameCountTag, uint64_t>;

enum class RelocationOutcome : uint8_t {
  kRelocated,
  // The mount point has been detached, another mount covers the path, or the daemon may not search
  // it.
  kUnreachable,
  kFailed,
};

struct KernelDirectory {
  void add_recent_thread(pid_t thread_id);
  // Sets `final_parent` if the servers' `current_attributes` are those of a removed directory.
  void record_final_parent(const Attributes& current_attributes) {
    if (current_attributes.link_count == 0) final_parent = current_attributes.parent;
  }

  // Where the directory was last seen. Unused for the root.
  KernelName location;
  // Names under other parents, at any of which the kernel may still have its only dentry.
  std::vector<KernelName> former_locations;
  // The value of `location` before its last change.
  KernelName previous_location;
  LocationVersion version;
  // See NodeTable::begin_rename.
  uint32_t pending_rename_count = 0;
  RenameCount last_rename;
  RelocationOutcome last_relocation = RelocationOutcome::kRelocated;
  // The last threads that got a reply with which the kernel can move or detach the dentry.
  std::vector<pid_t> recent_threads;
  InodeId parent_inode = kRootInode;
  // The parent from which the directory was seen to be removed, or InodeId(). The servers have it
  // only until they reclaim the directory.
  InodeId final_parent;
  // The last ones that the kernel was told.
  Attributes attributes;
  // The last ones that got a timeout, or null.
  std::unique_ptr<Attributes> filled_attributes;
  // Every permission check after this time sends a getattr. It is the maximum during a fill.
  KernelTime attribute_timeout_end = KernelTime::min();
  // A name that does not continue this private directory has had a timeout; see
  // private_directory.h.
  bool has_cached_distinct_child = false;
  // See has_denied_thread.
  std::vector<pid_t> denied_threads;
  // The kernel has no cached ACL, and stores none; see withheld_acl.h.
  bool withholds_acl = false;
  // See has_retrying_thread.
  std::vector<pid_t> retrying_threads;
  // See require_getattr.
  uint32_t required_getattr_count = 0;
  // The current series of getattrs for permission checks; see directory_attributes.h.
  uint64_t permission_check_count = 0;
  TimePoint permission_check_time;
  // The getattrs since a lookup in the directory or a getattr of it was answered successfully.
  uint64_t getattr_count = 0;
  // A walk that enters a mount point sends no request for it. See also cached_references.h.
  bool may_be_mount_point = false;
  // A thread may yet apply the reply to a lookup of a former name. That moves the dentry together
  // with its entry timeout. Such a thread holds a shared lock of the parent.
  bool may_have_unapplied_lookup = false;
  uint32_t handle_count = 0;
  // See ReadDirectoryRequest. Only a mount whose root is squashed obtains it.
  Capability listing_capability;

  void transfer_state(auto& archive);
};

struct HeldInode;

struct KernelNode {
  // Requires a directory.
  [[nodiscard]] bool may_be_directory_in_use() const {
    return may_have_hidden_reference || directory->handle_count > 0;
  }
  [[nodiscard]] const KernelName& get_last_name() const {
    return directory ? directory->location : last_file_name;
  }

  InodeId inode;
  uint64_t lookup_count = 0;
  // The thread whose next request is the permission check that follows its create, or 0.
  pid_t creating_thread = 0;
  // See link_removal.h.
  uint32_t link_removal_count = 0;
  // It may be a working directory, a mount point or the target of an O_PATH descriptor, or an
  // ancestor of one.
  bool may_have_hidden_reference = false;
  // Its snapshot was deleted, and `inode` now belongs to another.
  bool has_reused_tag = false;
  bool has_had_entry_timeout = false;
  // Unused for a directory. Only NodeTable::set_file_name changes it.
  KernelName last_file_name;
  // It has had several links, or a lookup has found it outside the parent of last_file_name.
  bool may_have_other_parent = false;
  // Lookups have found the file under several names, so the kernel may have a dentry for each.
  bool may_have_other_dentry = false;
  // See link_removal.h.
  std::shared_ptr<HeldInode> held_inode;
  // Null for other types.
  std::unique_ptr<KernelDirectory> directory;
  // Null unless the node is a symbolic link that stands for a directory; see moved_directory.h.
  std::unique_ptr<std::string> placeholder_target;
  // The last ones that the kernel was told, if a file can be in use without a FUSE handle.
  std::unique_ptr<struct stat> last_attributes;
  // Of a special file; see record_special_file_open.
  std::unique_ptr<OpenToken> open_proof;
  std::optional<LinkObservation> link_observation;
  // See wait_for_unsent_write.
  std::shared_ptr<Notification> blocked_lock_wait;
  PageCacheState page_cache;
  KernelFileSize file_size;
  KernelPermissions permissions;

  void transfer_state(auto& archive);
};

// The inodes that the kernel knows. Each has one node, apart from aliases: nodes that stand in for
// it in one call. The directories below an alias are aliases too.
//
// Outside snapshots, a node's id is its inode number, so a forgotten id can return with a new node.
// A task that keeps state of a node while no request or handle refers to that needs a NodePin.
class NodeTable {
 public:
  using MoveHandler = std::function<void(KernelNodeId)>;

  NodeTable();

  // `handler` precedes each change of a directory's location, and must not add or move nodes.
  void set_move_handler(MoveHandler handler) { on_move_ = std::move(handler); }

  // Counts one reply that tells the kernel that `name` refers to `inode`.
  KernelNodeId add_lookup(const KernelName& name, const Attributes& attributes);
  // Counts one reply with a new node, which no later lookup returns.
  KernelNodeId add_alias(const KernelName& name, const Attributes& attributes);
  void forget_lookups(KernelNodeId id, uint64_t lookup_count);
  void mark_hidden_reference(KernelNodeId id);
  // Sets KernelNode::has_reused_tag of the nodes with `tag`. No lookup returns them again.
  void invalidate_snapshot(SnapshotTag tag);
  // Records that `name` refers to no directory.
  void remove_name(const KernelName& name) { directories_by_name_.erase(name); }
  void set_file_name(KernelNodeId id, const KernelName& name);
  // True if the kernel has a file that was last seen at `name`, even without a dentry.
  [[nodiscard]] bool has_file_at(const KernelName& name) const {
    return files_by_name_.contains(name);
  }
  // These mirror a change that the kernel has made itself. An unknown directory is taken from the
  // last lookup of its name by any thread. The kernel disables a deleted node, so no lookup returns
  // that again.
  void apply_removal(const ResolvedName& entry);
  void apply_rename(const ResolvedName& source, const ResolvedName& destination, bool is_exchange);

  // True if the kernel may have the directory `inode` under another node than `parent`.
  [[nodiscard]] bool needs_move(InodeId inode, KernelNodeId parent) const;
  [[nodiscard]] bool has_former_location(InodeId inode) const;
  // True if the directory `inode` was last seen elsewhere than at `name`, whose parent may be an
  // alias.
  [[nodiscard]] bool has_other_location(InodeId inode, const KernelName& name) const;
  // Includes `id`, and may include forgotten nodes.
  [[nodiscard]] std::vector<KernelNodeId> list_possible_ancestors(KernelNodeId id) const;
  [[nodiscard]] bool may_be_ancestor(KernelNodeId ancestor, KernelNodeId descendant) const;
  // False only if the table has the whole path of `file`, and that does not include `directory`.
  [[nodiscard]] bool may_contain_file(InodeId directory, KernelNodeId file) const;
  // Records that the directory `inode` belongs at `name`, or below the proper node of a parent that
  // is an alias. Returns its node, or nothing if it or that parent has none.
  std::optional<KernelNodeId> expect_location(InodeId inode, const KernelName& name);
  void expect_alias_location(KernelNodeId id, const KernelName& name) {
    set_location(id, name, /*has_kernel_moved=*/false);
  }
  // Records that the kernel has the node under the parent of `version`.
  void confirm_location(KernelNodeId id, LocationVersion version);
  // Records that the kernel has the node at `name`, which can be older than its location.
  void record_dentry_location(KernelNodeId id, const KernelName& name);
  // Records that the kernel may have moved the node to `name`, even after a running relocation.
  void add_possible_location(KernelNodeId id, const KernelName& name);
  // The kernel moves the dentry of `id` between these two calls, after the reply to a rename.
  void begin_rename(KernelNodeId id);
  void finish_rename(KernelNodeId id);
  [[nodiscard]] RenameCount get_rename_count() const { return rename_count_; }
  // True if a rename may move the dentry of `id` after get_rename_count has returned `start_count`.
  [[nodiscard]] bool has_rename_since(KernelNodeId id, RenameCount start_count) const;
  // Returns nothing if the locations form a loop, or one of them is known to be out of date.
  [[nodiscard]] std::optional<KernelPath> find_path(KernelNodeId id) const;

  // The kernel sends only ids that it has not forgotten. The reference is valid until it forgets.
  [[nodiscard]] KernelNode& get_node(KernelNodeId id);
  [[nodiscard]] KernelDirectory& get_directory(KernelNodeId id) { return *get_node(id).directory; }
  [[nodiscard]] KernelNode* find_node(KernelNodeId id);
  [[nodiscard]] std::optional<KernelNodeId> find_inode(InodeId inode) const;
  // Returns the node of `inode`, which is not a directory, while the kernel knows it.
  [[nodiscard]] std::optional<KernelNodeId> find_file(InodeId inode) const;
  [[nodiscard]] std::optional<KernelNodeId> find_directory(InodeId inode) const;
  // Returns the node that was last seen at `name`, if it may still be there.
  [[nodiscard]] std::optional<KernelNodeId> find_directory(const KernelName& name) const;
  // Returns that node, or else the last one that has left `name`. A lookup can still hold its
  // dentry.
  [[nodiscard]] std::optional<KernelNodeId> find_recent_directory(const KernelName& name) const;
  [[nodiscard]] const KernelDirectory* find_directory_state(KernelNodeId id) const;
  [[nodiscard]] bool is_alias(KernelNodeId id) { return find_inode(get_node(id).inode) != id; }
  [[nodiscard]] std::vector<KernelNodeId> list_nodes() const;
  // Includes the inodes of aliases.
  [[nodiscard]] std::vector<InodeId> list_inodes() const;
  [[nodiscard]] size_t get_node_count() const { return nodes_.size(); }

  void transfer_state(auto& archive);

 private:
  KernelNodeId add_node(KernelNodeId id, const KernelName& name, const Attributes& attributes);
  [[nodiscard]] std::optional<KernelNodeId> find_resolved_node(const ResolvedName& entry) const;
  void set_location(KernelNodeId id, const KernelName& name, bool has_kernel_moved);
  // Without `parent` it removes all of them.
  void remove_former_locations(KernelNodeId id, std::optional<KernelNodeId> parent);
  void remove_from_indexes(KernelNodeId id);

  std::unordered_map<uint64_t, KernelNode> nodes_;
  absl::flat_hash_map<InodeId, KernelNodeId> ids_by_inode_;
  absl::flat_hash_map<KernelName, KernelNodeId> directories_by_name_;
  absl::flat_hash_map<KernelName, KernelNodeId> directories_by_previous_name_;
  absl::flat_hash_map<KernelName, KernelNodeId> files_by_name_;
  KernelNodeId last_alias_id_ = kBoundRootNode;
  RenameCount rename_count_;
  MoveHandler on_move_;
};

// Keeps a node in the table, as if the kernel's message that it has forgotten the node were late.
class NodePin {
 public:
  NodePin(NodeTable& nodes, KernelNodeId id) : nodes_(nodes), id_(id) {
    ++nodes.get_node(id).lookup_count;
  }
  NodePin(const NodePin&) = delete;
  NodePin& operator=(const NodePin&) = delete;
  ~NodePin() { nodes_.forget_lookups(id_, 1); }

 private:
  NodeTable& nodes_;
  KernelNodeId id_;
};

}  // namespace reelfs::fuse
