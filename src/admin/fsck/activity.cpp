#include "admin/fsck/activity.h"

#include "metadata/transaction/rows.h"

namespace reelfs::admin::fsck {
namespace {

struct Activity {
  // See ObservedScan. busy_inodes may omit relinked_inodes.
  std::set<InodeId> busy_inodes;
  std::set<InodeId> relinked_inodes;
  // Of the directories that have ever split.
  std::map<InodeId, std::vector<NameHash>> partition_starts;
  std::set<InodeId> splitting_directories;
};

template <typename Step>
void record_step(const Step& step, Activity& activity) {
  if constexpr (requires { step.inode; }) activity.busy_inodes.insert(step.inode);
  if constexpr (requires { step.directory; }) activity.busy_inodes.insert(step.directory);
  if constexpr (requires { step.target; }) {
    if (step.target) activity.relinked_inodes.insert(step.target->inode);
  }
  if constexpr (requires { step.expected.target; }) {
    if (step.expected.target) activity.relinked_inodes.insert(step.expected.target->inode);
  }
  if constexpr (std::is_same_v<Step, metadata::AddToLinkCount>)
    activity.relinked_inodes.insert(step.inode);
  if constexpr (std::is_same_v<Step, metadata::SetParent>)
    activity.relinked_inodes.insert(step.directory);
  using metadata::AdoptPartition;
  using metadata::ExtendLayout;
  using metadata::ShrinkPartition;
  if constexpr (std::is_same_v<Step, AdoptPartition> || std::is_same_v<Step, ExtendLayout> ||
                std::is_same_v<Step, ShrinkPartition>) {
    activity.splitting_directories.insert(step.directory);
  }
}

Task<Status> read_intents(Context& context, Activity& activity) {
  const auto record = [&](const auto& step) { record_step(step, activity); };
  const auto record_intent = [&](std::string_view /*key*/, const metadata::IntentRow& intent) {
    for (const metadata::Check& check : intent.steps.checks) std::visit(record, check);
    for (const metadata::Effect& effect : intent.steps.effects) std::visit(record, effect);
  };
  CO_RETURN_IF_ERROR(co_await context.get_connection().refresh_map());
  co_return co_await context.visit_shards(context.get_connection().get_map().shards.size(),
                                          [&](ShardId shard) {
                                            return context.scan_table<metadata::IntentRow>(
                                                shard, metadata::Table::kIntent, 2, record_intent);
                                          });
}

Task<Status> read_layouts(Context& context, Activity& activity) {
  const auto record_layout = [&](std::string_view key, const metadata::LayoutRow& layout) {
    auto& starts = activity.partition_starts[InodeId(metadata::Key::parse_integer(key, 0))];
    for (const metadata::LayoutEntry& entry : layout) starts.push_back(entry.start);
  };
  co_return co_await context.visit_shards(context.get_connection().get_map().shards.size(),
                                          [&](ShardId shard) {
                                            return context.scan_table<metadata::LayoutRow>(
                                                shard, metadata::Table::kLayout, 1, record_layout);
                                          });
}

std::set<InodeId> list_split_directories(const Activity& before, const Activity& after) {
  std::set<InodeId> directories = before.splitting_directories;
  directories.insert(after.splitting_directories.begin(), after.splitting_directories.end());
  for (const auto& [directory, starts] : after.partition_starts) {
    const auto previous = before.partition_starts.find(directory);
    if (previous == before.partition_starts.end() || previous->second != starts) {
      directories.insert(directory);
    }
  }
  return directories;
}

}  // namespace

Task<Result<ObservedScan>> scan_tree_with_activity(Context& context, EntriesByInode& entries) {
  // A split has logged all of its intents before it changes the layout, hence the order of the
  // reads.
  Activity before;
  Activity after;
  CO_RETURN_IF_ERROR(co_await read_layouts(context, before));
  CO_RETURN_IF_ERROR(co_await read_intents(context, before));
  CO_ASSIGN_OR_RETURN(TreeScan scan, co_await scan_tree(context, entries));
  CO_RETURN_IF_ERROR(co_await read_intents(context, after));
  CO_RETURN_IF_ERROR(co_await read_layouts(context, after));
  before.busy_inodes.merge(after.busy_inodes);
  before.relinked_inodes.merge(after.relinked_inodes);
  before.busy_inodes.insert(before.relinked_inodes.begin(), before.relinked_inodes.end());
  std::set<InodeId> split_directories = list_split_directories(before, after);
  co_return ObservedScan{std::move(scan), std::move(before.busy_inodes),
                         std::move(before.relinked_inodes), std::move(split_directories)};
}

}  // namespace reelfs::admin::fsck
