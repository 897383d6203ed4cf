#include "gateway/namespace_reader.h"

#include <algorithm>
#include <map>

#include "metadata/damage.h"
#include "runtime/test_hooks.h"
#include "runtime/wait_for_all.h"

namespace reelfs::gateway {
namespace {

constexpr size_t kMaximumDescendantCount = 128;
// A wider directory is a collection, such as a sequence of shots. A client uses few of its members,
// and the move of each prefetched one would have to wait for that client.
constexpr uint32_t kMaximumPrefetchedWidth = 4;
constexpr int kLookupAttemptCount = 8;
// A listing does not wait long for the attributes of an unavailable shard; they are optional.
constexpr Duration kListingAttributesTimeout = 1s;

auto get_version(const CachedLookup& lookup) {
  const Attributes attributes = lookup.attributes.value_or(Attributes());
  return std::tuple(lookup.directory_permissions, attributes.inode, attributes.change_counter);
}

// The link count may be out of date, because a path key does not cover it.
bool may_prefetch_subdirectories(const Attributes& directory) {
  constexpr uint32_t kLeafLinkCount = 2;
  return directory.type == FileType::kDirectory &&
         directory.link_count <= kLeafLinkCount + kMaximumPrefetchedWidth &&
         is_granted_to_everyone(get_permissions(directory), kAccessRead | kAccessExecute);
}

}  // namespace

NamespaceReader::NamespaceReader(ShardRouter& router, metadata::DirectoryRouter& directory_router,
                                 LeaseBroker& broker, MapLease& map_lease)
    : router_(router),
      directory_router_(directory_router),
      broker_(broker),
      map_lease_(map_lease),
      attributes_([this](InodeId inode) {
        if (is_snapshot_directory(inode)) return describe_snapshot_directory(inode);
        return router_.call_leader(get_home_shard(inode), GetAttributesRequest{inode});
      }),
      partial_attributes_([this](InodeId inode) { return fetch_partial_attributes(inode); }),
      leased_attributes_([this](InodeKey key) { return fetch_leased_attributes(key); }),
      entries_([this](NameKey key) { return fetch_entry(std::move(key)); }) {}

Task<Result<Attributes>> NamespaceReader::look_up_entry(LookupRequest request,
                                                        std::optional<LeaseOptions> options) {
  CO_ASSIGN_OR_RETURN(
      const metadata::EntryDetails details,
      co_await entries_.read_value({request.entry.directory, std::move(request.entry.name),
                                    options.has_value(), options.value_or(LeaseOptions())}));
  co_return CachedLookup{details.directory_permissions, details.attributes}.make_reply(
      request.credentials);
}

Task<Result<LeasedResponse<Attributes>>> NamespaceReader::read_with_lease(
    LeasedRequest<LookupRequest> request) {
  const EntryName& name = request.read_request.entry;
  const LeaseScope scope = request.options.directory_scope;
  const auto find_lookup = [&] {
    return broker_.has_holder(request.holder) ? broker_.get_values().find_lookup(name, scope)
                                              : std::nullopt;
  };
  std::optional<CachedLookup> lookup = find_lookup();
  bool is_held = true;
  LeasedResponse<Attributes> response;
  if (lookup) {
    record_coverage("lease.lookup_from_broker");
  } else {
    const NameKey key{name.directory, name.name, broker_.has_holder(request.holder),
                      request.options};
    CO_ASSIGN_OR_RETURN(const metadata::EntryDetails details, co_await entries_.read_value(key));
    response.is_refused = details.entry_grant == metadata::GrantOutcome::kRefused;
    lookup = {details.directory_permissions, details.attributes};
    const std::optional<CachedLookup> held = find_lookup();
    is_held = held && get_version(*held) == get_version(*lookup);
    lookup->has_absence_key = held && held->has_absence_key;
  }
  CO_RETURN_IF_ERROR(check_access(request.read_request.credentials, lookup->directory_permissions,
                                  FileType::kDirectory, kAccessExecute));
  const std::optional<Attributes>& found = response.read_response = lookup->attributes;
  if (!is_held) co_return response;
  std::vector keys{lookup->make_key(name)};
  if (found) keys.push_back(make_inode_lease_key(*found, scope));
  if (found && scope == LeaseScope::kPath) add_descendants(request.holder.id, response, keys);
  response.grant = broker_.grant_keys(request.holder, keys,
                                      {.directory_permissions = lookup->directory_permissions,
                                       .has_absence_key = lookup->has_absence_key});
  co_return response;
}

Task<Result<LeasedResponse<Attributes>>> NamespaceReader::read_with_lease(
    LeasedRequest<GetAttributesRequest> request) {
  const InodeId inode = request.read_request.inode;
  const LeaseScope scope = request.options.directory_scope;
  LeasedResponse<Attributes> response;
  if (broker_.has_holder(request.holder) &&
      broker_.get_values().find_inode(inode, scope) == nullptr) {
    CO_ASSIGN_OR_RETURN(response.read_response,
                        co_await leased_attributes_.read_value({inode, scope}));
  }
  if (broker_.has_holder(request.holder)) {
    if (const CachedInode* cached = broker_.get_values().find_inode(inode, scope)) {
      response.read_response = cached->attributes;
      response.grant = broker_.grant_keys(
          request.holder, std::array{make_inode_lease_key(cached->attributes, scope)});
      co_return response;
    }
    response.is_refused = true;
  }
  if (!response.read_response ||
      (response.read_response->has_partial_times && scope == LeaseScope::kContent)) {
    CO_ASSIGN_OR_RETURN(response.read_response, co_await read_attributes(inode));
  }
  co_return response;
}

// The kernel asks for one component at a time, so the rest of its path is unknown. This searches
// the broker's values breadth first.
void NamespaceReader::add_descendants(LeaseHolderId holder, LeasedResponse<Attributes>& response,
                                      std::vector<LeaseKey>& keys) {
  auto& descendants = response.descendants;
  for (size_t index = 0; index <= descendants.size(); ++index) {
    const Attributes& parent = index == 0 ? *response.read_response : descendants[index - 1].second;
    if (!may_prefetch_subdirectories(parent)) continue;
    for (EntryName& name :
         broker_.list_ungranted_subdirectories(parent.inode, holder, kMaximumPrefetchedWidth)) {
      const auto lookup = broker_.get_values().find_lookup(name, LeaseScope::kPath);
      if (!lookup || !lookup->attributes) continue;
      keys.push_back(make_entry_lease_key(name, FileType::kDirectory));
      keys.push_back(make_inode_lease_key(*lookup->attributes, LeaseScope::kPath));
      descendants.emplace_back(std::move(name.name), *lookup->attributes);
      if (descendants.size() == kMaximumDescendantCount) return;
    }
  }
}

Task<Result<metadata::EntryDetails>> NamespaceReader::read_partition_entry(
    const metadata::HashedName& name, std::optional<LeaseOptions> options) {
  const LeaseBroker::ReadStart start = broker_.begin_read();
  const TimePoint start_time = get_loop().get_time();
  metadata::ReadEntryRequest request{name};
  if (options) request.key_request = {start.broker, *options};
  ShardId shard;
  CO_ASSIGN_OR_RETURN(metadata::EntryDetails details,
                      co_await directory_router_.call_partition(name.directory, name.hash,
                                                                std::move(request), &shard));
  if (details.attributes) parent_pointers_.record_read(*details.attributes, start_time);
  if (!options || details.entry_grant != metadata::GrantOutcome::kGranted) co_return details;
  const metadata::EntryTarget target = details.target.value_or(metadata::EntryTarget());
  const LeaseKey key = make_entry_lease_key(
      {name.directory, name.name}, details.target ? target.type : std::optional<FileType>(),
      options->leases_absence);
  if (broker_.accept_grant(start, key, {&shard, 1}))
    broker_.get_values().store_entry(key, details.directory_permissions, name.name, target.inode);
  if (details.attributes && details.attributes_grant == metadata::GrantOutcome::kGranted)
    store_attributes(start, *details.attributes, options->directory_scope);
  co_return details;
}

Task<Result<Attributes>> NamespaceReader::fetch_leased_attributes(InodeKey key) {
  const auto [inode, scope] = key;
  if (is_snapshot_directory(inode)) co_return co_await describe_snapshot_directory(inode);
  const LeaseBroker::ReadStart start = broker_.begin_read();
  const TimePoint start_time = get_loop().get_time();
  CO_ASSIGN_OR_RETURN(
      const metadata::LeasedAttributes leased,
      co_await router_.call_leader(get_home_shard(inode),
                                   metadata::LeaseInodeRequest{inode, {start.broker, {scope}}}));
  parent_pointers_.record_read(leased.attributes, start_time);
  if (leased.grant == metadata::GrantOutcome::kGranted)
    store_attributes(start, leased.attributes, scope);
  co_return leased.attributes;
}

void NamespaceReader::store_attributes(const LeaseBroker::ReadStart& start,
                                       const Attributes& attributes, LeaseScope directory_scope) {
  if (broker_.accept_grant(start, make_inode_lease_key(attributes, directory_scope),
                           std::array{get_home_shard(attributes.inode)})) {
    broker_.get_values().store_inode(attributes, directory_scope);
  }
}

Task<Result<metadata::EntryDetails>> NamespaceReader::fetch_entry(NameKey key) {
  auto& [directory, entry_name, requests_keys, lease_options] = key;
  if (is_snapshot_directory(directory))
    co_return co_await look_up_snapshot({directory, entry_name});
  const auto options = requests_keys ? std::optional(lease_options) : std::nullopt;
  const metadata::HashedName name =
      directory_router_.hash_entry({directory, std::move(entry_name)});
  InodeId unlinked_inode;
  for (int attempt = 0; attempt < kLookupAttemptCount; ++attempt) {
    CO_ASSIGN_OR_RETURN(metadata::EntryDetails details,
                        co_await read_partition_entry(name, options));
    if (!details.target && name.name == kSnapshotDirectoryName && !is_snapshot_inode(directory)) {
      CO_ASSIGN_OR_RETURN(details.attributes, co_await find_snapshot_directory(directory));
    }
    if (!details.target || details.attributes) co_return details;
    // The key of a directory's permissions outlasts its move.
    if (options && options->directory_scope == LeaseScope::kPath &&
        details.target->type == FileType::kDirectory) {
      if (const CachedInode* cached =
              broker_.get_values().find_inode(details.target->inode, LeaseScope::kPath)) {
        record_coverage("lease.permissions_from_broker");
        details.attributes.emplace(cached->attributes).parent = name.directory;
        co_return details;
      }
    }
    Task<Result<Attributes>> read =
        options && details.entry_grant == metadata::GrantOutcome::kGranted
            ? leased_attributes_.read_value({details.target->inode, options->directory_scope})
            : read_partial_attributes(details.target->inode);
    const Result<Attributes> attributes = co_await read;
    if (metadata::has_transient_error(attributes)) co_return make_error(attributes.error());
    if (attributes.has_value() && attributes->link_count > 0) {
      details.attributes = *attributes;
      co_return details;
    }
    // The shards remove a deleted snapshot at different times.
    if (is_snapshot_inode(directory)) co_return make_error(ErrorCode::kStaleInode);
    // The entry was read after its inode had lost its last link, so no resend would succeed.
    if (std::exchange(unlinked_inode, details.target->inode) == details.target->inode) {
      co_return metadata::report_damage(
          fmt::format("an entry of directory {} names inode {}, which has no links", name.directory,
                      unlinked_inode));
    }
    record_coverage("gateway.entry_removed_during_lookup");
  }
  co_return make_error(ErrorCode::kConflict);
}

Task<Result<Attributes>> NamespaceReader::fetch_partial_attributes(InodeId inode) {
  if (is_snapshot_directory(inode)) co_return co_await describe_snapshot_directory(inode);
  const TimePoint start_time = get_loop().get_time();
  CO_ASSIGN_OR_RETURN(
      const auto attributes,
      co_await router_.call_leader(get_home_shard(inode), metadata::ReadInodesRequest{{inode}}));
  if (attributes.size() != 1 || !attributes.front()) co_return make_error(ErrorCode::kStaleInode);
  parent_pointers_.record_read(*attributes.front(), start_time);
  co_return *attributes.front();
}

Task<Result<ReadDirectoryResponse>> NamespaceReader::read_directory(ReadDirectoryRequest request) {
  CO_ASSIGN_OR_RETURN(auto response, co_await read_with_lease(LeasedRequest<ReadDirectoryRequest>{
                                         .read_request = std::move(request)}));
  co_return std::move(response.read_response).value();
}

Task<Result<LeasedResponse<ReadDirectoryResponse>>> NamespaceReader::read_with_lease(
    LeasedRequest<ReadDirectoryRequest> request) {
  if (is_snapshot_directory(request.read_request.directory)) {
    ConfinedRequest<ReadDirectoryRequest> listing{std::move(request.read_request), kRootInode};
    CO_ASSIGN_OR_RETURN(auto page, co_await read_snapshot_directory(std::move(listing)));
    co_return LeasedResponse<ReadDirectoryResponse>{.read_response = std::move(page)};
  }
  const LeaseBroker::ReadStart read_start = broker_.begin_read();
  const TimePoint start_time = get_loop().get_time();
  metadata::ListPartitionRequest partition_request{std::move(request.read_request)};
  if (broker_.has_holder(request.holder)) partition_request.broker = read_start.broker;
  ReadDirectoryRequest& listing = partition_request.listing;
  listing.entry_limit =
      std::clamp(listing.entry_limit, 1U, ReadDirectoryRequest::kMaximumEntryCount);
  LeasedResponse<ReadDirectoryResponse> response;
  ReadDirectoryResponse& result = response.read_response.emplace();
  bool may_read_attributes = false;
  LeaseGrant grant;
  ListingLease lease{{listing.directory, LeaseScope::kContent}, read_start.broker};
  while (true) {
    const NameHash start = get_hash_after(listing.cookie);
    result.is_last_page = start == kNameHashEnd;
    if (result.is_last_page || !result.entries.empty()) break;
    ShardId shard;
    CO_ASSIGN_OR_RETURN(metadata::PartitionPage page,
                        co_await directory_router_.call_partition(listing.directory, start,
                                                                  partition_request, &shard));
    result.entries = std::move(page.entries);
    listing.cookie = page.next_cookie;
    may_read_attributes = page.may_read_attributes;
    response.is_refused |= partition_request.broker && !page.granted_permissions;
    if (!page.granted_permissions) continue;
    grant.directory_permissions = *page.granted_permissions;
    lease.shards.push_back(shard);
  }
  const bool is_granted = !lease.shards.empty() && !response.is_refused;
  if (may_read_attributes)
    co_await add_remote_attributes(result.entries, is_granted ? &lease : nullptr);
  for (const DirectoryEntry& entry : result.entries) {
    if (entry.attributes) parent_pointers_.record_read(*entry.attributes, start_time);
  }
  if (is_granted && broker_.accept_grant(read_start, lease.key, lease.shards)) {
    grant.shards = std::move(lease.shards);
    response.grant = broker_.grant_keys(request.holder, {&lease.key, 1}, std::move(grant));
  }
  co_return response;
}

Task<> NamespaceReader::add_remote_attributes(std::vector<DirectoryEntry>& entries,
                                              ListingLease* lease) {
  std::map<ShardId, std::vector<DirectoryEntry*>> entries_by_shard;
  for (DirectoryEntry& entry : entries) {
    if (!entry.attributes) entries_by_shard[get_home_shard(entry.inode)].push_back(&entry);
  }
  std::vector<Task<>> calls;
  calls.reserve(entries_by_shard.size());
  for (auto& [shard, shard_entries] : entries_by_shard) {
    calls.push_back(add_attributes_from_shard(shard, std::move(shard_entries), lease));
  }
  return wait_for_all(std::move(calls));
}

Task<> NamespaceReader::add_attributes_from_shard(ShardId shard,
                                                  std::vector<DirectoryEntry*> entries,
                                                  ListingLease* lease) {
  // A split moves names but no inodes. The key of one file covers its siblings on this shard, if
  // it is granted before they are read.
  const auto file = std::ranges::find(entries, FileType::kRegular, &DirectoryEntry::type);
  if (lease != nullptr && file != entries.end() && std::ranges::count(lease->shards, shard) == 0) {
    const Result<metadata::LeasedAttributes> leased = co_await router_.call_leader(
        shard, metadata::LeaseInodeRequest{(*file)->inode, {lease->broker}},
        kListingAttributesTimeout);
    if (metadata::has_transient_error(leased)) co_return;
    if (leased && leased->grant == metadata::GrantOutcome::kGranted &&
        make_inode_lease_key(leased->attributes, LeaseScope::kContent) == lease->key) {
      record_coverage("lease.listing_covers_inode_shard");
      lease->shards.push_back(shard);
    }
  }
  metadata::ReadInodesRequest request;
  for (const DirectoryEntry* entry : entries) request.inodes.push_back(entry->inode);
  const auto attributes =
      co_await router_.call_leader(shard, std::move(request), kListingAttributesTimeout);
  if (!attributes.has_value() || attributes->size() != entries.size()) co_return;
  for (size_t index = 0; index < entries.size(); ++index) {
    const std::optional<Attributes>& value = (*attributes)[index];
    if (value && value->link_count > 0) entries[index]->attributes = value;
  }
}

}  // namespace reelfs::gateway
