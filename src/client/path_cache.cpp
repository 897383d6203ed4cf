#include "client/path_cache.h"

#include "runtime/test_hooks.h"

namespace reelfs::client {

// An entry outlives its lease, as the sign that the name is worth a lease. Its tick is then older
// than any later lease.
PathCache::PathCache(Client& client, Route& route)
    : reservation_(client.get_metadata_budget()),
      leases_(client, route, LeaseScope::kPath, [](InodeId /*directory*/) {}) {}

bool PathCache::contains_entry(const EntryName& name) const {
  return find_subdirectory(name) != nullptr;
}

std::optional<CachedLookup> PathCache::find_entry(const EntryName& name) {
  const Subdirectory* entry = find_subdirectory(name);
  if (entry == nullptr) return std::nullopt;
  const LeaseSet::Lease* lease = leases_.use_lease(name.directory);
  if (lease == nullptr || lease->first_tick > entry->tick || !lease->grant.permissions) {
    return std::nullopt;
  }
  record_coverage("lease.path_from_cache");
  return CachedLookup{*lease->grant.permissions, &entry->attributes};
}

std::optional<Permissions> PathCache::find_permissions(InodeId directory) {
  const LeaseSet::Lease* lease = leases_.use_lease(directory);
  return lease != nullptr ? lease->grant.permissions : std::nullopt;
}

const LeaseSet::Lease* PathCache::find_lasting_lease(const EntryName& name, InodeId inode) const {
  const Subdirectory* entry = find_subdirectory(name);
  const LeaseSet::Lease* lease = leases_.find_lasting_lease(name.directory);
  const bool is_covered = entry != nullptr && entry->attributes.inode == inode &&
                          lease != nullptr && lease->first_tick <= entry->tick;
  return is_covered ? lease : nullptr;
}

void PathCache::store_entry(const EntryName& name, const Result<Attributes>& reply,
                            LeaseTick tick) {
  if (reply.has_value() && reply->type == FileType::kDirectory) {
    const auto [entry, is_new] = directories_[name.directory].try_emplace(name.name);
    if (is_new) byte_count_ += estimate_entry_size(name);
    if (is_new || entry->second.tick <= tick) entry->second = {*reply, tick};
    entry->second.attributes.has_partial_times = true;
  } else if (const auto directory = directories_.find(name.directory);
             directory != directories_.end() && directory->second.erase(name.name) > 0) {
    byte_count_ -= estimate_entry_size(name);
    if (directory->second.empty()) directories_.erase(directory);
  }
  reservation_.set_size(byte_count_);
}

void PathCache::clear_entries() {
  leases_.clear_leases();
  directories_.clear();
  byte_count_ = 0;
  reservation_.set_size(0);
}

const PathCache::Subdirectory* PathCache::find_subdirectory(const EntryName& name) const {
  const auto directory = directories_.find(name.directory);
  if (directory == directories_.end()) return nullptr;
  const auto entry = directory->second.find(name.name);
  return entry == directory->second.end() ? nullptr : &entry->second;
}

size_t PathCache::estimate_entry_size(const EntryName& name) {
  return kTableOverheadFactor * sizeof(SubdirectoryMap::value_type) + name.name.size();
}

}  // namespace reelfs::client
