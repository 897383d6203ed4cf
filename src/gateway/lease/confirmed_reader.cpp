#include "gateway/lease/confirmed_reader.h"

#include "runtime/test_hooks.h"

namespace reelfs::gateway {
namespace {

// A read does not wait for the election of the broker's registry shard; it asks its own shard.
constexpr Duration kReadConfirmationTimeout = 200ms;
constexpr Duration kSplitDirectoryRetention = 5s;

}  // namespace

ConfirmedReader::ConfirmedReader(ShardRouter& router, LeaseBroker& broker, NamespaceReader& reader)
    : router_(router), broker_(broker), reader_(reader) {
  router_.get_endpoint().register_handler<ConfirmedReadRequest>(
      PeerRole::kNode, [this](ConfirmedReadRequest request, rpc::CallContext) {
        return read_value(std::move(request));
      });
}

Task<Result<Attributes>> ConfirmedReader::read_value(ConfirmedReadRequest request) {
  if (router_.get_endpoint().get_lane() != LaneIndex()) {
    return router_.call_node(router_.get_own_node(), LaneIndex(), std::move(request),
                             kReadConfirmationTimeout + kDefaultShardTimeout);
  }
  return std::visit([this](auto& read) { return read_on_own_lane(std::move(read)); },
                    request.read_request);
}

bool ConfirmedReader::prepare_broker() {
  if (broker_.is_registered()) return true;
  broker_.request_confirmation();
  return false;
}

Task<Result<Attributes>> ConfirmedReader::read_on_own_lane(LookupRequest request) {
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

Task<Result<Attributes>> ConfirmedReader::read_on_own_lane(GetAttributesRequest request) {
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
  co_return co_await reader_.read_attributes(inode);
}

}  // namespace reelfs::gateway
