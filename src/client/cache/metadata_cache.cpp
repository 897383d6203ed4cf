#include "client/cache/metadata_cache.h"

#include <algorithm>

#include "base/hash.h"
#include "runtime/test_hooks.h"

namespace reelfs::client {
namespace {

constexpr size_t kMaximumTrackedReadCount = 8192;
constexpr Duration kFirstRefusalDuration = 200ms;
constexpr Duration kMaximumRefusalDuration = 1600ms;

LeaseScope get_directory_scope(LookupDetail detail) {
  return detail == LookupDetail::kCurrentAttributes ? LeaseScope::kContent : LeaseScope::kPath;
}

Status check_inode_access(const Credentials& credentials, const Attributes& attributes,
                          uint8_t access_mask) {
  return check_access(credentials, get_permissions(attributes), attributes.type, access_mask);
}

template <typename Response>
Result<Response> take_read_response(LeasedResponse<Response>& response) {
  if (!response.read_response) return make_error(ErrorCode::kNotFound);
  return std::move(*response.read_response);
}

}  // namespace

MetadataCache::MetadataCache(Client& client, Route& route)
    : client_(client),
      route_(route),
      reservation_(client.get_metadata_budget()),
      lease_(
          client, route, values_, [this](auto keys) { path_refresher_.start_refreshes(keys); },
          std::bind_front(&MetadataCache::handle_recalls, this)) {}

template <typename Request>
Task<Result<typename Request::Response>> MetadataCache::call_cluster(Request request) {
  const TimePoint start_time = get_loop().get_time();
  Result<typename Request::Response> response = co_await client_.call(route_, std::move(request));
  prefetch_throttle_.record_wait(start_time, get_loop().get_time());
  co_return response;
}

template <typename Request>
Task<Result<LeasedResponse<typename Request::Response>>> MetadataCache::call_with_lease(
    Request request, LeaseOptions options, RefusalSubject subject) {
  reservation_.set_size(values_.get_byte_count());
  if (client_.get_metadata_budget().is_exhausted()) lease_.erase_all_values();
  const LeaseHolder holder = lease_.get_holder();
  CO_ASSIGN_OR_RETURN(auto response, co_await call_cluster(LeasedRequest<Request>{
                                         holder, std::move(request), options}));
  if (response.grant && !lease_.is_grant_current(holder, *response.grant)) response.grant.reset();
  if (response.is_refused) {
    record_refusal(subject);
  }
  co_return response;
}

Task<Result<Attributes>> MetadataCache::lookup_entry(LookupRequest request, LookupDetail detail) {
  if (!co_await lease_.acquire_lease()) co_return co_await call_cluster(std::move(request));
  const EntryName& name = request.entry;
  const LeaseScope scope = get_directory_scope(detail);
  std::optional<CachedLookup> cached = values_.find_lookup(name, scope);
  if (!cached) {
    // The fetch of a subdirectory leases its name.
    bool has_waited = co_await directory_prefetcher_.wait_for_fetch(name.directory);
    has_waited |= co_await directory_prefetcher_.wait_for_fetch(values_.find_listed_inode(name));
    if (has_waited && lease_.use_lease()) cached = values_.find_lookup(name, scope);
  }
  const RefusalSubject subject{name.directory, ReadKind::kEntries};
  if (!cached && is_refused(subject) && client_.get_router().is_busy()) {
    Result<Attributes> reply = co_await call_cluster(request);
    // A subdirectory's name has a key of its own.
    if (reply && reply->type == FileType::kDirectory) refusals_.erase(subject);
    co_return reply;
  }
  if (!cached && client_.get_router().try_claim_output_lookup(name.directory)) {
    Result<Attributes> reply = co_await call_cluster(request);
    // A subdirectory is part of later path walks, so its name is leased below.
    if (!reply || reply->type != FileType::kDirectory || !lease_.use_lease()) co_return reply;
  }
  // After a refusal, a single lookup shows whether a page would be granted.
  const bool has_content_key = values_.contains_key({name.directory, LeaseScope::kContent});
  if (!cached && !is_refused(subject) && (has_content_key || !refusals_.contains(subject))) {
    auto page = prefetches_.record_miss(request, has_content_key);
    if (page && prefetches_.begin_prefetch(*page)) {
      record_coverage("lease.listing_prefetched");
      // After a failure, the lookups go to the cluster.
      static_cast<void>(co_await read_and_store_page(std::move(*page)));
      if (lease_.use_lease()) cached = values_.find_lookup(name, scope);
    }
  }
  if (cached) {
    record_coverage("lease.lookup_from_cache");
    directory_prefetcher_.record_hit(name.directory);
    co_return cached->make_reply(request.credentials);
  }
  const uint64_t name_hash = compute_crc32c(name.name);
  const LeaseOptions options{scope, recent_reads_.contains({name.directory, name_hash}),
                             should_force_path("lease.request_absence_key")};
  const LeaseEpoch epoch = lease_.get_holder().epoch;
  CO_ASSIGN_OR_RETURN(auto response, co_await call_with_lease(request, options, subject));
  const std::optional<Attributes>& found = response.read_response;
  store_lookup(name, scope, response);
  if (!response.grant && !found && !response.is_refused) record_read(name.directory, name_hash);
  if (!response.is_refused) {
    directory_prefetcher_.record_lookup_miss(request,
                                             found ? found->type : std::optional<FileType>());
  }
  // The gateway may combine an entry that it has just read with cached permissions. Those were
  // current at that time only if the lease has lasted until then.
  if (found && found->type == FileType::kDirectory && scope == LeaseScope::kPath &&
      (!co_await lease_.acquire_lease() || lease_.get_holder().epoch != epoch)) {
    record_coverage("lease.ended_during_lookup");
    co_return co_await call_cluster(std::move(request));
  }
  co_return take_read_response(response);
}

Task<> MetadataCache::lease_entry(LookupRequest request, LeaseOptions options) {
  if (!co_await lease_.acquire_lease()) co_return;
  const auto response =
      co_await call_with_lease(request, options, {request.entry.directory, ReadKind::kEntries});
  if (response) store_lookup(request.entry, options.directory_scope, *response);
}

bool MetadataCache::may_prefetch_entries(InodeId directory) {
  return !is_snapshot_inode(directory) && !is_refused({directory, ReadKind::kEntries}) &&
         !path_refresher_.is_output_directory(directory) &&
         !client_.get_metadata_budget().is_exhausted() && lease_.use_lease();
}

void MetadataCache::store_lookup(const EntryName& name, LeaseScope directory_scope,
                                 const LeasedResponse<Attributes>& response) {
  if (!response.grant) return;
  const std::optional<Attributes>& found = response.read_response;
  const CachedLookup lookup{response.grant->directory_permissions, found,
                            response.grant->has_absence_key};
  values_.store_entry(lookup.make_key(name), lookup.directory_permissions, name.name,
                      found ? found->inode : InodeId());
  if (found) values_.store_inode(*found, directory_scope);
  for (const auto& [child_name, attributes] : response.descendants) {
    const CachedInode* parent = values_.find_inode(attributes.parent, LeaseScope::kPath);
    if (parent == nullptr) continue;
    record_coverage("lease.descendant_prefetched");
    values_.store_entry({attributes.parent, LeaseScope::kPath, child_name},
                        get_permissions(parent->attributes), child_name, attributes.inode);
    values_.store_inode(attributes, LeaseScope::kPath);
  }
}

std::optional<Result<Attributes>> MetadataCache::find_entry_without_groups(
    const LookupRequest& request, LookupDetail detail, SearchVerifier is_search_verified) {
  if (!lease_.use_lease()) return std::nullopt;
  const auto cached = values_.find_lookup(request.entry, get_directory_scope(detail));
  if (!cached) return std::nullopt;
  const bool needs_groups =
      depends_on_groups(request.credentials, cached->directory_permissions, kAccessExecute);
  if (needs_groups && !is_search_verified(cached->directory_permissions)) return std::nullopt;
  directory_prefetcher_.record_hit(request.entry.directory);
  return cached->make_reply(needs_groups ? Credentials{kRootUser} : request.credentials);
}

Task<Result<Attributes>> MetadataCache::read_attributes(InodeId inode, LeaseScope directory_scope) {
  const bool has_lease = co_await lease_.acquire_lease();
  if (const CachedInode* cached = has_lease ? values_.find_inode(inode, directory_scope) : nullptr)
    co_return cached->attributes;
  // A directory's permissions are granted while its content is refused.
  if (!has_lease ||
      (directory_scope == LeaseScope::kContent && is_refused({inode, ReadKind::kAttributes})))
    co_return co_await call_cluster(GetAttributesRequest{inode});
  CO_ASSIGN_OR_RETURN(auto response,
                      co_await call_with_lease(GetAttributesRequest{inode}, {directory_scope},
                                               {inode, ReadKind::kAttributes}));
  if (response.grant && response.read_response)
    values_.store_inode(*response.read_response, directory_scope);
  co_return take_read_response(response);
}

bool MetadataCache::has_attributes(InodeId inode) {
  return values_.find_inode(inode, LeaseScope::kContent) != nullptr && lease_.use_lease();
}

bool MetadataCache::has_parent(InodeId directory, const EntryName& entry) {
  if (!lease_.use_lease()) return false;
  if (const CachedInode* cached = values_.find_inode(directory, LeaseScope::kContent))
    return cached->attributes.parent == entry.directory;
  const std::optional<CachedLookup> cached = values_.find_lookup(entry, LeaseScope::kPath);
  return cached && cached->attributes && cached->attributes->inode == directory;
}

Task<Result<Permissions>> MetadataCache::get_directory_permissions(InodeId directory) {
  CO_ASSIGN_OR_RETURN(const Attributes attributes,
                      co_await read_attributes(directory, LeaseScope::kPath));
  if (attributes.link_count == 0) co_return make_error(ErrorCode::kStaleInode);
  co_return get_permissions(attributes);
}

Task<Result<rpc::Empty>> MetadataCache::check_access(CheckAccessRequest request) {
  const CachedInode* cached = nullptr;
  // Only the cluster knows whether the export is read-only.
  if ((request.access_mask & kAccessWrite) == 0)
    cached = co_await revalidate_inode(request.inode, LeaseScope::kPath);
  if (cached == nullptr) co_return co_await call_cluster(std::move(request));
  CO_RETURN_IF_ERROR(
      check_inode_access(request.credentials, cached->attributes, request.access_mask));
  co_return rpc::Empty();
}

Task<Result<std::string>> MetadataCache::read_symlink(InodeId inode) {
  const CachedInode* cached = co_await revalidate_inode(inode, LeaseScope::kContent);
  if (cached != nullptr && cached->attributes.type == FileType::kSymlink && cached->content) {
    co_return std::string(cached->content->get_view());
  }
  Result<std::string> target = co_await call_cluster(ReadSymlinkRequest{inode});
  // A target never changes, so it is right whenever it was read.
  if (target) values_.store_content(inode, Bytes::copy_from(*target), std::nullopt);
  co_return target;
}

Task<Result<OpenResponse>> MetadataCache::open_file(OpenRequest request, bool may_use_token) {
  if ((request.access_mask & kAccessWrite) != 0)
    co_return co_await call_cluster(std::move(request));
  const InodeId inode = request.inode;
  co_await file_prefetcher_.wait_for_fetch(inode);
  const CachedInode* cached = co_await revalidate_inode(inode, LeaseScope::kContent);
  if (may_use_token && cached != nullptr && cached->token &&
      cached->token->access_mask == request.access_mask) {
    record_coverage("lease.open_from_cache");
    CO_RETURN_IF_ERROR(
        check_inode_access(request.credentials, cached->attributes, request.access_mask));
    OpenResponse reply{cached->attributes, *cached->token, cached->content};
    if (auto content = file_prefetcher_.record_open_hit(request, reply.attributes))
      reply.content = std::move(content);
    co_return reply;
  }
  // A lookup has leased the attributes, unless the caller opens by inode number.
  if (cached == nullptr && !is_refused({inode, ReadKind::kAttributes}) && record_read(inode, 0) &&
      lease_.use_lease())
    static_cast<void>(co_await get_attributes(inode));
  CO_ASSIGN_OR_RETURN(OpenResponse reply, co_await open_and_store_file(request));
  file_prefetcher_.record_open_miss(request, reply.attributes);
  co_return reply;
}

Task<Result<OpenResponse>> MetadataCache::open_and_store_file(OpenRequest request) {
  const InodeId inode = request.inode;
  CO_ASSIGN_OR_RETURN(OpenResponse reply, co_await call_cluster(std::move(request)));
  const CachedInode* cached = values_.find_inode(inode, LeaseScope::kContent);
  reservation_.set_size(values_.get_byte_count());
  if (cached != nullptr && reply.attributes.type == FileType::kRegular &&
      cached->attributes.change_counter == reply.attributes.change_counter &&
      !client_.get_metadata_budget().is_exhausted()) {
    values_.store_content(inode, reply.content, reply.token);
  }
  co_return reply;
}

Task<Result<OpenDirectoryResponse>> MetadataCache::open_directory(OpenDirectoryRequest request) {
  return call_cluster(std::move(request));
}

Task<Result<ReadDirectoryResponse>> MetadataCache::read_directory(ReadDirectoryRequest request) {
  if (request.listing_capability != Capability() || request.returns_replaced_targets)
    co_return co_await call_cluster(std::move(request));
  if (!request.with_attributes) {
    auto& [user, group, groups] = request.credentials;
    co_return co_await page_reads_.read_value(
        {request.directory, request.cookie, request.entry_limit, user, group, std::move(groups)});
  }
  const bool was_refused = is_refused({request.directory, ReadKind::kEntries});
  if (!co_await lease_.acquire_lease() || was_refused)
    co_return co_await call_cluster(std::move(request));
  co_return co_await read_and_store_page(std::move(request));
}

Task<Result<ReadDirectoryResponse>> MetadataCache::read_names(PageKey key) {
  record_coverage("client.page_read");
  auto& [directory, cookie, entry_limit, user, group, groups] = key;
  ReadDirectoryRequest request{{user, group, std::move(groups)}, directory, cookie, entry_limit};
  const bool was_refused = is_refused({directory, ReadKind::kEntries});
  if (!co_await lease_.acquire_lease()) co_return co_await call_cluster(std::move(request));
  if (request.cookie == DirectoryCookie() && values_.find_page(request) == nullptr) {
    directory_prefetcher_.record_listing_miss(request);
    co_await directory_prefetcher_.wait_for_fetch(request.directory);
  }
  Result<ReadDirectoryResponse> page;
  if (const CachedPage* cached = values_.find_page(request)) {
    record_coverage("lease.listing_from_cache");
    directory_prefetcher_.record_hit(request.directory);
    CO_RETURN_IF_ERROR(reelfs::check_access(request.credentials, cached->directory_permissions,
                                            FileType::kDirectory, kAccessRead));
    page = cached->response;
  } else if (!was_refused && (values_.contains_key({request.directory, LeaseScope::kContent}) ||
                              record_read(request.directory, request.cookie.value))) {
    page = co_await read_and_store_page(request);
  } else {
    page = co_await call_cluster(request);
  }
  if (page) prefetches_.record_listed_page(std::move(request), page->entries.size());
  co_return page;
}

Task<Result<ReadDirectoryResponse>> MetadataCache::read_and_store_page(
    ReadDirectoryRequest request) {
  auto response = co_await call_with_lease(request, {}, {request.directory, ReadKind::kEntries});
  if (!response || !response->grant) prefetches_.forget_lease(request.directory);
  CO_RETURN_IF_ERROR(response);
  CO_ASSIGN_OR_RETURN(ReadDirectoryResponse page, take_read_response(*response));
  if (const std::optional<LeaseGrant>& grant = response->grant; grant && request.with_attributes) {
    store_listed_entries(request, page, *grant);
  } else if (grant) {
    values_.store_page(request, {grant->directory_permissions, page});
  }
  co_return page;
}

void MetadataCache::store_listed_entries(const ReadDirectoryRequest& request,
                                         const ReadDirectoryResponse& page,
                                         const LeaseGrant& grant) {
  const LeaseKey key{request.directory, LeaseScope::kContent};
  for (const DirectoryEntry& entry : page.entries) {
    values_.store_entry(key, grant.directory_permissions, entry.name, entry.inode);
    if (entry.attributes && std::ranges::count(grant.shards, get_home_shard(entry.inode)) > 0 &&
        make_inode_lease_key(*entry.attributes, LeaseScope::kContent) == key) {
      values_.store_inode(*entry.attributes, LeaseScope::kContent);
    }
  }
  if (request.cookie != DirectoryCookie() || !page.is_last_page) return;
  values_.mark_complete(request.directory, grant.directory_permissions);
  // A listing with the largest entry_limit has the same entries.
  const ReadDirectoryRequest whole_listing{.directory = request.directory};
  CachedPage names{grant.directory_permissions, page};
  for (DirectoryEntry& entry : names.response.entries) entry.attributes.reset();
  values_.store_page(whole_listing, names);
  prefetches_.begin_prefetch(whole_listing);
  file_prefetcher_.record_listing(request.directory);
}

Task<const CachedInode*> MetadataCache::revalidate_inode(InodeId inode,
                                                         LeaseScope directory_scope) {
  if (values_.find_inode(inode, directory_scope) == nullptr) co_return nullptr;
  if (!co_await lease_.acquire_lease()) co_return nullptr;
  co_return values_.find_inode(inode, directory_scope);
}

bool MetadataCache::is_refused(RefusalSubject subject) const {
  const auto refusal = refusals_.find(subject);
  return refusal != refusals_.end() && get_loop().get_time() < refusal->second.end_time;
}

void MetadataCache::record_refusal(RefusalSubject subject) {
  if (refusals_.size() >= kMaximumTrackedReadCount) refusals_.clear();
  const TimePoint now = get_loop().get_time();
  auto& [duration, end_time] = refusals_[subject];
  // Concurrent requests count as one refusal.
  if (now < end_time) return;
  if (now > end_time + kMaximumRefusalDuration) duration = {};
  duration = std::clamp(2 * duration, kFirstRefusalDuration, kMaximumRefusalDuration);
  end_time = now + duration;
}

bool MetadataCache::record_read(InodeId subject, uint64_t read_hash) {
  if (recent_reads_.size() >= kMaximumTrackedReadCount) recent_reads_.clear();
  return !recent_reads_.emplace(subject, read_hash).second;
}

void MetadataCache::handle_recalls(std::span<const LeaseKey> keys) {
  reservation_.set_size(values_.get_byte_count());
  for (const LeaseKey& key : keys) {
    if (key.scope != LeaseScope::kContent) continue;
    prefetches_.forget_lease(key.directory);
    directory_prefetcher_.forget_directory(key.directory);
  }
  for (const RecallHandler& handler : recall_handlers_) handler(keys);
}

}  // namespace reelfs::client
