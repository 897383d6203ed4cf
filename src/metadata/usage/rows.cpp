#include "metadata/usage/rows.h"

#include "rpc/method.h"

namespace reelfs::metadata::usage {

// allocated_bytes includes truncated blocks until they are erased, and extents under the tail.
uint64_t get_stored_bytes(const InodeRow& row) {
  return std::min(row.size, row.allocated_bytes + row.tail.data.size());
}

Charge compute_charge(InodeId inode, const InodeRow& row) {
  if (row.link_count == 0 || inode == kRootInode) return {};
  if (row.type == FileType::kDirectory) return {row.parent, {.directory_count = 1}};
  if (row.link_directory == InodeId()) return {};
  return {row.link_directory,
          {.bytes = static_cast<int64_t>(get_stored_bytes(row)), .file_count = 1}};
}

Charge decode_charge(InodeId inode, const std::optional<Bytes>& value) {
  if (!value) return {};
  const Result<InodeRow> row = decode_value<InodeRow>(*value);
  return row.has_value() ? compute_charge(inode, *row) : Charge();
}

void keep_largest_contributions(std::vector<Contribution>& contributions, size_t count) {
  std::ranges::sort(contributions, {}, [](const Contribution& element) {
    return std::pair(-element.usage.bytes, element.contributor);
  });
  if (contributions.size() > count) contributions.resize(count);
}

TreeUsage load_usage(storage::View& view, const Key& key) {
  return view.get_row<TreeUsage>(key).value_or(TreeUsage());
}

void store_usage(storage::View& view, const Key& key, const TreeUsage& usage) {
  if (usage.is_zero()) {
    view.erase_row(key);
  } else {
    view.put_row(key, usage);
  }
}

TotalRow load_total(storage::View& view, InodeId directory) {
  return view.get_row<TotalRow>(make_total_key(directory)).value_or(TotalRow());
}

void store_total(storage::View& view, InodeId directory, const TotalRow& row) {
  if (row.usage.is_zero() && row.reported_parent == InodeId()) {
    view.erase_row(make_total_key(directory));
  } else {
    view.put_row(make_total_key(directory), row);
  }
}

void mark_unreported(storage::View& view, Source source) {
  view.put_row(make_unreported_key(source), rpc::Empty());
}

void store_contribution(storage::View& view, const Contribution& contribution) {
  const Key key = make_contribution_key(contribution.directory, contribution.contributor);
  const TreeUsage difference = contribution.usage - load_usage(view, key);
  if (difference.is_zero()) return;
  store_usage(view, key, contribution.usage);
  TotalRow total = load_total(view, contribution.directory);
  total.usage += difference;
  store_total(view, contribution.directory, total);
  if (contribution.directory != kRootInode)
    mark_unreported(view, {contribution.directory, SourceKind::kTotal});
}

InodeId load_parent(storage::View& view, InodeId directory) {
  return decode_charge(directory, view.get_value(make_inode_key(directory))).directory;
}

}  // namespace reelfs::metadata::usage
