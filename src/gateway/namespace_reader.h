#pragma once

#include <string>
#include <tuple>
#include <utility>
#include <vector>

#include "gateway/access/confined_request.h"
#include "gateway/access/parent_pointers.h"
#include "gateway/lease/lease_broker.h"
#include "metadata/directory_router.h"
#include "protocol/inode_operations.h"
#include "runtime/read_coalescer.h"
#include "topology/map_lease.h"

namespace reelfs::gateway {

// Lookups, attribute reads and listings. Concurrent reads of one name or inode share a shard
// request, so the load of a hot directory's shard depends on the number of lanes, not of clients.
class NamespaceReader {
 public:
  NamespaceReader(ShardRouter& router, metadata::DirectoryRouter& directory_router,
                  LeaseBroker& broker, MapLease& map_lease);

  // With `options`, the broker requests the keys of the result. It must then be registered.
  Task<Result<Attributes>> look_up_entry(LookupRequest request,
                                         std::optional<LeaseOptions> options = std::nullopt);
  Task<Result<ReadDirectoryResponse>> read_directory(ReadDirectoryRequest request);
  Task<Result<Attributes>> read_attributes(InodeId inode) { return attributes_.read_value(inode); }
  // Asks only the inode's own shard, so has_partial_times may be set.
  Task<Result<Attributes>> read_partial_attributes(InodeId inode) {
    return partial_attributes_.read_value(inode);
  }
  // The same, and the broker requests the content key. It must be registered.
  Task<Result<Attributes>> lease_attributes(InodeId inode) {
    return leased_attributes_.read_value({inode, LeaseScope::kContent});
  }

  // Fails with kNotFound if `directory` was not below `export_root` in its snapshot, or that has
  // been deleted, and with kAccessDenied if `credentials` could not search an ancestor up to
  // `export_root`.
  Task<Status> check_snapshot_path(const Credentials& credentials, InodeId directory,
                                   InodeId export_root);
  Task<Result<Attributes>> read_snapshot_directory(ConfinedRequest<LookupRequest> request);
  Task<Result<ReadDirectoryResponse>> read_snapshot_directory(
      ConfinedRequest<ReadDirectoryRequest> request);

  // For an unknown holder, these are plain reads. Listings are not cached here.
  Task<Result<LeasedResponse<Attributes>>> read_with_lease(LeasedRequest<LookupRequest> request);
  Task<Result<LeasedResponse<Attributes>>> read_with_lease(
      LeasedRequest<GetAttributesRequest> request);
  Task<Result<LeasedResponse<ReadDirectoryResponse>>> read_with_lease(
      LeasedRequest<ReadDirectoryRequest> request);

  [[nodiscard]] const ParentPointers& get_parent_pointers() const { return parent_pointers_; }

 private:
  // A directory's content key, and the shards that have granted it during one listing.
  struct ListingLease {
    LeaseKey key;
    metadata::BrokerId broker;
    std::vector<ShardId> shards;
  };

  // If the flag is set, the read requests keys, and stores the values that they cover in the
  // broker.
  using NameKey = std::tuple<InodeId, std::string, bool, LeaseOptions>;
  using InodeKey = std::pair<InodeId, LeaseScope>;

  // `directory` is a `.snapshot` or its parent. Confirms the map, and so the list of snapshots.
  Task<Result<Attributes>> describe_snapshot_directory(InodeId directory);
  // Returns nothing if the cluster has no snapshot.
  Task<Result<std::optional<Attributes>>> find_snapshot_directory(InodeId parent);
  Task<Result<metadata::EntryDetails>> look_up_snapshot(EntryName entry);

  // Returns the entry, with attributes if it exists.
  Task<Result<metadata::EntryDetails>> fetch_entry(NameKey key);
  Task<Result<metadata::EntryDetails>> read_partition_entry(const metadata::HashedName& name,
                                                            std::optional<LeaseOptions> options);
  Task<Result<Attributes>> fetch_partial_attributes(InodeId inode);
  Task<Result<Attributes>> fetch_leased_attributes(InodeKey key);
  void store_attributes(const LeaseBroker::ReadStart& start, const Attributes& attributes,
                        LeaseScope directory_scope);
  void add_descendants(LeaseHolderId holder, LeasedResponse<Attributes>& response,
                       std::vector<LeaseKey>& keys);
  // Extends `lease` to the shards of the attributes, unless it is null.
  Task<> add_remote_attributes(std::vector<DirectoryEntry>& entries, ListingLease* lease);
  Task<> add_attributes_from_shard(ShardId shard, std::vector<DirectoryEntry*> entries,
                                   ListingLease* lease);

  ShardRouter& router_;
  metadata::DirectoryRouter& directory_router_;
  LeaseBroker& broker_;
  MapLease& map_lease_;
  ParentPointers parent_pointers_;
  ReadCoalescer<InodeId, Result<Attributes>> attributes_;
  ReadCoalescer<InodeId, Result<Attributes>> partial_attributes_;
  ReadCoalescer<InodeKey, Result<Attributes>> leased_attributes_;
  ReadCoalescer<NameKey, Result<metadata::EntryDetails>> entries_;
};

}  // namespace reelfs::gateway
