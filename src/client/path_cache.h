#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>
#include <string>

#include "client/lease_set.h"
#include "protocol/namespace_operations.h"

namespace reelfs::client {

struct CachedLookup {
  // Of the directory that has the name.
  Permissions permissions;
  // Null for a name that does not exist. Valid until the cache changes.
  const Attributes* attributes = nullptr;
};

// Caches which names are subdirectories, under leases of LeaseScope::kPath. A path walk therefore
// needs no round trip in a directory whose files keep changing.
class PathCache {
 public:
  PathCache(Client& client, Route& route);

  // True if an earlier lookup of `name` has found a directory. That may be out of date.
  [[nodiscard]] bool contains_entry(const EntryName& name) const;
  // Returns nothing unless a valid lease covers `name`. Only the subdirectory's identity is
  // current.
  std::optional<CachedLookup> find_entry(const EntryName& name);
  // Returns the permissions of `directory` if a valid lease covers them.
  std::optional<Permissions> find_permissions(InodeId directory);
  // Returns the lease that covers `name` as a name of `inode`, if it lasts for the recall delay.
  [[nodiscard]] const LeaseSet::Lease* find_lasting_lease(const EntryName& name,
                                                          InodeId inode) const;

  // Records the reply to a lookup that started at `tick`.
  void store_entry(const EntryName& name, const Result<Attributes>& reply, LeaseTick tick);
  void clear_entries();
  [[nodiscard]] LeaseSet& get_leases() { return leases_; }

 private:
  struct Subdirectory {
    Attributes attributes;
    // When the lookup started.
    LeaseTick tick;
  };
  using SubdirectoryMap = absl::flat_hash_map<std::string, Subdirectory>;

  [[nodiscard]] const Subdirectory* find_subdirectory(const EntryName& name) const;
  static size_t estimate_entry_size(const EntryName& name);

  absl::flat_hash_map<InodeId, SubdirectoryMap> directories_;
  size_t byte_count_ = 0;
  MemoryBudget::Reservation reservation_;
  LeaseSet leases_;
};

}  // namespace reelfs::client
