#include "fuse/nodes/node_table.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "base/check.h"

namespace reelfs::fuse {
namespace {

// A lookup that attaches a dentry blocks all later lookups of that name until it is complete.
constexpr size_t kRecentThreadCount = 16;

template <typename Index, typename Key>
void erase_if_mapped_to(Index& index, const Key& key, KernelNodeId id) {
  const auto position = index.find(key);
  if (position != index.end() && position->second == id) index.erase(position);
}

}  // namespace

void KernelDirectory::add_recent_thread(pid_t thread_id) {
  std::erase(recent_threads, thread_id);
  if (recent_threads.size() == kRecentThreadCount) recent_threads.erase(recent_threads.begin());
  recent_threads.push_back(thread_id);
}

NodeTable::NodeTable() {
  KernelNode& root = nodes_[kRootNode.value];
  root.inode = kRootInode;
  root.directory = std::make_unique<KernelDirectory>();
  root.directory->attributes = {.inode = kRootInode, .type = FileType::kDirectory, .link_count = 1};
  ids_by_inode_[kRootInode] = kRootNode;
}

KernelNodeId NodeTable::add_lookup(const KernelName& name, const Attributes& attributes) {
  const bool is_directory = attributes.type == FileType::kDirectory;
  // A directory of a snapshot has a path through the `.snapshot` of each of its ancestors. An
  // export's root can be moved below a directory that has left the export.
  const bool needs_alias =
      is_directory && (is_alias(name.parent) || is_snapshot_inode(attributes.inode) ||
                       attributes.inode == kRootInode);
  std::optional<KernelNodeId> id =
      needs_alias ? find_directory(name) : find_inode(attributes.inode);
  if (id && get_node(*id).inode == attributes.inode) {
    ++get_node(*id).lookup_count;
    get_node(*id).permissions.observe_attributes(attributes);
  } else {
    const KernelNodeId inode_id(attributes.inode.value);
    const bool has_inode_id =
        !needs_alias && !is_snapshot_inode(attributes.inode) && find_node(inode_id) == nullptr;
    id = has_inode_id ? add_node(inode_id, name, attributes) : add_alias(name, attributes);
    if (!needs_alias) ids_by_inode_[attributes.inode] = *id;
  }
  if (is_directory) {
    get_directory(*id).attributes = attributes;
    set_location(*id, name, /*has_kernel_moved=*/false);
  } else {
    KernelNode& file = get_node(*id);
    file.may_have_other_parent |=
        attributes.link_count > 1 ||
        (file.lookup_count > 1 && file.last_file_name.parent != name.parent);
    file.may_have_other_dentry |= file.lookup_count > 1 && file.last_file_name != name;
    file.held_inode.reset();
    set_file_name(*id, name);
    remove_name(name);
  }
  return *id;
}

KernelNodeId NodeTable::add_alias(const KernelName& name, const Attributes& attributes) {
  last_alias_id_ = last_alias_id_.get_next();
  return add_node(last_alias_id_, name, attributes);
}

KernelNodeId NodeTable::add_node(KernelNodeId id, const KernelName& name,
                                 const Attributes& attributes) {
  KernelNode& node = nodes_[id.value];
  node.inode = attributes.inode;
  node.lookup_count = 1;
  node.permissions.observe_attributes(attributes);
  if (attributes.type == FileType::kDirectory) {
    node.directory = std::make_unique<KernelDirectory>(KernelDirectory{
        .location = name, .parent_inode = get_node(name.parent).inode, .attributes = attributes});
  }
  return id;
}

void NodeTable::forget_lookups(KernelNodeId id, uint64_t lookup_count) {
  if (id == kRootNode) return;
  KernelNode& node = get_node(id);
  node.lookup_count -= std::min(lookup_count, node.lookup_count);
  if (node.lookup_count > 0) return;
  remove_from_indexes(id);
  nodes_.erase(id.value);
}

void NodeTable::mark_hidden_reference(KernelNodeId id) {
  for (KernelNode* node = find_node(id); node != nullptr && !node->may_have_hidden_reference;) {
    node->may_have_hidden_reference = true;
    node = find_node((node->directory ? node->directory->location : node->last_file_name).parent);
  }
}

void NodeTable::invalidate_snapshot(SnapshotTag tag) {
  for (auto& [id, node] : nodes_) {
    if (get_snapshot_tag(node.inode) != tag) continue;
    node.has_reused_tag = true;
    remove_from_indexes(KernelNodeId(id));
  }
}

void NodeTable::set_file_name(KernelNodeId id, const KernelName& name) {
  KernelName& last_name = get_node(id).last_file_name;
  if (last_name != name) {
    erase_if_mapped_to(files_by_name_, last_name, id);
    last_name = name;
  }
  files_by_name_[name] = id;
}

void NodeTable::apply_removal(const ResolvedName& entry) {
  if (const std::optional<KernelNodeId> id = find_resolved_node(entry)) {
    get_directory(*id).final_parent = get_node(entry.name.parent).inode;
    remove_from_indexes(*id);
  }
  remove_name(entry.name);
}

void NodeTable::apply_rename(const ResolvedName& source, const ResolvedName& destination,
                             bool is_exchange) {
  const std::optional<KernelNodeId> source_id = find_resolved_node(source);
  const std::optional<KernelNodeId> destination_id = find_resolved_node(destination);
  if (!is_exchange && destination_id != source_id) apply_removal(destination);
  remove_name(source.name);
  remove_name(destination.name);
  if (source_id) set_location(*source_id, destination.name, source.directory.has_value());
  if (destination_id && is_exchange)
    set_location(*destination_id, source.name, destination.directory.has_value());
}

bool NodeTable::needs_move(InodeId inode, KernelNodeId parent) const {
  const std::optional<KernelNodeId> id = find_directory(inode);
  if (!id || id == kRootNode) return false;
  const KernelDirectory& directory = *find_directory_state(*id);
  return directory.location.parent != parent || !directory.former_locations.empty();
}

bool NodeTable::has_former_location(InodeId inode) const {
  const std::optional<KernelNodeId> id = find_directory(inode);
  return id && !find_directory_state(*id)->former_locations.empty();
}

bool NodeTable::has_other_location(InodeId inode, const KernelName& name) const {
  const std::optional<KernelNodeId> id = find_directory(inode);
  if (!id || id == kRootNode) return false;
  const KernelDirectory& directory = *find_directory_state(*id);
  return directory.location.name != name.name ||
         directory.parent_inode != nodes_.at(name.parent.value).inode;
}

std::vector<KernelNodeId> NodeTable::list_possible_ancestors(KernelNodeId id) const {
  std::vector<KernelNodeId> ids = {id};
  absl::flat_hash_set<KernelNodeId> listed_ids = {id};
  const auto add_parent = [&](const KernelName& name) {
    if (listed_ids.insert(name.parent).second) ids.push_back(name.parent);
  };
  // NOLINTNEXTLINE(modernize-loop-convert): the loop appends to `ids`.
  for (size_t index = 0; index < ids.size(); ++index) {
    const KernelDirectory* directory = find_directory_state(ids[index]);
    if (directory == nullptr || ids[index] == kRootNode) continue;
    add_parent(directory->location);
    std::ranges::for_each(directory->former_locations, add_parent);
  }
  return ids;
}

bool NodeTable::may_be_ancestor(KernelNodeId ancestor, KernelNodeId descendant) const {
  return std::ranges::count(list_possible_ancestors(descendant), ancestor) > 0;
}

bool NodeTable::may_contain_file(InodeId directory, KernelNodeId file) const {
  const KernelNode& node = nodes_.at(file.value);
  const auto may_be_directory = [&](KernelNodeId id) {
    const KernelDirectory* ancestor = find_directory_state(id);
    return ancestor == nullptr || ancestor->attributes.inode == directory ||
           find_inode(ancestor->attributes.inode) != id;
  };
  return node.may_have_other_parent ||
         std::ranges::any_of(list_possible_ancestors(node.last_file_name.parent), may_be_directory);
}

std::optional<KernelNodeId> NodeTable::expect_location(InodeId inode, const KernelName& name) {
  const std::optional<KernelNodeId> id = find_directory(inode);
  const std::optional<KernelNodeId> parent = find_directory(get_node(name.parent).inode);
  if (!id || id == kRootNode || !parent) return std::nullopt;
  set_location(*id, {*parent, name.name}, /*has_kernel_moved=*/false);
  return id;
}

void NodeTable::confirm_location(KernelNodeId id, LocationVersion version) {
  const KernelNode* node = find_node(id);
  if (node != nullptr && node->directory->version == version)
    remove_former_locations(id, std::nullopt);
}

void NodeTable::record_dentry_location(KernelNodeId id, const KernelName& name) {
  remove_former_locations(id, std::nullopt);
  KernelDirectory& directory = get_directory(id);
  if (directory.location.parent == name.parent) return;
  directory.former_locations.push_back(name);
  directories_by_name_[name] = id;
}

void NodeTable::add_possible_location(KernelNodeId id, const KernelName& name) {
  KernelDirectory& directory = get_directory(id);
  if (directory.location.parent == name.parent) return;
  directory.version = directory.version.get_next();
  if (std::ranges::count(directory.former_locations, name) == 0)
    directory.former_locations.push_back(name);
}

void NodeTable::begin_rename(KernelNodeId id) {
  ++get_node(id).lookup_count;
  ++get_directory(id).pending_rename_count;
}

void NodeTable::finish_rename(KernelNodeId id) {
  rename_count_ = rename_count_.get_next();
  --get_directory(id).pending_rename_count;
  get_directory(id).last_rename = rename_count_;
  forget_lookups(id, 1);
}

bool NodeTable::has_rename_since(KernelNodeId id, RenameCount start_count) const {
  const KernelDirectory* directory = find_directory_state(id);
  return directory != nullptr &&
         (directory->pending_rename_count > 0 || directory->last_rename > start_count);
}

std::optional<KernelPath> NodeTable::find_path(KernelNodeId id) const {
  KernelPath path;
  while (id != kRootNode) {
    const KernelDirectory* directory = find_directory_state(id);
    if (directory == nullptr || find_directory(directory->location) != id ||
        std::ranges::count(path.nodes, id) > 0) {
      return std::nullopt;
    }
    path.nodes.push_back(id);
    path.names.push_back(directory->location.name);
    id = directory->location.parent;
  }
  std::ranges::reverse(path.nodes);
  std::ranges::reverse(path.names);
  return path;
}

std::vector<KernelNodeId> NodeTable::list_nodes() const {
  std::vector<KernelNodeId> ids;
  ids.reserve(nodes_.size());
  for (const auto& [id, node] : nodes_) ids.emplace_back(id);
  return ids;
}

std::vector<InodeId> NodeTable::list_inodes() const {
  std::vector<InodeId> inodes;
  inodes.reserve(nodes_.size());
  for (const auto& [id, node] : nodes_) inodes.push_back(node.inode);
  return inodes;
}

KernelNode& NodeTable::get_node(KernelNodeId id) {
  KernelNode* node = find_node(id);
  REELFS_CHECK(node != nullptr, "the kernel used the forgotten node id {}", id);
  return *node;
}

KernelNode* NodeTable::find_node(KernelNodeId id) {
  const auto position = nodes_.find(id.value);
  return position == nodes_.end() ? nullptr : &position->second;
}

const KernelDirectory* NodeTable::find_directory_state(KernelNodeId id) const {
  const auto position = nodes_.find(id.value);
  return position == nodes_.end() ? nullptr : position->second.directory.get();
}

std::optional<KernelNodeId> NodeTable::find_file(InodeId inode) const {
  const std::optional<KernelNodeId> id = find_inode(inode);
  return id && find_directory_state(*id) == nullptr ? id : std::nullopt;
}

std::optional<KernelNodeId> NodeTable::find_directory(InodeId inode) const {
  const std::optional<KernelNodeId> id = find_inode(inode);
  return id && find_directory_state(*id) != nullptr ? id : std::nullopt;
}

std::optional<KernelNodeId> NodeTable::find_directory(const KernelName& name) const {
  const auto position = directories_by_name_.find(name);
  if (position == directories_by_name_.end()) return std::nullopt;
  return position->second;
}

std::optional<KernelNodeId> NodeTable::find_recent_directory(const KernelName& name) const {
  if (const std::optional<KernelNodeId> id = find_directory(name)) return id;
  const auto position = directories_by_previous_name_.find(name);
  if (position == directories_by_previous_name_.end()) return std::nullopt;
  return position->second;
}

std::optional<KernelNodeId> NodeTable::find_inode(InodeId inode) const {
  const auto position = ids_by_inode_.find(inode);
  if (position == ids_by_inode_.end()) return std::nullopt;
  return position->second;
}

std::optional<KernelNodeId> NodeTable::find_resolved_node(const ResolvedName& entry) const {
  return entry.directory ? find_directory(*entry.directory) : find_directory(entry.name);
}

void NodeTable::set_location(KernelNodeId id, const KernelName& name, bool has_kernel_moved) {
  KernelDirectory& directory = get_directory(id);
  if (on_move_ && directory.location != name) on_move_(id);
  const bool changes_parent = directory.location.parent != name.parent;
  if (changes_parent && !has_kernel_moved) {
    directory.former_locations.push_back(directory.location);
  } else if (directory.location != name) {
    erase_if_mapped_to(directories_by_name_, directory.location, id);
  }
  if (changes_parent) {
    remove_former_locations(id, name.parent);
    directory.version = directory.version.get_next();
    directory.parent_inode = get_node(name.parent).inode;
    if (get_node(id).may_have_hidden_reference) mark_hidden_reference(name.parent);
  }
  if (directory.location != name) {
    erase_if_mapped_to(directories_by_previous_name_, directory.previous_location, id);
    directory.previous_location = directory.location;
    directories_by_previous_name_[directory.location] = id;
  }
  directory.location = name;
  directories_by_name_[name] = id;
}

void NodeTable::remove_former_locations(KernelNodeId id, std::optional<KernelNodeId> parent) {
  std::erase_if(get_directory(id).former_locations, [&](const KernelName& name) {
    if (parent && name.parent != parent) return false;
    erase_if_mapped_to(directories_by_name_, name, id);
    return true;
  });
}

void NodeTable::remove_from_indexes(KernelNodeId id) {
  const KernelNode& node = get_node(id);
  erase_if_mapped_to(ids_by_inode_, node.inode, id);
  if (!node.directory) {
    erase_if_mapped_to(files_by_name_, node.last_file_name, id);
    return;
  }
  erase_if_mapped_to(directories_by_previous_name_, node.directory->previous_location, id);
  erase_if_mapped_to(directories_by_name_, node.directory->location, id);
  remove_former_locations(id, std::nullopt);
}

}  // namespace reelfs::fuse
