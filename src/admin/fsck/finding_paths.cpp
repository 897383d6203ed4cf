#include "admin/fsck/checks.h"
#include "admin/path_resolver.h"
#include "metadata/directory_rows.h"

namespace reelfs::admin::fsck {

// A file does not record its directory after a move, so all entries are scanned.
Task<Status> add_paths_to_findings(Context& context) {
  std::map<InodeId, std::optional<EntryName>> entries;
  for (const Finding& finding : context.get_report().findings) {
    if (finding.file != InodeId()) entries.try_emplace(finding.file);
  }
  if (entries.empty()) co_return Status();
  context.begin_phase("finding the paths of damaged files");
  const auto record_entries = [&](std::string_view key, const metadata::BucketRow& bucket) {
    for (const metadata::BucketEntry& entry : bucket) {
      if (const auto found = entries.find(entry.target.inode); found != entries.end())
        found->second = EntryName{InodeId(metadata::Key::parse_integer(key, 0)), entry.name};
    }
  };
  CO_RETURN_IF_ERROR(co_await context.visit_shards(
      context.get_connection().get_map().shards.size(), [&](ShardId shard) {
        return context.scan_table<metadata::BucketRow>(shard, metadata::Table::kBucket, 2,
                                                       record_entries);
      }));
  PathResolver paths(context.get_connection());
  for (Finding& finding : context.get_report().findings) {
    const std::optional<EntryName>& entry = entries[finding.file];
    if (!entry) continue;
    const auto [parent, name] = *entry;
    std::string path = co_await paths.find_path(parent);
    if (parent != kRootInode) path += '/';
    finding.description += fmt::format("; path {:?}", path + name);
  }
  co_return Status();
}

}  // namespace reelfs::admin::fsck
