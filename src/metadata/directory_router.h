#pragma once

#include <absl/container/flat_hash_map.h>

#include <vector>

#include "metadata/messages.h"
#include "runtime/read_coalescer.h"
#include "topology/shard_router.h"

namespace reelfs::metadata {

// Returns the error for a `shard` that a layout of `directory` has listed, and that then had no
// partition. It is kConflict if the directory has been removed, so that the caller reads it again.
Task<Error> explain_missing_partition(ShardRouter& router, InodeId directory, ShardId shard);

// Sends requests to the shard that owns a name, from one lane. Cached layouts are only hints: a
// shard that no longer owns the name answers kWrongShard. That does not hold for the partitions of
// a split that a forced recovery has discarded, so no hint from before a recovery is used.
class DirectoryRouter {
 public:
  explicit DirectoryRouter(ShardRouter& router);

  [[nodiscard]] HashedName hash_entry(const EntryName& entry) const;
  // Returns the owner according to the cached layout.
  [[nodiscard]] ShardId find_owner(InodeId directory, NameHash hash) const;
  // Concurrent calls share one request to the home shard.
  Task<Result<DirectoryLayout>> read_layout(InodeId directory) {
    return layout_fetches_.read_value(directory);
  }

  // Stores the shard that answered in `owner`.
  template <typename Request>
  Task<Result<typename Request::Response>> call_partition(InodeId directory, NameHash hash,
                                                          Request request,
                                                          ShardId* owner = nullptr) {
    const TimePoint deadline = get_loop().get_time() + kDefaultShardTimeout;
    ShardId shard = find_owner(directory, hash);
    if constexpr (requires { request.id; }) {
      // After a split the client knows the layout first, and the home shard has a backlog.
      const std::optional<ShardId>& hint = request.id.prior_owner;
      if (hint && can_use_hint(directory, *hint)) shard = *hint;
    }
    for (Duration timeout = kDefaultShardTimeout;; timeout = deadline - get_loop().get_time()) {
      if (owner != nullptr) *owner = shard;
      auto response = co_await router_.call_leader(shard, request, timeout);
      if (!has_error(response, ErrorCode::kWrongShard)) co_return response;
      CO_RETURN_IF_ERROR(co_await correct_layout(directory, hash, shard, deadline));
      shard = find_owner(directory, hash);
    }
  }

 private:
  // Returns nullptr unless the layout was fetched after the last forced recovery began.
  [[nodiscard]] const DirectoryLayout* find_layout(InodeId directory) const;
  [[nodiscard]] bool can_use_hint(InodeId directory, ShardId shard) const;
  // Returns when the cached owner of `hash` is worth a new attempt.
  Task<Status> correct_layout(InodeId directory, NameHash hash, ShardId wrong_shard,
                              TimePoint deadline);
  // Fails if `owner`, to which the layout has just assigned `hash`, will never accept it.
  Task<Status> verify_owner(InodeId directory, NameHash hash, ShardId owner);
  Task<Result<DirectoryLayout>> fetch_layout(InodeId directory);

  ShardRouter& router_;
  // Only split directories.
  absl::flat_hash_map<InodeId, DirectoryLayout> layouts_;
  // The ClusterMap::recovery_nonce to which layouts_ belongs.
  uint64_t recovery_nonce_ = 0;
  ReadCoalescer<InodeId, Result<DirectoryLayout>> layout_fetches_;
};

}  // namespace reelfs::metadata
