#include "admin/path_resolver.h"

#include "admin/row_scan.h"
#include "metadata/directory_rows.h"

namespace reelfs::admin {
namespace {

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
    if (!entries_.contains(inode)) {
      ParentEntry entry = co_await search_parent(inode);
      entries_[inode] = std::move(entry);
    }
    const ParentEntry& entry = entries_.at(inode);
    if (entry.directory == InodeId() || depth == kPathDepthLimit) {
      co_return fmt::format("<inode {}>{}", inode, path);
    }
    path = fmt::format("/{}{}", entry.name.value_or(fmt::format("<inode {}>", inode)), path);
    inode = entry.directory;
  }
  co_return path.empty() ? "/" : path;
}

Task<PathResolver::ParentEntry> PathResolver::search_parent(InodeId inode) {
  ParentEntry result;
  const auto read_parent = [&](const storage::Row& row) {
    result.directory =
        decode_value<metadata::InodeRow>(row.value).value_or(metadata::InodeRow()).parent;
    return false;
  };
  std::ignore = co_await visit_rows(connection_, get_home_shard(inode),
                                    metadata::make_inode_key(inode), kPathCallTimeout, read_parent);
  if (result.directory == InodeId()) co_return result;

  const ShardId home_shard = get_home_shard(result.directory);
  metadata::LayoutRow layout = {{.shard = home_shard}};
  const auto read_layout = [&](const storage::Row& row) {
    layout = decode_value<metadata::LayoutRow>(row.value).value_or(layout);
    return false;
  };
  std::ignore =
      co_await visit_rows(connection_, home_shard, metadata::make_layout_key(result.directory),
                          kPathCallTimeout, read_layout);

  size_t bucket_count = 0;
  const auto is_unfinished = [&] { return !result.name && bucket_count < kSearchedBucketLimit; };
  const auto search_bucket = [&](const storage::Row& row) {
    ++bucket_count;
    for (const metadata::BucketEntry& entry :
         decode_value<metadata::BucketRow>(row.value).value_or(metadata::BucketRow())) {
      if (entry.target.inode == inode) result.name = entry.name;
    }
    return is_unfinished();
  };
  const metadata::Key buckets(metadata::Table::kBucket, result.directory.value);
  for (size_t index = 0; index < layout.size() && is_unfinished(); ++index) {
    std::ignore = co_await visit_rows(connection_, layout[index].shard, buckets, kPathCallTimeout,
                                      search_bucket);
  }
  co_return result;
}

}  // namespace reelfs::admin
