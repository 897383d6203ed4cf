#include "simulation/snapshot_check.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "admin/snapshots.h"
#include "base/hash.h"
#include "client/session/directory_reader.h"
#include "runtime/test_hooks.h"
#include "simulation/snapshot_history.h"

namespace reelfs::simulation {
namespace {

// Reads a tree, and checks its parents and link counts.
class TreeReader {
 public:
  explicit TreeReader(client::Session& session) : session_(session) {}

  Task<Result<SnapshotCheck::Tree>> read_tree(InodeId root) {
    if (const Status status = co_await read_subtree(root, root, "", root_); !status) {
      co_return make_error(status.error().code, "at or after '{}': {}", last_path_,
                           describe_error(status.error()));
    }
    for (const auto& [inode, counts] : link_counts_) {
      if (counts.entry_count == counts.stored_count) continue;
      co_return make_error(ErrorCode::kCorruptData, "inode {} has {} entries, but link_count {}",
                           inode, counts.entry_count, counts.stored_count);
    }
    co_return std::move(tree_);
  }
  [[nodiscard]] const SnapshotEntry& get_root() const { return root_; }

 private:
  struct LinkCounts {
    uint32_t entry_count = 0;
    // 1 for a directory.
    uint32_t stored_count = 1;
  };

  Task<Status> read_subtree(InodeId inode, InodeId parent, std::string path,
                            SnapshotEntry& result) {
    last_path_ = path;
    CO_ASSIGN_OR_RETURN(const Attributes attributes, co_await session_.get_attributes(inode));
    ++link_counts_[inode].entry_count;
    result.inode = {assign_snapshot_tag(inode, {}), attributes.type, attributes.mode,
                    attributes.link_count, assign_snapshot_tag(parent, {})};
    if (attributes.type == FileType::kRegular) {
      CO_ASSIGN_OR_RETURN(result.content, co_await read_content(inode));
    }
    tree_[path] = fmt::format("inode={} size={} attribute_checksum={:x} content_checksum={:x}",
                              inode, attributes.size, compute_crc32c(encode_value(attributes)),
                              result.content.compute_digest());
    if (attributes.type != FileType::kDirectory) {
      link_counts_[inode].stored_count = attributes.link_count;
      co_return Status();
    }
    if (attributes.parent != parent) {
      co_return make_error(ErrorCode::kCorruptData, "{} has parent {}; expected {}", path,
                           attributes.parent, parent);
    }
    co_return co_await read_entries(attributes, std::move(path), result.children);
  }

  Task<Status> read_entries(Attributes directory, std::string path,
                            std::vector<SnapshotEntry>& children) {
    CO_ASSIGN_OR_RETURN(const auto entries,
                        co_await client::list_directory(session_, {}, directory.inode));
    for (const DirectoryEntry& entry : entries) {
      const EntryName name{directory.inode, entry.name};
      CO_ASSIGN_OR_RETURN(const Attributes target, co_await session_.lookup_entry({}, name));
      if (target.inode != entry.inode) {
        co_return make_error(ErrorCode::kCorruptData, "{}/{} is inode {}, but is listed as {}",
                             path, entry.name, target.inode, entry.inode);
      }
      children.push_back({entry.name});
      CO_RETURN_IF_ERROR(co_await read_subtree(entry.inode, directory.inode,
                                               path + "/" + entry.name, children.back()));
    }
    const auto subdirectory_count =
        std::ranges::count(entries, FileType::kDirectory, &DirectoryEntry::type);
    // A split directory reports 1.
    if (directory.link_count == 1 || directory.link_count == 2 + subdirectory_count)
      co_return Status();
    co_return make_error(ErrorCode::kCorruptData, "{} has {} subdirectories, but link_count {}",
                         path, subdirectory_count, directory.link_count);
  }

  // Skips the holes.
  Task<Result<checker::SparseContent>> read_content(InodeId inode) {
    constexpr size_t kReadLength = 65'536;
    CO_ASSIGN_OR_RETURN(const auto file,
                        co_await session_.open_file({}, inode, {.is_direct = true}));
    checker::SparseContent content;
    content.set_size(file->get_known_size());
    for (uint64_t offset = 0; offset < file->get_known_size(); offset += kReadLength) {
      const Result<uint64_t> data_offset = co_await file->seek_offset(offset, /*seeks_hole=*/false);
      if (has_error(data_offset, ErrorCode::kBeyondEndOfFile)) break;
      CO_ASSIGN_OR_RETURN(offset, data_offset);
      CO_ASSIGN_OR_RETURN(const Bytes data, co_await file->read_at(offset, kReadLength));
      content.write_bytes(offset, data);
    }
    co_return content;
  }

  client::Session& session_;
  SnapshotCheck::Tree tree_;
  SnapshotEntry root_;
  std::string last_path_;
  std::map<InodeId, LinkCounts> link_counts_;
};

}  // namespace

Task<Status> SnapshotCheck::run_administrator() {
  constexpr size_t kRetainedCount = 3;
  // The barrier begins a few round trips after the request, and should hit a burst.
  constexpr Duration kMaximumLeadTime = 10ms;
  Simulator& simulator = cluster_.get_simulator();
  Random& random = simulator.get_random();
  const std::vector addresses{cluster_.get_address(NodeId())};
  while (!connection_) {
    auto connection = co_await admin::ClusterConnection::connect_to_cluster(
        client_.process.get_network(), addresses);
    if (connection) connection_ = std::move(*connection);
    co_await sleep_for(kMaximumLeadTime);
  }
  CO_ASSIGN_OR_RETURN(session_, co_await client::Session::create_session(client_.client));
  for (size_t index = 0; !is_stopping_; ++index) {
    // The growing interval bounds the work of a long seed.
    co_await sleep_for(burst_period_ * random.generate_between(2, 2 + index) -
                       simulator.get_time() % burst_period_ -
                       random.generate_duration({}, kMaximumLeadTime));
    // A fault may fail the request. Its snapshot is verified if it appears nevertheless.
    if (co_await create_snapshot(std::to_string(index)))
      record_coverage("scenario.snapshot_created");
    const std::vector<SnapshotInfo> snapshots = list_snapshots();
    for (const SnapshotInfo& snapshot : snapshots) {
      if (!expected_trees_.contains(snapshot.epoch))
        CO_RETURN_IF_ERROR(co_await verify_snapshot(snapshot));
    }
    if (snapshots.size() <= random.generate_below(kRetainedCount + 1)) continue;
    const SnapshotInfo deleted = random.choose_element(snapshots);
    if (!deleted_epochs_.insert(deleted.epoch).second) continue;
    co_await sleep_for(random.generate_duration({}, 2 * burst_period_));
    CO_RETURN_IF_ERROR(co_await verify_snapshot(deleted));
    CO_RETURN_IF_ERROR(co_await delete_and_read_snapshot(deleted));
  }
  co_return Status();
}

Task<Status> SnapshotCheck::create_snapshot(std::string name) {
  creation_times_[name] = {recorder_.get_time()};
  CO_RETURN_IF_ERROR(co_await admin::create_snapshot(*connection_, name));
  creation_times_[name].end = recorder_.get_time();
  co_return Status();
}

Task<Status> SnapshotCheck::verify_and_delete_snapshots() {
  CO_RETURN_IF_ERROR(co_await create_snapshot("last"));
  for (const SnapshotInfo& snapshot : list_snapshots()) {
    CO_RETURN_IF_ERROR(co_await verify_snapshot(snapshot));
    CO_RETURN_IF_ERROR(co_await admin::delete_snapshot(*connection_, snapshot.name));
  }
  co_return Status();
}

Task<Status> SnapshotCheck::verify_snapshot(SnapshotInfo snapshot) {
  spdlog::info("reading snapshot {} of epoch {}", snapshot.name, snapshot.epoch);
  checker::Interval& creation = creation_times_.at(snapshot.name);
  creation.end = std::min(creation.end, recorder_.get_time());
  TreeReader reader(*session_);
  const Result<Tree> tree =
      co_await reader.read_tree(assign_snapshot_tag(kRootInode, snapshot.tag));
  if (!tree) {
    co_return make_error(tree.error().code, "snapshot {}: {}", snapshot.name,
                         describe_error(tree.error()));
  }
  if (expected_trees_.try_emplace(snapshot.epoch, *tree).second) {
    co_return record_snapshot(recorder_.get_history(), snapshot.name, creation, reader.get_root());
  }
  const Tree& expected_tree = expected_trees_.at(snapshot.epoch);
  if (*tree == expected_tree) co_return Status();
  std::vector<Tree::value_type> differences;
  std::ranges::set_symmetric_difference(*tree, expected_tree, std::back_inserter(differences));
  co_return make_error(ErrorCode::kCorruptData,
                       "only one of two reads of snapshot {} has {} with {}", snapshot.name,
                       differences.front().first, differences.front().second);
}

Task<Status> SnapshotCheck::delete_and_read_snapshot(SnapshotInfo snapshot) {
  spdlog::info("deleting snapshot {}", snapshot.name);
  // A fault may fail the request. The snapshot then stays until the end.
  static_cast<void>(co_await admin::delete_snapshot(*connection_, snapshot.name));
  co_await sleep_for(cluster_.get_simulator().get_random().generate_duration({}, 1s));
  const Status status = co_await verify_snapshot(snapshot);
  co_return has_error(status, ErrorCode::kStaleInode) ? Status() : status;
}

}  // namespace reelfs::simulation
