#include "metadata/inode_allocator.h"

#include "metadata/leader_context.h"
#include "metadata/messages.h"

namespace reelfs::metadata {
namespace {

// Counter 1 of the root's shard is the root.
constexpr uint64_t kFirstInodeCounter = 2;

uint64_t load_inode_counter(storage::View& view) {
  return view.get_row<uint64_t>(Key(Table::kInodeCounter)).value_or(kFirstInodeCounter);
}

}  // namespace

Task<Result<InodeId>> InodeAllocator::allocate_inode(ShardId shard) {
  const bool is_local = shard == leader_.get_shard_id();
  const auto get_range = [&]() -> InodeRange& {
    return is_local ? local_range_ : remote_ranges_[shard];
  };
  if (get_range().next == get_range().end) {
    Task<Result<InodeId>> reservation =
        is_local ? leader_.get_leadership().evaluate_step(
                       [this](storage::View& view) { return advance_counter(view); })
                 : leader_.get_router().call_leader(shard, ReserveInodesRequest(), kPrepareTimeout);
    const Result<InodeId> first = co_await reservation;
    if (!first) co_return is_local ? first : make_error(ErrorCode::kConflict);
    get_range() = {*first, InodeId(first->value + ReserveInodesRequest::kCount)};
  }
  InodeRange& range = get_range();
  co_return std::exchange(range.next, range.next.get_next());
}

Task<Result<InodeId>> InodeAllocator::reserve_range() {
  return leader_.get_leadership().execute_step(
      [this](storage::View& view) { return advance_counter(view); });
}

InodeId InodeAllocator::skip_reserved_numbers(storage::View& view) {
  local_range_ = {};
  return make_shard_scoped_id<InodeId>(leader_.get_shard_id(), load_inode_counter(view));
}

Result<InodeId> InodeAllocator::advance_counter(storage::View& view) const {
  const uint64_t first = load_inode_counter(view);
  const uint64_t end = first + ReserveInodesRequest::kCount;
  if (end >> kInodeCounterBits != 0 || leader_.get_shard_id().value >> kInodeShardBits != 0) {
    return make_error(ErrorCode::kNoSpace, "shard {} has no inode numbers left",
                      leader_.get_shard_id());
  }
  view.put_row(Key(Table::kInodeCounter), end);
  return make_shard_scoped_id<InodeId>(leader_.get_shard_id(), first);
}

}  // namespace reelfs::metadata
