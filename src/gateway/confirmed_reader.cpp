#include "gateway/confirmed_reader.h"

#include "runtime/test_hooks.h"

namespace reelfs::gateway {
namespace {

// A read does not wait for the election of the broker's registry shard; it asks its own shard.
constexpr Duration kReadConfirmationTimeout = 200ms;
constexpr Duration kSplitDirectoryRetention = 5s;

}  // namespace

ConfirmedReader::ConfirmedReader(ShardRouter& router, LeaseBroker& broker, NamespaceReader& reader)
    : router_(router), broker_(broker), reader_(reader) {
  router_.get_endpoint().register_handler<ReadSharedAttributesRequest>(
      PeerRole::kNode, [this](ReadSharedAttributesRequest request, rpc::CallContext) {
        return reader_.read_attributes(request.directory);
      });
}

bool ConfirmedReader::prepare_broker() {
  if (broker_.is_registered()) return true;
  if (router_.get_map().feature_version >= kFeatureVersion2) broker_.request_confirmation();
  return false;
}

Task<Result<Attributes>> ConfirmedReader::read_value(LookupRequest request) {
  if (!prepare_broker()) co_return co_await reader_.look_up_entry(std::move(request));
  const LeasedValues& values = broker_.get_values();
  std::optional<CachedLookup> lookup = values.find_lookup(request.entry, LeaseScope::kPath);
  if (!lookup) {
    co_return co_await reader_.look_up_entry(
        std::move(request),
        LeaseOptions{.directory_scope = LeaseScope::kPath, .leases_absence = true});
  }
  if (lookup->attributes && lookup->attributes->has_partial_times) {
    if (const auto* cached = values.find_inode(lookup->attributes->inode, LeaseScope::kContent))
      lookup->attributes = cached->attributes;
  }
  if (!co_await broker_.confirm_values(kReadConfirmationTimeout))
    co_return co_await reader_.look_up_entry(std::move(request));
  record_coverage("lease.confirmed_lookup");
  co_return lookup->make_reply(request.credentials);
}

Task<Result<Attributes>> ConfirmedReader::read_value(GetAttributesRequest request) {
  const InodeId inode = request.inode;
  if (!prepare_broker()) co_return co_await reader_.read_attributes(inode);
  if (const CachedInode* cached = broker_.get_values().find_inode(inode, LeaseScope::kContent)) {
    const Attributes attributes = cached->attributes;
    if (!co_await broker_.confirm_values(kReadConfirmationTimeout))
      co_return co_await reader_.read_attributes(inode);
    record_coverage("lease.confirmed_attributes");
    co_return attributes;
  }
  if (get_loop().get_time() >= split_directories_expiry_) {
    split_directories_.clear();
    split_directories_expiry_ = get_loop().get_time() + kSplitDirectoryRetention;
  }
  if (!split_directories_.contains(inode)) {
    CO_ASSIGN_OR_RETURN(const Attributes attributes, co_await reader_.lease_attributes(inode));
    if (!attributes.has_partial_times) co_return attributes;
    split_directories_.insert(inode);
  }
  co_return co_await read_split_directory(inode);
}

// Linux reads the attributes of a shared directory after each of its creates in it. The lanes of a
// node share these reads, which all go to one shard.
Task<Result<Attributes>> ConfirmedReader::read_split_directory(InodeId directory) {
  record_coverage("gateway.attributes_shared_by_lanes");
  return router_.call_node(router_.get_own_node(), LaneIndex(),
                           ReadSharedAttributesRequest{directory}, kDefaultShardTimeout);
}

}  // namespace reelfs::gateway
