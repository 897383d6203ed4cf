#include "protocol/leased_values.h"

#include <algorithm>

namespace reelfs {
namespace {

// The spare slots and the allocation headers of an element of a table.
constexpr size_t kElementOverhead = 64;

size_t count_acl_bytes(const InodeAcls& acls) { return acls.get_entry_count() * sizeof(AclEntry); }

template <typename Map>
auto* find_mapped_value(Map& map, const typename Map::key_type& key) {
  const auto iterator = map.find(key);
  return iterator == map.end() ? nullptr : &iterator->second;
}

}  // namespace

Result<Attributes> CachedLookup::make_reply(const Credentials& credentials) const {
  RETURN_IF_ERROR(
      check_access(credentials, directory_permissions, FileType::kDirectory, kAccessExecute));
  if (!attributes) return make_error(ErrorCode::kNotFound);
  return *attributes;
}

LeaseKey CachedLookup::make_key(const EntryName& name) const {
  return make_entry_lease_key(name, attributes ? attributes->type : std::optional<FileType>(),
                              has_absence_key);
}

std::optional<CachedLookup> LeasedValues::find_lookup(const EntryName& name,
                                                      LeaseScope directory_scope) const {
  // No key covers the creation of the first snapshot.
  if (name.name == kSnapshotDirectoryName) return std::nullopt;
  const Group* group = find_mapped_value(groups_, make_entry_lease_key(name, FileType::kDirectory));
  if (group == nullptr) {
    group = find_mapped_value(groups_, {name.directory, LeaseScope::kAbsence, name.name});
    if (group != nullptr) return CachedLookup{group->directory_permissions, std::nullopt, true};
    group = find_mapped_value(groups_, {name.directory, LeaseScope::kContent});
  }
  if (group == nullptr) return std::nullopt;
  const InodeId* inode = find_mapped_value(group->entries, name.name);
  if (inode == nullptr && !(group->has_all_entries && check_name(name.name))) return std::nullopt;
  if (inode == nullptr || *inode == InodeId()) return CachedLookup{group->directory_permissions};
  const CachedInode* cached = find_inode(*inode, directory_scope);
  if (cached == nullptr) return std::nullopt;
  Attributes attributes = cached->attributes;
  // A directory's path key outlasts a move.
  if (attributes.type == FileType::kDirectory) attributes.parent = name.directory;
  return CachedLookup{group->directory_permissions, attributes};
}

InodeId LeasedValues::find_listed_inode(const EntryName& name) const {
  const Group* group = find_mapped_value(groups_, {name.directory, LeaseScope::kContent});
  const InodeId* inode = group != nullptr ? find_mapped_value(group->entries, name.name) : nullptr;
  return inode != nullptr ? *inode : InodeId();
}

std::optional<LeaseKey> LeasedValues::find_entry_key(const EntryName& name, InodeId target) const {
  for (const FileType type : {FileType::kDirectory, FileType::kRegular}) {
    LeaseKey key = make_entry_lease_key(name, type);
    const Group* group = find_mapped_value(groups_, key);
    const InodeId* inode =
        group != nullptr ? find_mapped_value(group->entries, name.name) : nullptr;
    if (inode != nullptr && *inode == target) return key;
  }
  return std::nullopt;
}

const CachedInode* LeasedValues::find_inode(InodeId inode, LeaseScope directory_scope) const {
  if (const CachedInode* cached = find_mapped_value(inodes_, {inode, directory_scope}))
    return cached;
  const CachedInode* file = find_mapped_value(inodes_, {inode, LeaseScope::kContent});
  return file != nullptr && file->attributes.type != FileType::kDirectory ? file : nullptr;
}

const CachedPage* LeasedValues::find_page(const ReadDirectoryRequest& request) const {
  const Group* group = find_mapped_value(groups_, {request.directory, LeaseScope::kContent});
  if (group == nullptr) return nullptr;
  return find_mapped_value(group->pages, {request.cookie, request.entry_limit});
}

std::vector<LeaseKey> LeasedValues::list_keys() const {
  std::vector<LeaseKey> keys;
  keys.reserve(groups_.size());
  for (const auto& [key, group] : groups_) keys.push_back(key);
  std::ranges::sort(keys);
  return keys;
}

void LeasedValues::store_entry(const LeaseKey& key, const Permissions& directory_permissions,
                               const std::string& name, InodeId inode) {
  Group& group = find_or_add_group(key);
  store_permissions(group, directory_permissions);
  const auto [entry, is_new] = group.entries.insert_or_assign(name, inode);
  if (is_new) add_bytes(group, sizeof(*entry) + name.size());
}

void LeasedValues::mark_complete(InodeId directory, const Permissions& permissions) {
  Group& group = find_or_add_group({directory, LeaseScope::kContent});
  store_permissions(group, permissions);
  group.has_all_entries = true;
}

void LeasedValues::store_inode(const Attributes& attributes, LeaseScope directory_scope) {
  const LeaseKey key = make_inode_lease_key(attributes, directory_scope);
  const auto [cached, is_new] =
      inodes_.try_emplace({attributes.inode, key.scope}, CachedInode{attributes});
  if (cached->second.attributes.change_counter != attributes.change_counter)
    cached->second = {attributes};
  cached->second.attributes.has_partial_times = key.scope == LeaseScope::kPath;
  if (!is_new) return;
  Group& group = find_or_add_group(key);
  group.inodes.push_back(attributes.inode);
  add_bytes(group, sizeof(*cached) + count_acl_bytes(attributes.acls));
}

void LeasedValues::store_content(InodeId inode, const std::optional<Bytes>& content,
                                 const std::optional<OpenToken>& token) {
  CachedInode* cached = find_mapped_value(inodes_, {inode, LeaseScope::kContent});
  if (cached == nullptr) return;
  cached->token = token;
  if (!content || cached->content) return;
  cached->content = Bytes::copy_from(content->get_view());
  add_bytes(find_or_add_group(make_inode_lease_key(cached->attributes, LeaseScope::kContent)),
            content->size());
}

void LeasedValues::store_page(const ReadDirectoryRequest& request, const CachedPage& page) {
  Group& group = find_or_add_group({request.directory, LeaseScope::kContent});
  if (!group.pages.try_emplace({request.cookie, request.entry_limit}, page).second) return;
  size_t byte_count = sizeof(page) + count_acl_bytes(page.directory_permissions.acls);
  for (const DirectoryEntry& entry : page.response.entries)
    byte_count += sizeof(entry) + entry.name.size();
  add_bytes(group, byte_count);
}

void LeasedValues::erase_key(const LeaseKey& key) {
  const auto node = groups_.extract(key);
  if (!node) return;
  for (const InodeId inode : node.mapped().inodes) inodes_.erase({inode, key.scope});
  byte_count_ -= node.mapped().byte_count;
}

LeasedValues::Group& LeasedValues::find_or_add_group(const LeaseKey& key) {
  const auto [group, is_new] = groups_.try_emplace(key);
  if (is_new) add_bytes(group->second, sizeof(*group) + key.name.size());
  return group->second;
}

void LeasedValues::store_permissions(Group& group, const Permissions& permissions) {
  if (group.directory_permissions.acls != permissions.acls)
    add_bytes(group, count_acl_bytes(permissions.acls));
  group.directory_permissions = permissions;
}

void LeasedValues::add_bytes(Group& group, size_t byte_count) {
  group.byte_count += byte_count + kElementOverhead;
  byte_count_ += byte_count + kElementOverhead;
}

}  // namespace reelfs
