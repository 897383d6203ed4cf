#include "metadata/directory/entry_reads.h"

#include "metadata/directory/directory_reader.h"
#include "metadata/shard_leader.h"

namespace reelfs::metadata {
namespace {

// Returns nothing unless the attributes are on this shard and current.
std::optional<Attributes> load_local_attributes(ShardLeader& leader, storage::View& view,
                                                InodeId inode) {
  if (get_home_shard(inode) != leader.get_shard_id() ||
      leader.get_locks().has_intent(make_inode_claim(inode))) {
    return std::nullopt;
  }
  return load_attributes(leader, view, inode);
}

Result<PartitionPage> load_page_entries(ShardLeader& leader, storage::View& view,
                                        const ReadDirectoryRequest& listing) {
  const NameHash start = get_hash_after(listing.cookie);
  ASSIGN_OR_RETURN(const PartitionRow partition,
                   load_partition(view, leader.get_shard_id(), listing.directory, start));
  const auto check_directory_access = [&](uint8_t access_mask) {
    return check_access(listing.credentials, partition.permissions, FileType::kDirectory,
                        access_mask);
  };
  RETURN_IF_ERROR(check_directory_access(kAccessRead));
  PartitionPage page{.next_cookie = make_cookie_before(partition.end),
                     .may_read_attributes = listing.with_attributes &&
                                            !listing.returns_replaced_targets &&
                                            check_directory_access(kAccessExecute)};
  // The first bucket may have no entry after the cookie, and one more row shows that a page is
  // full.
  const size_t row_limit = listing.entry_limit + 2;
  const auto rows = scan_buckets(view, listing.directory, start, partition.end, row_limit);
  // The buckets of a snapshot can be empty.
  if (rows.size() == row_limit)
    page.next_cookie = make_cookie_before(parse_bucket_hash(rows.back().key).get_next());
  for (const storage::Row& row : rows) {
    for (BucketEntry& entry : storage::decode_row<BucketRow>(row.value)) {
      const DirectoryCookie cookie = make_cookie(parse_bucket_hash(row.key), entry.collision_index);
      if (cookie <= listing.cookie) continue;
      if (page.entries.size() == listing.entry_limit) {
        page.next_cookie = page.entries.back().cookie;
        return page;
      }
      const auto& [inode, type, link] = listing.returns_replaced_targets
                                            ? entry.replaced_target.value_or(entry.target)
                                            : entry.target;
      page.entries.push_back({std::move(entry.name), inode, type, link, cookie});
    }
  }
  return page;
}

Result<PartitionPage> load_page(ShardLeader& leader, storage::View& view,
                                const ReadDirectoryRequest& listing) {
  ASSIGN_OR_RETURN(PartitionPage page, load_page_entries(leader, view, listing));
  if (!page.may_read_attributes) return page;
  view.read_with_prefetch(
      [&] {
        for (DirectoryEntry& entry : page.entries)
          entry.attributes = load_local_attributes(leader, view, entry.inode);
      },
      [&] {
        std::vector<std::string> keys;
        for (const DirectoryEntry& entry : page.entries) {
          if (get_home_shard(entry.inode) == leader.get_shard_id())
            append_attribute_keys(entry.inode, entry.type == FileType::kDirectory, keys);
        }
        return keys;
      });
  return page;
}

void grant_entry(LeaseTable& leases, storage::View& view, const HashedName& name,
                 const KeyRequest& request, EntryDetails& details) {
  if (!details.target) {
    details.entry_grant = leases.grant_miss(view, {name.directory, name.name}, request);
    return;
  }
  const LeaseKey key = make_entry_lease_key({name.directory, name.name}, details.target->type);
  details.entry_grant = leases.grant_key(view, key, request.broker);
  if (details.attributes && details.entry_grant == GrantOutcome::kGranted)
    details.attributes_grant = leases.grant_inode(view, *details.attributes, request);
}

}  // namespace

LockClaims make_entry_read_claims(const HashedName& entry) {
  return {{{LockScope::kEntry, entry.directory, entry.hash.value}, LockMode::kShared},
          {{LockScope::kPartition, entry.directory}, LockMode::kShared}};
}

Task<Result<EntryDetails>> read_entry(ShardLeader& leader, ReadEntryRequest request) {
  CO_RETURN_IF_ERROR(
      co_await leader.get_locks().wait_for_intents(make_entry_read_claims(request.entry)));
  co_return co_await leader.get_leadership().execute_step(
      [&](storage::View& view) -> Result<EntryDetails> {
        ASSIGN_OR_RETURN(const EntryState state,
                         load_entry_state(view, leader.get_shard_id(), request.entry));
        EntryDetails details{state.directory_permissions, state.target};
        if (state.target)
          details.attributes = load_local_attributes(leader, view, state.target->inode);
        if (request.key_request)
          grant_entry(leader.get_leases(), view, request.entry, *request.key_request, details);
        return details;
      });
}

Task<Result<PartitionPage>> list_partition(ShardLeader& leader, ListPartitionRequest request) {
  CO_RETURN_IF_ERROR(co_await leader.get_locks().wait_for_intents(
      {{{LockScope::kPartition, request.listing.directory}, LockMode::kExclusive}}));
  co_return co_await leader.get_leadership().execute_step(
      [&](storage::View& view) -> Result<PartitionPage> {
        ASSIGN_OR_RETURN(PartitionPage page, load_page(leader, view, request.listing));
        const LeaseKey key{request.listing.directory, LeaseScope::kContent};
        if (request.broker &&
            leader.get_leases().grant_key(view, key, *request.broker) == GrantOutcome::kGranted) {
          page.granted_permissions =
              view.get_row<PartitionRow>(make_partition_key(key.directory)).value().permissions;
        }
        return page;
      });
}

Task<Result<LeasedAttributes>> lease_inode(ShardLeader& leader, LeaseInodeRequest request) {
  return leader.read_inode(
      request.inode, [&leader, request](storage::View& view) -> Result<LeasedAttributes> {
        const std::optional<Attributes> attributes = load_attributes(leader, view, request.inode);
        if (!attributes) return make_error(ErrorCode::kStaleInode);
        return LeasedAttributes{
            *attributes, leader.get_leases().grant_inode(view, *attributes, request.key_request)};
      });
}

Task<Result<GrantOutcome>> lease_subtree(ShardLeader& leader, LeaseSubtreeRequest request) {
  return leader.get_leadership().execute_step(
      [&leader, request](storage::View& view) -> Result<GrantOutcome> {
        return leader.get_leases().grant_key(view, {request.directory, LeaseScope::kSubtree},
                                             request.broker);
      });
}

}  // namespace reelfs::metadata
