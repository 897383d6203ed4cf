#include "admin/path_resolver.h"

#include "admin/row_scan.h"
#include "metadata/directory_rows.h"

namespace reelfs::admin {
namespace {

constexpr Duration kPathValidationInterval = 1s;
// Bounds the cache, and the time until a failed search is repeated.
constexpr Duration kPathLifetime = 1min;
// A missing name is better than a late answer.
constexpr Duration kPathCallTimeout = 500ms;
constexpr size_t kSearchedBucketLimit = 50'000;
// Parents that were read at different instants can form a loop.
constexpr size_t kPathDepthLimit = 256;

}  // namespace

Task<std::string> PathResolver::find_path(InodeId inode) {
  if (get_loop().get_time() >= expiry_time_) {
    entries_.clear();
    expiry_time_ = get_loop().get_time() + kPathLifetime;
  }
  std::string path;
  for (size_t depth = 0; inode != kRootInode; ++depth) {
    const ParentEntry entry = co_await find_parent_entry(inode);
    if (entry.directory == InodeId() || depth == kPathDepthLimit) {
      co_return fmt::format("<inode {}>{}", inode, path);
    }
    path = fmt::format("/{}{}", entry.name.value_or(fmt::format("<inode {}>", inode)), path);
    inode = entry.directory;
  }
  co_return path.empty() ? "/" : path;
}

Task<PathResolver::ParentEntry> PathResolver::find_parent_entry(InodeId inode) {
  ParentEntry entry = entries_[inode];
  if (get_loop().get_time() < entry.next_validation_time) co_return entry;
  metadata::InodeRow row{.change_counter = 0};
  const auto read_inode = [&](const storage::Row& stored_row) {
    row = decode_value<metadata::InodeRow>(stored_row.value).value_or(row);
    return false;
  };
  const Status status =
      co_await visit_rows(connection_, get_home_shard(inode), metadata::make_inode_key(inode),
                          kPathCallTimeout, read_inode);
  if (status.has_value() && row.change_counter != entry.change_counter) {
    entry = {.directory = row.parent, .change_counter = row.change_counter};
    if (row.parent != InodeId()) entry.name = co_await search_name(row.parent, inode);
  }
  entry.next_validation_time = get_loop().get_time() + kPathValidationInterval;
  co_return entries_[inode] = std::move(entry);
}

Task<std::optional<std::string>> PathResolver::search_name(InodeId directory, InodeId inode) {
  const ShardId home_shard = get_home_shard(directory);
  metadata::LayoutRow layout = {{.shard = home_shard}};
  const auto read_layout = [&](const storage::Row& row) {
    layout = decode_value<metadata::LayoutRow>(row.value).value_or(layout);
    return false;
  };
  std::ignore = co_await visit_rows(connection_, home_shard, metadata::make_layout_key(directory),
                                    kPathCallTimeout, read_layout);

  std::optional<std::string> name;
  size_t bucket_count = 0;
  const auto is_unfinished = [&] { return !name && bucket_count < kSearchedBucketLimit; };
  const auto search_bucket = [&](const storage::Row& row) {
    ++bucket_count;
    for (const metadata::BucketEntry& entry :
         decode_value<metadata::BucketRow>(row.value).value_or(metadata::BucketRow())) {
      if (entry.target.inode == inode) name = entry.name;
    }
    return is_unfinished();
  };
  const metadata::Key buckets(metadata::Table::kBucket, directory.value);
  for (size_t index = 0; index < layout.size() && is_unfinished(); ++index) {
    std::ignore = co_await visit_rows(connection_, layout[index].shard, buckets, kPathCallTimeout,
                                      search_bucket);
  }
  co_return name;
}

}  // namespace reelfs::admin
