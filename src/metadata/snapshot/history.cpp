#include "metadata/snapshot/history.h"

#include <algorithm>
#include <map>

#include "metadata/directory_rows.h"
#include "runtime/test_hooks.h"

namespace reelfs::metadata::snapshot {
namespace {

constexpr size_t kInodeKeySize = 1 + sizeof(uint64_t);
constexpr size_t kMaximumPageRowCount = 1024;

Table get_table(std::string_view key) { return static_cast<Table>(key.front()); }
InodeId get_key_inode(std::string_view key) { return InodeId(Key::parse_integer(key, 0)); }

// The keys of each of these tables have one length, and begin with an inode.
bool is_versioned_key(std::string_view key) {
  using enum Table;
  constexpr std::array kTables{
      kInode, kBucket,   kPartition,      kPartitionCounters,  kLayout, kInlineData,
      kBlock, kChunkUse, kPendingErasure, kExtendedAttributes, kLink};
  return key.size() >= kInodeKeySize && std::ranges::count(kTables, get_table(key)) > 0;
}

// Such a row can be on another shard than its inode.
bool is_partition_key(std::string_view key) {
  using enum Table;
  return std::ranges::count(std::array{kBucket, kPartition, kPartitionCounters}, get_table(key)) >
         0;
}

std::string assign_key_tag(std::string_view key, SnapshotTag tag) {
  return std::string(Key(get_table(key), assign_snapshot_tag(get_key_inode(key), tag).value))
      .append(key.substr(kInodeKeySize));
}

std::string make_history_prefix(std::string_view key) {
  return std::string(Key(Table::kHistory)).append(key);
}

std::string make_history_key(std::string_view key, SnapshotEpoch epoch) {
  return make_history_prefix(key).append(
      std::string_view(Key(Table::kHistory, epoch.value)).substr(1));
}

std::vector<storage::Row> scan_key_history(storage::View& view, std::string_view key,
                                           SnapshotEpoch first_epoch, size_t limit) {
  return view.scan_rows(make_history_key(key, first_epoch),
                        make_history_key(key, SnapshotEpoch(UINT64_MAX)), limit);
}

std::optional<Bytes> load_value_at(storage::View& view, std::string_view key, SnapshotEpoch epoch) {
  const std::vector<storage::Row> rows = scan_key_history(view, key, epoch, 1);
  return rows.empty() ? view.get_value(key) : HistoryRow::parse_row(rows.front()).value;
}

// Returns the values of the first keys from `begin` on, and advances `begin` past them. A key that
// was erased before `epoch` is included without a value.
std::map<std::string, std::optional<Bytes>> load_page_at(storage::View& view, std::string& begin,
                                                         const std::string& end,
                                                         SnapshotEpoch epoch, size_t limit) {
  const auto current_rows = view.scan_rows(begin, end, limit);
  const auto history_rows =
      view.scan_rows(make_history_prefix(begin), make_history_prefix(end), limit);
  std::map<std::string, std::optional<Bytes>> values;
  std::vector<std::string> earlier_keys;
  for (const storage::Row& row : history_rows) {
    record_coverage("snapshot.history_row_scanned");
    HistoryRow parsed = HistoryRow::parse_row(row);
    if (parsed.epoch >= epoch) {
      values.try_emplace(std::move(parsed.key), std::move(parsed.value));
    } else {
      earlier_keys.push_back(std::move(parsed.key));
    }
  }
  std::string last_key = current_rows.size() == limit ? current_rows.back().key : end;
  if (history_rows.size() == limit) {
    // The page may end before the history row that applies.
    const std::string key = HistoryRow::parse_row(history_rows.back()).key;
    values.try_emplace(key, load_value_at(view, key, epoch));
    last_key = std::min(last_key, key);
  }
  for (const storage::Row& row : current_rows) values.try_emplace(row.key, row.value);
  for (std::string& key : earlier_keys) values.try_emplace(std::move(key));
  values.erase(values.upper_bound(last_key), values.end());
  // No epoch begins with this byte, so the history of last_key is skipped too.
  begin = last_key + '\xff';
  return values;
}

BucketRow decode_earlier_entries(const std::optional<Bytes>& value, const ShardSnapshot& snapshot) {
  BucketRow bucket = value ? storage::decode_row<BucketRow>(*value) : BucketRow();
  std::erase_if(bucket, [&](const BucketEntry& entry) {
    return snapshot.precedes_inode(entry.target.inode);
  });
  return bucket;
}

// No snapshot shows this change of an inode's row, and a full cluster cannot refuse it.
bool is_first_lock(const std::optional<Bytes>& old_value, const std::optional<Bytes>& new_value) {
  if (!old_value || !new_value) return false;
  auto row = storage::decode_row<InodeRow>(*old_value);
  return !std::exchange(row.was_ever_locked, true) && encode_value(row) == new_value->get_view();
}

// Makes the inode numbers in `value` refer to `snapshot`.
std::optional<Bytes> tag_value(Table table, std::optional<Bytes> value,
                               const ShardSnapshot& snapshot) {
  if (table == Table::kBucket) {
    BucketRow bucket = decode_earlier_entries(value, snapshot);
    for (BucketEntry& entry : bucket)
      entry.target.inode = assign_snapshot_tag(entry.target.inode, snapshot.tag);
    return Bytes(encode_value(bucket));
  }
  if (table != Table::kInode || !value) return value;
  auto row = storage::decode_row<InodeRow>(*value);
  row.parent = assign_snapshot_tag(row.parent, snapshot.tag);
  return Bytes(encode_value(row));
}

}  // namespace

HistoryRow HistoryRow::parse_row(const storage::Row& row) {
  const size_t key_size = row.key.size() - kInodeKeySize;
  return {row.key.substr(1, key_size),
          SnapshotEpoch(Key::parse_integer(std::string_view(row.key).substr(key_size), 0)),
          storage::decode_row<std::optional<Bytes>>(row.value)};
}

bool History::is_virtual_key(std::string_view key) const {
  return is_versioned_key(key) && is_snapshot_inode(get_key_inode(key));
}

// A failed attempt that is not removed yet can have the tag of a later one.
const ShardSnapshot* SnapshotState::find_snapshot(SnapshotTag tag) const {
  const auto snapshot =
      std::ranges::find(snapshots.rbegin(), snapshots.rend(), tag, &ShardSnapshot::tag);
  return snapshot == snapshots.rend() ? nullptr : &*snapshot;
}

const ShardSnapshot* History::find_snapshot_with(InodeId tagged_inode) const {
  const ShardSnapshot* const snapshot = state_.find_snapshot(get_snapshot_tag(tagged_inode));
  return snapshot == nullptr || snapshot->precedes_inode(get_live_inode(tagged_inode)) ? nullptr
                                                                                       : snapshot;
}

std::optional<Bytes> History::read_virtual_row(storage::View& view, std::string_view key) const {
  const ShardSnapshot* const snapshot = find_snapshot_with(get_key_inode(key));
  if (snapshot == nullptr) return std::nullopt;
  return tag_value(get_table(key), load_value_at(view, assign_key_tag(key, {}), snapshot->epoch),
                   *snapshot);
}

std::vector<storage::Row> History::scan_virtual_rows(storage::View& view, std::string_view begin,
                                                     std::string_view end, size_t limit) const {
  const ShardSnapshot* const snapshot = find_snapshot_with(get_key_inode(begin));
  if (snapshot == nullptr) return {};
  const Table table = get_table(begin);
  std::string live_begin = assign_key_tag(begin, {});
  const std::string live_end =
      end.starts_with(begin.substr(0, kInodeKeySize))
          ? assign_key_tag(end, {})
          : std::string(Key(table, get_key_inode(live_begin).value).get_prefix_end());
  std::vector<storage::Row> rows;
  // Each page that is not cached restarts the step, so the pages grow while they have no rows.
  for (size_t page_size = limit; rows.size() < limit && live_begin < live_end;
       page_size = std::max(limit, std::min(4 * page_size, kMaximumPageRowCount))) {
    for (auto& [key, value] :
         load_page_at(view, live_begin, live_end, snapshot->epoch, page_size)) {
      value = tag_value(table, std::move(value), *snapshot);
      if (value && rows.size() < limit)
        rows.push_back({assign_key_tag(key, snapshot->tag), std::move(*value)});
    }
  }
  return rows;
}

std::string History::make_current_history_key(std::string_view key) const {
  return make_history_key(key, is_bug_planted("snapshot.reuse_earlier_epoch")
                                   ? state_.snapshots.back().epoch
                                   : state_.last_epoch);
}

bool History::would_copy_row(storage::View& view, std::string_view key,
                             const std::optional<Bytes>& value) const {
  if (state_.snapshots.empty() || !is_versioned_key(key)) return false;
  const ShardSnapshot& newest = state_.snapshots.back();
  if (newest.precedes_inode(get_key_inode(key))) return false;
  if (get_table(key) == Table::kBucket &&
      decode_earlier_entries(view.get_value(key), newest).empty() &&
      decode_earlier_entries(value, newest).empty())
    return false;
  if (view.get_value(make_current_history_key(key))) return false;
  if (get_table(key) == Table::kInode && is_first_lock(view.get_value(key), value)) return false;
  return value || is_partition_key(key) || !is_unlinked_everywhere(view, get_key_inode(key));
}

void History::prepare_write(storage::View& view, std::string_view key,
                            const std::optional<Bytes>& value) const {
  if (!would_copy_row(view, key, value)) return;
  record_coverage("snapshot.row_preserved");
  view.insert_row(make_current_history_key(key), view.get_value(key));
}

std::vector<Bytes> History::list_retained_values(storage::View& view, std::string_view key) const {
  if (state_.snapshots.empty() || state_.snapshots.back().precedes_inode(get_key_inode(key)))
    return {};
  std::vector<Bytes> values;
  SnapshotEpoch previous_epoch;
  for (const storage::Row& row : scan_key_history(view, key, {}, kNoRowLimit)) {
    HistoryRow parsed = HistoryRow::parse_row(row);
    if (is_row_needed(parsed, std::exchange(previous_epoch, parsed.epoch)) && parsed.value)
      values.push_back(std::move(*parsed.value));
  }
  return values;
}

bool History::has_retained_value(storage::View& view, std::string_view key) const {
  return !list_retained_values(view, key).empty();
}

bool History::is_unlinked_everywhere(storage::View& view, InodeId inode) const {
  const auto has_link = [](const Bytes& value) {
    return storage::decode_row<InodeRow>(value).link_count > 0;
  };
  const Key key = make_inode_key(inode);
  const std::optional<Bytes> current_value = view.get_value(key);
  return !(current_value && has_link(*current_value)) &&
         std::ranges::none_of(list_retained_values(view, key), has_link);
}

bool History::is_row_needed(const HistoryRow& row, SnapshotEpoch previous_epoch) const {
  // Of the snapshots that would read the row, the newest has the most inodes.
  const auto later =
      std::ranges::upper_bound(state_.snapshots, row.epoch, {}, &ShardSnapshot::epoch);
  if (later == state_.snapshots.begin()) return false;
  const ShardSnapshot& reader = *std::prev(later);
  return reader.epoch > previous_epoch && !reader.precedes_inode(get_key_inode(row.key));
}

}  // namespace reelfs::metadata::snapshot
