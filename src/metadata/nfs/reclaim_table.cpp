#include "metadata/nfs/reclaim_table.h"

#include "base/hash.h"
#include "metadata/leader_context.h"

namespace reelfs::metadata::nfs {
namespace {

constexpr size_t kReclaimRowsPerErasureStep = 512;

// The end time, and whether the inode was open for reading. A row has only the time otherwise.
using RowValue = std::pair<WallTime, bool>;

RowValue decode_row_value(const Bytes& value) {
  const Result<RowValue> decoded = decode_value<RowValue>(value);
  return decoded ? *decoded : RowValue(storage::decode_row<WallTime>(value), false);
}

}  // namespace

ReclaimTable::RowId ReclaimTable::make_state_row_id(BootId boot, const NfsStateId& state) {
  return {~boot.value,
          compute_keyed_hash({}, fmt::format("{} {}", state.inode.value, state.number))};
}

Task<Status> ReclaimTable::load_index() {
  return leader_.visit_table(Table::kNfsReclaimableOpen, [this](const storage::Row& row) {
    index_row({Key::parse_integer(row.key, 0), Key::parse_integer(row.key, 1)},
              decode_row_value(row.value).first);
  });
}

void ReclaimTable::index_row(RowId id, WallTime end_time) {
  WallTime& indexed_time = end_times_by_group_[id.group][id.member];
  rows_by_end_time_.erase({std::exchange(indexed_time, end_time), id});
  rows_by_end_time_.emplace(end_time, id);
  holds_.emplace(id.member, id.group);
}

void ReclaimTable::add_row(storage::View& view, RowId id, bool is_readable) {
  const session::Options& options = leader_.get_options().sessions;
  const auto group = end_times_by_group_.find(id.group);
  const bool has_group = group != end_times_by_group_.end();
  if (!has_group || !group->second.contains(id.member)) {
    if (has_group && group->second.size() >= options.nfs_reclaim_limit_per_client) return;
    // The oldest row is the least likely to be needed, because rows outlast their reclaims.
    if (rows_by_end_time_.size() >= options.nfs_reclaim_limit_per_shard)
      erase_row(view, rows_by_end_time_.begin()->second);
  }
  const WallTime end_time = leader_.get_time();
  index_row(id, end_time);
  if (is_readable) {
    view.put_row(make_row_key(id), RowValue(end_time, true));
  } else {
    view.put_row(make_row_key(id), end_time);
  }
}

void ReclaimTable::erase_row(storage::View& view, RowId id) {
  const auto group = end_times_by_group_.find(id.group);
  if (group == end_times_by_group_.end()) return;
  const auto member = group->second.find(id.member);
  if (member == group->second.end()) return;
  rows_by_end_time_.erase({member->second, id});
  holds_.erase({id.member, id.group});
  group->second.erase(member);
  if (group->second.empty()) end_times_by_group_.erase(group);
  view.erase_row(make_row_key(id));
}

void ReclaimTable::add_inode(storage::View& view, BootId boot, InodeId inode, bool is_readable) {
  add_row(view, {boot.value, inode.value}, is_readable);
}

void ReclaimTable::erase_inode(storage::View& view, BootId boot, InodeId inode) {
  erase_row(view, {boot.value, inode.value});
}

void ReclaimTable::fence_state(storage::View& view, BootId boot, const NfsStateId& state) {
  add_row(view, make_state_row_id(boot, state));
}

bool ReclaimTable::contains_inode(storage::View& view, BootId boot, InodeId inode) {
  return view.get_value(make_row_key({boot.value, inode.value})).has_value();
}

bool ReclaimTable::is_inode_readable(storage::View& view, BootId boot, InodeId inode) {
  const auto value = view.get_value(make_row_key({boot.value, inode.value}));
  return value && decode_row_value(*value).second;
}

bool ReclaimTable::is_state_fenced(storage::View& view, BootId boot, const NfsStateId& state) {
  return view.get_value(make_row_key(make_state_row_id(boot, state))).has_value();
}

bool ReclaimTable::has_lost_lock(storage::View& view, BootId boot, InodeId inode) {
  return !contains_inode(view, boot, inode) && is_state_fenced(view, boot, {.inode = inode});
}

bool ReclaimTable::is_inode_held(InodeId inode) const {
  const auto hold = holds_.lower_bound({inode.value, 0});
  return hold != holds_.end() && hold->first == inode.value;
}

Task<Status> ReclaimTable::erase_expired_rows() {
  if (rows_by_end_time_.empty()) co_return Status();
  const WallTime earliest_end_time =
      leader_.get_time() - leader_.get_options().sessions.nfs_reclaim_timeout;
  const auto has_expired_row = [&] {
    return !rows_by_end_time_.empty() && rows_by_end_time_.begin()->first < earliest_end_time;
  };
  const auto erase_page = [&](storage::View& view) -> Status {
    for (size_t count = 0; count < kReclaimRowsPerErasureStep && has_expired_row(); ++count)
      erase_row(view, rows_by_end_time_.begin()->second);
    return {};
  };
  while (has_expired_row()) {
    CO_RETURN_IF_ERROR(co_await leader_.get_leadership().execute_step(erase_page));
  }
  co_return Status();
}

}  // namespace reelfs::metadata::nfs
