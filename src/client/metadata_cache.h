#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>
#include <string>
#include <vector>

#include "client/lease_set.h"
#include "client/path_cache.h"
#include "client/prefetch_planner.h"
#include "protocol/data_operations.h"
#include "protocol/inode_operations.h"
#include "protocol/namespace_operations.h"

namespace reelfs::client {

// Whether a lookup that finds a directory must return its current attributes. A path walk needs
// only the inode, which the parent's lease covers also while the directory itself keeps changing.
// kDirectoryPermissions adds the current mode and owners to that.
enum class LookupDetail : uint8_t { kCurrentAttributes, kDirectoryPermissions, kDirectoryIdentity };

// Answers one session's reads from memory while it holds the lease that covers them, and sends the
// other reads to the cluster. Either way they are linearizable.
class MetadataCache {
 public:
  MetadataCache(Client& client, Route& route);

  Task<Result<Attributes>> lookup_entry(LookupRequest request, LookupDetail detail);
  // Answers a lookup if that needs neither the cluster nor the
  // supplementary groups, which `request` may omit.
  std::optional<Result<Attributes>> find_entry_without_groups(const LookupRequest& request,
                                                              LookupDetail detail);
  Task<Result<Attributes>> get_attributes(InodeId inode);
  // True if get_attributes would send no request now.
  bool has_attributes(InodeId inode);
  Task<Result<Permissions>> get_directory_permissions(InodeId directory);
  Task<Result<rpc::Empty>> check_access(CheckAccessRequest request);
  Task<Result<std::string>> read_symlink(InodeId inode);
  Task<Result<OpenResponse>> open_file(OpenRequest request);
  // A page with attributes comes from the cluster, and is cached for the lookups that usually
  // follow. One without them is read again with attributes if such lookups do follow.
  Task<Result<ReadDirectoryResponse>> read_directory(ReadDirectoryRequest request);
  Task<> release_leases();

  // These describe what cannot change within ClientOptions::recall_delay.
  // True if `name` refers to `inode`, and every user may look it up.
  [[nodiscard]] bool is_entry_stable(const EntryName& name, InodeId inode) const;
  [[nodiscard]] const Attributes* find_stable_attributes(InodeId inode) const;

 private:
  struct CachedEntry {
    // InodeId() for a name that does not exist.
    InodeId inode;
    // For a directory, the attributes at the time of the lookup.
    std::unique_ptr<Attributes> directory_attributes;
  };

  struct CachedDirectory {
    absl::flat_hash_map<std::string, CachedEntry> entries;
    // Every name that is not in `entries` is absent.
    bool has_all_entries = false;
    // Pages without attributes, by their first cookie and entry limit.
    absl::flat_hash_map<std::pair<DirectoryCookie, uint32_t>, ReadDirectoryResponse> pages;
    // The keys of inodes_ that the directory's lease covers.
    std::vector<InodeId> inodes;
    size_t byte_count = 0;
  };

  struct CachedInode {
    Attributes attributes;
    // A symbolic link's target, or all of a small file.
    std::optional<Bytes> content;
    std::optional<OpenToken> token;
  };

  // Acquires or renews the lease under which a repeated lookup would be cached.
  Task<> prepare_lookup(const LookupRequest& request, LookupDetail detail);
  Task<Result<ReadDirectoryResponse>> read_names(ReadDirectoryRequest request);
  [[nodiscard]] const ReadDirectoryResponse* find_cached_page(
      const ReadDirectoryRequest& request) const;
  void store_page(const ReadDirectoryRequest& request, const ReadDirectoryResponse& page,
                  LeaseTick tick);

  Task<> prefetch_page(ReadDirectoryRequest request);
  Task<Result<ReadDirectoryResponse>> read_and_store_page(ReadDirectoryRequest request);

  // True if a lookup of `entry` also depends on the lease that covers its inode.
  static bool needs_inode(const CachedEntry& entry, LookupDetail detail);
  // The entry's lease may have expired.
  [[nodiscard]] const CachedEntry* find_cached_entry(const EntryName& name) const;

  // These return nothing unless a valid lease covers the answer.
  std::optional<CachedLookup> find_entry(const EntryName& name, LookupDetail detail);
  std::optional<CachedLookup> find_content_entry(const EntryName& name, LookupDetail detail);
  std::optional<Permissions> find_directory_permissions(InodeId directory);
  const CachedInode* find_inode(InodeId inode);
  // Renews the expired lease that covers the cached `inode`, which may make it valid again.
  Task<const CachedInode*> revalidate_inode(InodeId inode);

  // These store the reply to a read that started at `tick`, if a lease covers it.
  void store_entry(const EntryName& entry, const Attributes* attributes, LeaseTick tick);
  CachedInode* store_inode(const Attributes& attributes, LeaseTick tick);
  void store_content(CachedInode& cached, std::string_view content);

  void add_bytes(CachedDirectory& directory, size_t byte_count);
  void erase_directory(InodeId directory);
  // Returns the tick at which a read starts, after making room for its reply.
  LeaseTick begin_read();

  Client& client_;
  Route& route_;
  bool is_enabled_;
  absl::flat_hash_map<InodeId, CachedDirectory> directories_;
  absl::flat_hash_map<InodeId, CachedInode> inodes_;
  PrefetchPlanner prefetches_;
  size_t byte_count_ = 0;
  MemoryBudget::Reservation reservation_;
  LeaseSet leases_;
  PathCache paths_;
};

}  // namespace reelfs::client
