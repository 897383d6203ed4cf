#include "metadata/usage/tracker.h"

#include "runtime/test_hooks.h"

namespace reelfs::metadata::usage {
namespace {

Table get_key_table(std::string_view key) { return static_cast<Table>(key.front()); }

}  // namespace

Task<Status> Tracker::recover_state() {
  for (const Table table : {Table::kUsageState, Table::kUsageDelta, Table::kUnreportedUsage}) {
    CO_ASSIGN_OR_RETURN(const std::vector<storage::Row> rows, co_await leader_.scan_table(table));
    if (table == Table::kUsageDelta && is_bug_planted("usage.leader_forgets_deltas")) continue;
    for (const storage::Row& row : rows) record_row(row.key, row.value);
  }
  if (leader_.get_shard_id() == get_home_shard(kRootInode)) {
    CO_ASSIGN_OR_RETURN(root_usage_, co_await leader_.get_leadership().evaluate_step(
                                         [](storage::View& view) -> Result<TreeUsage> {
                                           return load_total(view, kRootInode).usage;
                                         }));
  }
  leader_.get_leadership().set_step_observer(this);
  co_return Status();
}

void Tracker::stage_delta(storage::View& view, InodeId directory, const TreeUsage& delta) const {
  if (directory == InodeId() || delta.is_zero()) return;
  const auto pending = deltas_.find(directory);
  store_usage(view, make_delta_key(directory),
              pending == deltas_.end() ? delta : pending->second + delta);
}

void Tracker::derive_writes(storage::View& view) {
  changes_.clear();
  if (!state_.is_active()) return;
  view.visit_writes([&](std::string_view key, const std::optional<Bytes>& value) {
    if (get_key_table(key) != Table::kInode || key.size() != 1 + sizeof(InodeId)) return;
    const InodeId inode = parse_key_inode(key);
    const ChargeChange change{inode, decode_charge(inode, view.get_replaced_value(key)),
                              decode_charge(inode, value)};
    if (change.old_charge != change.new_charge) changes_.push_back(change);
  });
  // One element per directory.
  absl::InlinedVector<Charge, 4> deltas;
  const auto add_delta = [&](InodeId directory, const TreeUsage& usage) {
    const auto delta = std::ranges::find(deltas, directory, &Charge::directory);
    if (delta == deltas.end()) {
      deltas.push_back({directory, usage});
    } else {
      delta->usage += usage;
    }
  };
  for (const auto& [inode, old_charge, new_charge] : changes_) {
    // The parent has changed. A new directory has no total yet, unless a repair restores its link.
    const bool is_moved_directory = old_charge.usage.directory_count != 0 ||
                                    (new_charge.usage.directory_count != 0 &&
                                     view.get_replaced_value(make_inode_key(inode)).has_value());
    if (is_moved_directory && !is_bug_planted("usage.move_is_not_reported"))
      mark_unreported(view, {inode, SourceKind::kTotal});
    if (inode >= state_.next_inode) continue;
    add_delta(old_charge.directory, -old_charge.usage);
    add_delta(new_charge.directory, new_charge.usage);
  }
  for (const Charge& delta : deltas) stage_delta(view, delta.directory, delta.usage);
}

void Tracker::record_proposal(storage::View& view) {
  view.visit_writes(
      [this](std::string_view key, const std::optional<Bytes>& value) { record_row(key, value); });
  for (const auto& [inode, old_charge, new_charge] : changes_) {
    if (old_charge.usage.directory_count != 0 && new_charge.usage.directory_count != 0)
      move_handler_(inode);
  }
  std::erase_if(counts_, [](const auto& count) { return count.expired(); });
  for (const auto& weak_count : counts_) {
    PartialCount& count = *weak_count.lock();
    for (const auto& [inode, old_charge, new_charge] : changes_) {
      if (inode >= count.next_inode) continue;
      count.usage[old_charge.directory] += -old_charge.usage;
      count.usage[new_charge.directory] += new_charge.usage;
    }
  }
}

void Tracker::record_row(std::string_view key, const std::optional<Bytes>& value) {
  const Table table = get_key_table(key);
  if (table == Table::kUsageDelta && value) {
    deltas_[parse_key_inode(key)] = storage::decode_row<TreeUsage>(*value);
  } else if (table == Table::kUsageDelta) {
    deltas_.erase(parse_key_inode(key));
  } else if (table == Table::kUnreportedUsage) {
    const Source source{parse_key_inode(key), static_cast<SourceKind>(Key::parse_integer(key, 1))};
    if (value) {
      unreported_.insert(source);
    } else {
      unreported_.erase(source);
    }
  } else if (table == Table::kUsageState) {
    state_ = value ? storage::decode_row<CountState>(*value) : CountState();
  } else if (table == Table::kUsageTotal && parse_key_inode(key) == kRootInode) {
    root_usage_ = value ? storage::decode_row<TotalRow>(*value).usage : TreeUsage();
  }
}

}  // namespace reelfs::metadata::usage
