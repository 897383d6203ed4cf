#include "admin/path_resolver.h"

#include "admin/row_scan.h"
#include "metadata/directory_rows.h"
#include "runtime/test_hooks.h"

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

metadata::BucketRow decode_bucket(const storage::Row& row) {
  return decode_value<metadata::BucketRow>(row.value).value_or(metadata::BucketRow());
}

}  // namespace

Task<std::string> PathResolver::find_path(InodeId inode, TimePoint deadline) {
  if (get_loop().get_time() >= expiry_time_) {
    entries_.clear();
    scans_.clear();
    expiry_time_ = get_loop().get_time() + kPathLifetime;
  }
  if (is_snapshot_inode(inode)) {
    const std::string live_path = co_await find_path(get_live_inode(inode), deadline);
    co_return fmt::format("{} (in a snapshot)", live_path);
  }
  std::string path;
  for (size_t depth = 0; inode != kRootInode; ++depth) {
    ParentEntry entry = entries_[inode];
    if (get_loop().get_time() < deadline) entry = co_await find_parent_entry(inode);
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
    if (row.parent != InodeId()) co_await search_name(inode, entry);
  }
  entry.next_validation_time = get_loop().get_time() + kPathValidationInterval;
  co_return entries_[inode] = std::move(entry);
}

Task<> PathResolver::search_name(InodeId inode, ParentEntry& entry) {
  entry.name = co_await read_scanned_name(entry.directory, inode);
  if (entry.name) co_return;
  if (get_loop().get_time() < scans_[entry.directory].next_scan_time) {
    // The scan may precede the inode's last rename, so the next validation searches again.
    entry.change_counter = 0;
    co_return;
  }
  co_await scan_directory(entry.directory);
  entry.name = co_await read_scanned_name(entry.directory, inode);
}

Task<std::optional<std::string>> PathResolver::read_scanned_name(InodeId directory, InodeId inode) {
  const auto& locations = scans_[directory].locations;
  const auto location = locations.find(inode);
  if (location == locations.end()) co_return std::nullopt;
  const auto [shard, name_hash] = location->second;
  std::optional<std::string> name;
  const auto search_bucket = [&](const storage::Row& row) {
    for (const metadata::BucketEntry& entry : decode_bucket(row)) {
      if (entry.target.inode == inode) name = entry.name;
    }
    return false;
  };
  const metadata::Key bucket(metadata::Table::kBucket, directory.value, name_hash);
  std::ignore = co_await visit_rows(connection_, shard, bucket, kPathCallTimeout, search_bucket);
  co_return name;
}

Task<> PathResolver::scan_directory(InodeId directory) {
  record_coverage("admin.directory_scanned");
  const ShardId home_shard = get_home_shard(directory);
  metadata::LayoutRow layout = {{.shard = home_shard}};
  const auto read_layout = [&](const storage::Row& row) {
    layout = decode_value<metadata::LayoutRow>(row.value).value_or(layout);
    return false;
  };
  std::ignore = co_await visit_rows(connection_, home_shard, metadata::make_layout_key(directory),
                                    kPathCallTimeout, read_layout);

  DirectoryScan scan;
  size_t bucket_count = 0;
  const metadata::Key buckets(metadata::Table::kBucket, directory.value);
  for (size_t index = 0; index < layout.size() && bucket_count < kSearchedBucketLimit; ++index) {
    const ShardId shard = layout[index].shard;
    const auto record_bucket = [&](const storage::Row& row) {
      for (const metadata::BucketEntry& entry : decode_bucket(row))
        scan.locations[entry.target.inode] = {shard, metadata::Key::parse_integer(row.key, 1)};
      return ++bucket_count < kSearchedBucketLimit;
    };
    std::ignore = co_await visit_rows(connection_, shard, buckets, kPathCallTimeout, record_bucket);
  }
  scan.next_scan_time = get_loop().get_time() + kPathValidationInterval;
  scans_[directory] = std::move(scan);
}

}  // namespace reelfs::admin
