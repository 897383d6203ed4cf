#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/node_hash_map.h>

#include <map>

#include "base/bytes.h"
#include "protocol/lease_operations.h"

namespace reelfs {

struct CachedLookup {
  // Returns what the cluster would answer to `credentials`.
  [[nodiscard]] Result<Attributes> make_reply(const Credentials& credentials) const;
  // Returns the key that covers the entry `name`.
  [[nodiscard]] LeaseKey make_key(const EntryName& name) const;

  Permissions directory_permissions;
  // Absent for a name that does not exist.
  std::optional<Attributes> attributes;
  bool has_absence_key = false;
};

struct CachedInode {
  Attributes attributes;
  // A symbolic link's target, or all of a small file.
  std::optional<Bytes> content;
  std::optional<OpenToken> token;
};

struct CachedPage {
  Permissions directory_permissions;
  ReadDirectoryResponse response;
};

// What a client or a gateway has read, grouped by the keys that cover it. Pointers into it are
// valid until it changes. Under LeaseScope::kPath, only the permissions of a directory are current.
class LeasedValues {
 public:
  [[nodiscard]] std::optional<CachedLookup> find_lookup(const EntryName& name,
                                                        LeaseScope directory_scope) const;
  // Returns the target of `name` under its directory's content key, or InodeId() if it has none.
  [[nodiscard]] InodeId find_listed_inode(const EntryName& name) const;
  // Returns a key under which `name` leads to `target`.
  [[nodiscard]] std::optional<LeaseKey> find_entry_key(const EntryName& name, InodeId target) const;
  [[nodiscard]] const CachedInode* find_inode(InodeId inode, LeaseScope directory_scope) const;
  [[nodiscard]] const CachedPage* find_page(const ReadDirectoryRequest& request) const;
  [[nodiscard]] bool contains_key(const LeaseKey& key) const { return groups_.contains(key); }
  // Sorted.
  [[nodiscard]] std::vector<LeaseKey> list_keys() const;
  [[nodiscard]] size_t get_byte_count() const { return byte_count_; }

  // `inode` is InodeId() for a name that does not exist.
  void store_entry(const LeaseKey& key, const Permissions& directory_permissions,
                   const std::string& name, InodeId inode);
  // Declares that every name without an entry under the content key of `directory` is absent.
  void mark_complete(InodeId directory, const Permissions& permissions);
  void store_inode(const Attributes& attributes, LeaseScope directory_scope);
  // Has no effect unless the attributes of `inode` are stored.
  void store_content(InodeId inode, const std::optional<Bytes>& content,
                     const std::optional<OpenToken>& token);
  void store_page(const ReadDirectoryRequest& request, const CachedPage& page);
  void erase_key(const LeaseKey& key);

 private:
  struct Group {
    // Set if there are entries, or has_all_entries.
    Permissions directory_permissions;
    absl::flat_hash_map<std::string, InodeId> entries;
    bool has_all_entries = false;
    // By first cookie and entry limit.
    std::map<std::pair<DirectoryCookie, uint32_t>, CachedPage> pages;
    std::vector<InodeId> inodes;
    size_t byte_count = 0;
  };

  Group& find_or_add_group(const LeaseKey& key);
  void store_permissions(Group& group, const Permissions& permissions);
  void add_bytes(Group& group, size_t byte_count);

  absl::node_hash_map<LeaseKey, Group> groups_;
  absl::node_hash_map<std::pair<InodeId, LeaseScope>, CachedInode> inodes_;
  size_t byte_count_ = 0;
};

}  // namespace reelfs
