#include "client/metadata_cache.h"

#include <algorithm>

#include "base/hash.h"
#include "runtime/test_hooks.h"

namespace reelfs::client {
namespace {

constexpr size_t kMaximumTrackedDirectoryCount = 65536;
constexpr uint64_t kListingKeyHash = 0;

InodeId get_covering_directory(const Attributes& attributes) {
  return get_lease_directory(attributes.inode, attributes.type, attributes.parent);
}

// `grant` is that of the covering directory. An inode without links is reclaimed without a recall.
bool covers_inode(const LeaseGrant& grant, const Attributes& attributes) {
  return attributes.link_count > 0 &&
         std::ranges::count(grant.epochs, get_home_shard(attributes.inode), &LeaseEpoch::shard) > 0;
}

Result<Attributes> answer_lookup(const Credentials& credentials, const CachedLookup& cached) {
  RETURN_IF_ERROR(
      check_access(credentials, cached.permissions, FileType::kDirectory, kAccessExecute));
  if (cached.attributes == nullptr) return make_error(ErrorCode::kNotFound);
  return *cached.attributes;
}

bool is_directory(const Result<Attributes>& attributes) {
  return attributes && attributes->type == FileType::kDirectory;
}

Status check_inode_access(const Credentials& credentials, const Attributes& attributes,
                          uint8_t access_mask) {
  return check_access(credentials, get_permissions(attributes), attributes.type, access_mask);
}

}  // namespace

MetadataCache::MetadataCache(Client& client, Route& route)
    : client_(client),
      route_(route),
      is_enabled_(client.get_options().metadata_cache_bytes > 0),
      reservation_(client.get_metadata_budget()),
      leases_(client, route, LeaseScope::kContent,
              [this](InodeId directory) { erase_directory(directory); }),
      paths_(client, route) {}

Task<Result<Attributes>> MetadataCache::lookup_entry(LookupRequest request, LookupDetail detail) {
  if (!is_enabled_) co_return co_await client_.call(route_, std::move(request));
  const InodeId directory = request.entry.directory;
  std::optional<CachedLookup> cached = find_entry(request.entry, detail);
  if (!cached) {
    co_await prepare_lookup(request, detail);
    cached = find_entry(request.entry, detail);
  }
  if (cached) {
    Result<Attributes> answer = answer_lookup(request.credentials, *cached);
    if (detail != LookupDetail::kDirectoryPermissions || !is_directory(answer)) co_return answer;
    if (const auto permissions = co_await get_directory_permissions(answer->inode)) {
      set_permissions(*answer, *permissions);
      co_return answer;
    }
  }
  const LeaseTick tick = begin_read();
  const LeaseTick path_tick = paths_.get_leases().get_tick();
  Result<Attributes> reply = co_await client_.call(route_, request);
  if (detail != LookupDetail::kCurrentAttributes)
    paths_.store_entry(request.entry, reply, path_tick);
  if (reply.has_value() || has_error(reply, ErrorCode::kNotFound)) {
    store_entry(request.entry, reply.has_value() ? &*reply : nullptr, tick);
  }
  if (reply.has_value() && get_covering_directory(*reply) != directory &&
      (reply->type != FileType::kDirectory || detail == LookupDetail::kCurrentAttributes)) {
    leases_.record_miss(get_covering_directory(*reply), reply->inode.value);
  }
  co_return reply;
}

Task<> MetadataCache::prepare_lookup(const LookupRequest& request, LookupDetail detail) {
  const EntryName& name = request.entry;
  if (const CachedEntry* entry = find_cached_entry(name)) {
    const InodeId inode = needs_inode(*entry, detail) ? entry->inode : InodeId();
    co_await leases_.acquire_lease(name.directory);
    co_await revalidate_inode(inode);
  } else if (detail != LookupDetail::kCurrentAttributes && paths_.contains_entry(name)) {
    co_await paths_.get_leases().acquire_lease(name.directory);
  } else if (auto page =
                 prefetches_.record_miss(request, leases_.find_lease(name.directory) != nullptr)) {
    co_await prefetch_page(std::move(*page));
  } else if (leases_.record_miss(name.directory, compute_crc32c(name.name))) {
    co_await leases_.acquire_lease(name.directory);
  }
}

std::optional<Result<Attributes>> MetadataCache::find_entry_without_groups(
    const LookupRequest& request, LookupDetail detail) {
  const auto cached = find_entry(request.entry, detail);
  if (!cached || depends_on_groups(request.credentials, cached->permissions, kAccessExecute))
    return std::nullopt;
  Result<Attributes> answer = answer_lookup(request.credentials, *cached);
  if (detail != LookupDetail::kDirectoryPermissions || !is_directory(answer)) return answer;
  const std::optional<Permissions> permissions = find_directory_permissions(answer->inode);
  if (!permissions) return std::nullopt;
  set_permissions(*answer, *permissions);
  return answer;
}

Task<Result<Attributes>> MetadataCache::get_attributes(InodeId inode) {
  if (!is_enabled_) co_return co_await client_.call(route_, GetAttributesRequest{inode});
  const CachedInode* cached = co_await revalidate_inode(inode);
  if (cached != nullptr && !cached->attributes.has_partial_times) co_return cached->attributes;
  const LeaseTick tick = begin_read();
  Result<Attributes> reply = co_await client_.call(route_, GetAttributesRequest{inode});
  if (reply.has_value() && store_inode(*reply, tick) == nullptr) {
    leases_.record_miss(get_covering_directory(*reply), inode.value);
  }
  co_return reply;
}

bool MetadataCache::has_attributes(InodeId inode) {
  const CachedInode* cached = find_inode(inode);
  return cached != nullptr && !cached->attributes.has_partial_times;
}

Task<Result<Permissions>> MetadataCache::get_directory_permissions(InodeId directory) {
  if (is_enabled_) {
    if (!find_directory_permissions(directory) && leases_.find_lease(directory) != nullptr)
      co_await leases_.acquire_lease(directory);
    LeaseSet& path_leases = paths_.get_leases();
    if (!find_directory_permissions(directory) &&
        (path_leases.find_lease(directory) != nullptr ||
         path_leases.record_miss(directory, directory.value))) {
      co_await path_leases.acquire_lease(directory);
    }
    if (const auto permissions = find_directory_permissions(directory)) co_return *permissions;
  }
  CO_ASSIGN_OR_RETURN(const Attributes attributes,
                      co_await client_.call(route_, GetAttributesRequest{directory}));
  if (attributes.link_count == 0) co_return make_error(ErrorCode::kStaleInode);
  co_return get_permissions(attributes);
}

Task<Result<rpc::Empty>> MetadataCache::check_access(CheckAccessRequest request) {
  // Only the cluster knows whether the export is read-only.
  if ((request.access_mask & kAccessWrite) != 0)
    co_return co_await client_.call(route_, std::move(request));
  if (const CachedInode* cached = find_inode(request.inode)) {
    CO_RETURN_IF_ERROR(
        check_inode_access(request.credentials, cached->attributes, request.access_mask));
  } else if (const auto permissions = find_directory_permissions(request.inode)) {
    CO_RETURN_IF_ERROR(reelfs::check_access(request.credentials, *permissions, FileType::kDirectory,
                                            request.access_mask));
  } else {
    co_return co_await client_.call(route_, std::move(request));
  }
  co_return rpc::Empty();
}

Task<Result<std::string>> MetadataCache::read_symlink(InodeId inode) {
  const CachedInode* cached = co_await revalidate_inode(inode);
  if (cached != nullptr && cached->attributes.type == FileType::kSymlink && cached->content) {
    co_return std::string(cached->content->get_view());
  }
  Result<std::string> target = co_await client_.call(route_, ReadSymlinkRequest{inode});
  // A target never changes, so it is right whenever it was read.
  if (const auto iterator = inodes_.find(inode); target.has_value() && iterator != inodes_.end()) {
    store_content(iterator->second, *target);
  }
  co_return target;
}

Task<Result<OpenResponse>> MetadataCache::open_file(OpenRequest request) {
  if (!is_enabled_ || (request.access_mask & kAccessWrite) != 0) {
    co_return co_await client_.call(route_, std::move(request));
  }
  const CachedInode* cached = co_await revalidate_inode(request.inode);
  if (cached != nullptr && cached->token && cached->token->access_mask == request.access_mask &&
      cached->attributes.link_count > 0) {
    record_coverage("lease.open_from_cache");
    CO_RETURN_IF_ERROR(
        check_inode_access(request.credentials, cached->attributes, request.access_mask));
    co_return OpenResponse{cached->attributes, *cached->token, cached->content};
  }
  const LeaseTick tick = begin_read();
  Result<OpenResponse> reply = co_await client_.call(route_, std::move(request));
  if (!reply.has_value() || reply->attributes.type != FileType::kRegular) co_return reply;
  if (CachedInode* stored = store_inode(reply->attributes, tick)) {
    stored->token = reply->token;
    if (reply->content) store_content(*stored, reply->content->get_view());
  } else {
    leases_.record_miss(reply->attributes.parent, reply->attributes.inode.value);
  }
  co_return reply;
}

Task<Result<ReadDirectoryResponse>> MetadataCache::read_directory(ReadDirectoryRequest request) {
  if (!is_enabled_) co_return co_await client_.call(route_, std::move(request));
  if (request.with_attributes) {
    co_await leases_.acquire_lease(request.directory);
    co_return co_await read_and_store_page(std::move(request));
  }
  Result<ReadDirectoryResponse> page = co_await read_names(request);
  if (page.has_value()) prefetches_.record_listed_page(std::move(request), page->entries.size());
  co_return page;
}

Task<> MetadataCache::release_leases() {
  co_await leases_.release_leases();
  co_await paths_.get_leases().release_leases();
}

Task<Result<ReadDirectoryResponse>> MetadataCache::read_names(ReadDirectoryRequest request) {
  const InodeId directory = request.directory;
  const bool is_first_page = request.cookie == DirectoryCookie();
  if (find_cached_page(request) != nullptr ||
      (is_first_page && leases_.record_miss(directory, kListingKeyHash))) {
    co_await leases_.acquire_lease(directory);
  }
  if (const ReadDirectoryResponse* page = find_cached_page(request)) {
    if (const LeaseSet::Lease* lease = leases_.use_lease(directory);
        lease != nullptr && lease->grant.permissions) {
      record_coverage("lease.listing_from_cache");
      CO_RETURN_IF_ERROR(reelfs::check_access(request.credentials, *lease->grant.permissions,
                                              FileType::kDirectory, kAccessRead));
      co_return *page;
    }
  }
  const LeaseTick tick = begin_read();
  Result<ReadDirectoryResponse> page = co_await client_.call(route_, request);
  if (page.has_value()) store_page(request, *page, tick);
  co_return page;
}

const ReadDirectoryResponse* MetadataCache::find_cached_page(
    const ReadDirectoryRequest& request) const {
  const auto directory = directories_.find(request.directory);
  if (directory == directories_.end()) return nullptr;
  const auto page = directory->second.pages.find({request.cookie, request.entry_limit});
  return page == directory->second.pages.end() ? nullptr : &page->second;
}

void MetadataCache::store_page(const ReadDirectoryRequest& request,
                               const ReadDirectoryResponse& page, LeaseTick tick) {
  if (!leases_.covers_read(request.directory, tick)) return;
  CachedDirectory& directory = directories_[request.directory];
  if (!directory.pages.try_emplace({request.cookie, request.entry_limit}, page).second) return;
  size_t byte_count = kTableOverheadFactor * sizeof(page);
  for (const DirectoryEntry& entry : page.entries) byte_count += sizeof(entry) + entry.name.size();
  add_bytes(directory, byte_count);
}

Task<> MetadataCache::prefetch_page(ReadDirectoryRequest request) {
  co_await leases_.acquire_lease(request.directory);
  if (leases_.use_lease(request.directory) == nullptr || !prefetches_.begin_prefetch(request))
    co_return;
  record_coverage("lease.listing_prefetched");
  // After a failure, the lookups go to the cluster.
  static_cast<void>(co_await read_and_store_page(std::move(request)));
}

Task<Result<ReadDirectoryResponse>> MetadataCache::read_and_store_page(
    ReadDirectoryRequest request) {
  const InodeId directory = request.directory;
  bool is_complete = request.cookie == DirectoryCookie();
  const LeaseTick tick = begin_read();
  Result<ReadDirectoryResponse> page = co_await client_.call(route_, std::move(request));
  if (!page.has_value() || !leases_.covers_read(directory, tick)) co_return page;
  for (const DirectoryEntry& entry : page->entries) {
    if (entry.attributes) store_entry({directory, entry.name}, &*entry.attributes, tick);
    is_complete &= entry.attributes.has_value();
  }
  if (is_complete && page->is_last_page) directories_[directory].has_all_entries = true;
  co_return page;
}

bool MetadataCache::is_entry_stable(const EntryName& name, InodeId inode) const {
  constexpr uint16_t kSearchBits = 0111;
  const CachedEntry* entry = find_cached_entry(name);
  const LeaseSet::Lease* lease = entry != nullptr && entry->inode == inode
                                     ? leases_.find_lasting_lease(name.directory)
                                     : paths_.find_lasting_lease(name, inode);
  return lease != nullptr && lease->grant.permissions &&
         (lease->grant.permissions->mode & kSearchBits) == kSearchBits;
}

const Attributes* MetadataCache::find_stable_attributes(InodeId inode) const {
  const auto cached = inodes_.find(inode);
  if (cached == inodes_.end() || cached->second.attributes.has_partial_times) return nullptr;
  const Attributes& attributes = cached->second.attributes;
  return leases_.find_lasting_lease(get_covering_directory(attributes)) != nullptr ? &attributes
                                                                                   : nullptr;
}

bool MetadataCache::needs_inode(const CachedEntry& entry, LookupDetail detail) {
  return !entry.directory_attributes || detail == LookupDetail::kCurrentAttributes;
}

const MetadataCache::CachedEntry* MetadataCache::find_cached_entry(const EntryName& name) const {
  const auto directory = directories_.find(name.directory);
  if (directory == directories_.end()) return nullptr;
  const auto entry = directory->second.entries.find(name.name);
  if (entry != directory->second.entries.end()) return &entry->second;
  static const CachedEntry kAbsentEntry;
  return directory->second.has_all_entries && check_name(name.name) ? &kAbsentEntry : nullptr;
}

std::optional<CachedLookup> MetadataCache::find_entry(const EntryName& name, LookupDetail detail) {
  std::optional<CachedLookup> cached = find_content_entry(name, detail);
  return cached || detail == LookupDetail::kCurrentAttributes ? cached : paths_.find_entry(name);
}

std::optional<CachedLookup> MetadataCache::find_content_entry(const EntryName& name,
                                                              LookupDetail detail) {
  const CachedEntry* entry = find_cached_entry(name);
  if (entry == nullptr) return std::nullopt;
  const LeaseSet::Lease* lease = leases_.use_lease(name.directory);
  if (lease == nullptr || !lease->grant.permissions) return std::nullopt;
  record_coverage("lease.lookup_from_cache");
  const Permissions permissions = *lease->grant.permissions;
  if (entry->inode == InodeId()) return CachedLookup{permissions};
  if (!needs_inode(*entry, detail))
    return CachedLookup{permissions, entry->directory_attributes.get()};
  const CachedInode* cached = find_inode(entry->inode);
  if (cached == nullptr) return std::nullopt;
  return CachedLookup{permissions, &cached->attributes};
}

std::optional<Permissions> MetadataCache::find_directory_permissions(InodeId directory) {
  const LeaseSet::Lease* lease = leases_.use_lease(directory);
  return lease != nullptr ? lease->grant.permissions : paths_.find_permissions(directory);
}

const MetadataCache::CachedInode* MetadataCache::find_inode(InodeId inode) {
  const auto cached = inodes_.find(inode);
  if (cached == inodes_.end() ||
      leases_.use_lease(get_covering_directory(cached->second.attributes)) == nullptr) {
    return nullptr;
  }
  return &cached->second;
}

Task<const MetadataCache::CachedInode*> MetadataCache::revalidate_inode(InodeId inode) {
  if (const CachedInode* cached = find_inode(inode)) co_return cached;
  const auto expired = inodes_.find(inode);
  if (expired == inodes_.end()) co_return nullptr;
  co_await leases_.acquire_lease(get_covering_directory(expired->second.attributes));
  co_return find_inode(inode);
}

void MetadataCache::store_entry(const EntryName& entry, const Attributes* attributes,
                                LeaseTick tick) {
  if (attributes != nullptr) store_inode(*attributes, tick);
  if (!leases_.covers_read(entry.directory, tick)) return;
  CachedDirectory& directory = directories_[entry.directory];
  const auto [iterator, is_new] = directory.entries.try_emplace(entry.name);
  if (!is_new) return;
  add_bytes(directory, kTableOverheadFactor * sizeof(*iterator) + entry.name.size());
  if (attributes == nullptr) return;
  iterator->second.inode = attributes->inode;
  if (attributes->type != FileType::kDirectory) return;
  iterator->second.directory_attributes = std::make_unique<Attributes>(*attributes);
  iterator->second.directory_attributes->has_partial_times = true;
  add_bytes(directory, sizeof(Attributes));
}

MetadataCache::CachedInode* MetadataCache::store_inode(const Attributes& attributes,
                                                       LeaseTick tick) {
  const InodeId directory_inode = get_covering_directory(attributes);
  const LeaseSet::Lease* lease = leases_.find_lease(directory_inode);
  if (lease == nullptr || lease->first_tick > tick || !covers_inode(lease->grant, attributes))
    return nullptr;
  const auto [iterator, is_new] = inodes_.try_emplace(attributes.inode, CachedInode{attributes});
  if (!attributes.has_partial_times) iterator->second.attributes = attributes;
  if (is_new) {
    CachedDirectory& directory = directories_[directory_inode];
    directory.inodes.push_back(attributes.inode);
    add_bytes(directory, kTableOverheadFactor * sizeof(*iterator));
  }
  return &iterator->second;
}

void MetadataCache::store_content(CachedInode& cached, std::string_view content) {
  if (cached.content) return;
  cached.content = Bytes::copy_from(content);
  add_bytes(directories_[get_covering_directory(cached.attributes)], content.size());
}

void MetadataCache::add_bytes(CachedDirectory& directory, size_t byte_count) {
  directory.byte_count += byte_count;
  byte_count_ += byte_count;
  reservation_.set_size(byte_count_);
}

void MetadataCache::erase_directory(InodeId directory) {
  prefetches_.forget_lease(directory);
  const auto node = directories_.extract(directory);
  if (!node) return;
  for (const InodeId inode : node.mapped().inodes) inodes_.erase(inode);
  byte_count_ -= node.mapped().byte_count;
  reservation_.set_size(byte_count_);
}

LeaseTick MetadataCache::begin_read() {
  if (client_.get_metadata_budget().is_exhausted() ||
      leases_.get_directory_count() > kMaximumTrackedDirectoryCount) {
    leases_.clear_leases();
    paths_.clear_entries();
  }
  return leases_.get_tick();
}

}  // namespace reelfs::client
