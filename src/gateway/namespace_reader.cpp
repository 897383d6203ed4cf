#include "gateway/namespace_reader.h"

#include <algorithm>
#include <map>

#include "metadata/damage.h"
#include "protocol/inode_operations.h"
#include "runtime/test_hooks.h"
#include "runtime/wait_for_all.h"

namespace reelfs::gateway {
namespace {

constexpr int kLookupAttemptCount = 8;
// A listing does not wait long for the attributes of an unavailable shard; they are optional.
constexpr Duration kListingAttributesTimeout = 1s;

}  // namespace

NamespaceReader::NamespaceReader(ShardRouter& router, metadata::DirectoryRouter& directory_router)
    : router_(router),
      directory_router_(directory_router),
      attributes_([this](InodeId inode) {
        return router_.call_leader(get_home_shard(inode), GetAttributesRequest{inode});
      }),
      partial_attributes_([this](InodeId inode) { return fetch_partial_attributes(inode); }),
      entries_([this](NameKey key) { return fetch_entry(std::move(key)); }) {}

Task<Result<Attributes>> NamespaceReader::look_up_entry(LookupRequest request) {
  CO_ASSIGN_OR_RETURN(
      const metadata::EntryDetails details,
      co_await entries_.read_value({request.entry.directory, std::move(request.entry.name)}));
  CO_RETURN_IF_ERROR(check_access(request.credentials, details.directory_permissions,
                                  FileType::kDirectory, kAccessExecute));
  if (!details.attributes) co_return make_error(ErrorCode::kNotFound);
  co_return *details.attributes;
}

Task<Result<metadata::EntryDetails>> NamespaceReader::fetch_entry(NameKey key) {
  const metadata::HashedName name =
      directory_router_.hash_entry({key.first, std::move(key.second)});
  InodeId unlinked_inode;
  for (int attempt = 0; attempt < kLookupAttemptCount; ++attempt) {
    CO_ASSIGN_OR_RETURN(metadata::EntryDetails details,
                        co_await directory_router_.call_partition(
                            name.directory, name.hash, metadata::ReadEntryRequest{name}));
    if (!details.target || details.attributes) co_return details;
    const Result<Attributes> attributes = co_await read_partial_attributes(details.target->inode);
    if (metadata::has_transient_error(attributes)) co_return make_error(attributes.error());
    if (attributes.has_value() && attributes->link_count > 0) {
      details.attributes = *attributes;
      co_return details;
    }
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
  CO_ASSIGN_OR_RETURN(
      const auto attributes,
      co_await router_.call_leader(get_home_shard(inode), metadata::ReadInodesRequest{{inode}}));
  if (attributes.size() != 1 || !attributes.front()) co_return make_error(ErrorCode::kStaleInode);
  co_return *attributes.front();
}

Task<Result<ReadDirectoryResponse>> NamespaceReader::read_directory(ReadDirectoryRequest request) {
  request.entry_limit =
      std::clamp(request.entry_limit, 1U, ReadDirectoryRequest::kMaximumEntryCount);
  ReadDirectoryResponse response;
  bool may_read_attributes = false;
  while (true) {
    const NameHash start = get_hash_after(request.cookie);
    response.is_last_page = start == kNameHashEnd;
    if (response.is_last_page || !response.entries.empty()) break;
    CO_ASSIGN_OR_RETURN(metadata::PartitionPage page,
                        co_await directory_router_.call_partition(
                            request.directory, start, metadata::ListPartitionRequest{request}));
    response.entries = std::move(page.entries);
    request.cookie = page.next_cookie;
    may_read_attributes = page.may_read_attributes;
  }
  if (may_read_attributes) co_await add_remote_attributes(response.entries);
  co_return response;
}

Task<> NamespaceReader::add_remote_attributes(std::vector<DirectoryEntry>& entries) {
  std::map<ShardId, std::vector<DirectoryEntry*>> entries_by_shard;
  for (DirectoryEntry& entry : entries) {
    if (!entry.attributes) entries_by_shard[get_home_shard(entry.inode)].push_back(&entry);
  }
  std::vector<Task<>> calls;
  calls.reserve(entries_by_shard.size());
  for (auto& [shard, shard_entries] : entries_by_shard) {
    calls.push_back(add_attributes_from_shard(shard, std::move(shard_entries)));
  }
  return wait_for_all(std::move(calls));
}

Task<> NamespaceReader::add_attributes_from_shard(ShardId shard,
                                                  std::vector<DirectoryEntry*> entries) {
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
