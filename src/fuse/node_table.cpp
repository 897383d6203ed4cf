#include "fuse/node_table.h"

#include <algorithm>

#include "base/check.h"

namespace reelfs::fuse {
namespace {

template <typename Index, typename Key>
void erase_if_mapped_to(Index& index, const Key& key, KernelNodeId id) {
  const auto position = index.find(key);
  if (position != index.end() && position->second == id) index.erase(position);
}

void record_attributes(KernelNode& node, const Attributes& attributes) {
  node.inode = attributes.inode;
  if (attributes.type != FileType::kDirectory) return;
  if (!node.directory) node.directory = std::make_unique<KernelDirectory>();
  node.directory->attributes = attributes;
}

}  // namespace

NodeTable::NodeTable() {
  record_attributes(nodes_[kRootNode.value],
                    {.inode = kRootInode, .type = FileType::kDirectory, .link_count = 1});
}

KernelNodeId NodeTable::add_lookup(const KernelName& name, const Attributes& attributes) {
  const bool is_directory = attributes.type == FileType::kDirectory;
  const auto [position, is_new] = ids_by_identity_.try_emplace(
      IdentityKey(is_directory ? name.parent : KernelNodeId(), attributes.inode),
      last_id_.get_next());
  const KernelNodeId id = position->second;
  if (is_new) last_id_ = id;
  KernelNode& node = nodes_[id.value];
  record_attributes(node, attributes);
  ++node.lookup_count;
  if (is_directory && (is_new || find_directory(name) != id)) attach_directory(id, name);
  // A directory had this name. A rename of the file must not move that directory's node.
  if (!is_directory) directories_by_name_.erase(NameKey(name.parent, name.name));
  return id;
}

KernelNodeId NodeTable::add_alias(const KernelName& name, const Attributes& attributes) {
  directories_by_name_.erase(NameKey(name.parent, name.name));
  last_id_ = last_id_.get_next();
  KernelNode& node = nodes_[last_id_.value];
  node.lookup_count = 1;
  record_attributes(node, attributes);
  if (node.directory) node.directory->parent_inode = get_node(name.parent).inode;
  return last_id_;
}

void NodeTable::forget_lookups(KernelNodeId id, uint64_t lookup_count) {
  if (id == kRootNode) return;
  KernelNode& node = get_node(id);
  node.lookup_count -= std::min(lookup_count, node.lookup_count);
  if (node.lookup_count > 0) return;
  remove_from_indexes(id, node);
  nodes_.erase(id.value);
}

void NodeTable::apply_rename(const ResolvedName& source, const ResolvedName& destination,
                             bool is_exchange) {
  const std::optional<KernelNodeId> source_id = find_moved_node(source);
  const std::optional<KernelNodeId> destination_id = find_moved_node(destination);
  if (source_id) attach_directory(*source_id, destination.name);
  if (destination_id && is_exchange) attach_directory(*destination_id, source.name);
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

std::optional<KernelNodeId> NodeTable::find_file(InodeId inode) const {
  const auto position = ids_by_identity_.find(IdentityKey(KernelNodeId(), inode));
  if (position == ids_by_identity_.end()) return std::nullopt;
  return position->second;
}

std::optional<KernelNodeId> NodeTable::find_directory(const KernelName& name) const {
  const auto position = directories_by_name_.find(NameKey(name.parent, name.name));
  if (position == directories_by_name_.end()) return std::nullopt;
  return position->second;
}

std::optional<KernelNodeId> NodeTable::find_moved_node(const ResolvedName& entry) const {
  if (!entry.directory) return find_directory(entry.name);
  const auto position = ids_by_identity_.find(IdentityKey(entry.name.parent, *entry.directory));
  if (position == ids_by_identity_.end()) return std::nullopt;
  return position->second;
}

void NodeTable::attach_directory(KernelNodeId id, const KernelName& name) {
  KernelNode& node = get_node(id);
  remove_from_indexes(id, node);
  node.directory->location = name;
  node.directory->parent_inode = get_node(name.parent).inode;
  ids_by_identity_[IdentityKey(name.parent, node.inode)] = id;
  directories_by_name_[NameKey(name.parent, name.name)] = id;
}

void NodeTable::remove_from_indexes(KernelNodeId id, const KernelNode& node) {
  const KernelNodeId parent = node.directory ? node.directory->location.parent : KernelNodeId();
  erase_if_mapped_to(ids_by_identity_, IdentityKey(parent, node.inode), id);
  if (node.directory) {
    erase_if_mapped_to(directories_by_name_, NameKey(parent, node.directory->location.name), id);
  }
}

}  // namespace reelfs::fuse
