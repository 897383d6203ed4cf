#pragma once

#include <set>

#include "metadata/transaction/rows.h"
#include "storage/shard_layout.h"
#include "support/cluster_test.h"

namespace reelfs::admin {

// Damages the tree with transaction steps that no operation would plan, sent as a node sends them.
class FsckTest : public ClusterTest {
 protected:
  explicit FsckTest(size_t node_count = 3) {
    simulation::ClusterOptions options = make_options(node_count);
    options.node.metadata.splits.entry_threshold = 6;
    start_cluster(options);
    file_ = run_client(publish_file("/outer/inner/frame", kChunkedFileSize)).value();
    outer_ = run_client(client::resolve_path(*session_, {}, "/outer"))->inode;
    inner_ = run_client(client::resolve_path(*session_, {}, "/outer/inner"))->inode;
    simulator_.run_for(5s);
    connection_ = simulator_.run_task(node_process_.get_main_loop(), connect_as_node()).value();
  }

  Task<Result<ClusterConnection*>> connect_as_node() {
    CO_ASSIGN_OR_RETURN(auto connection,
                        co_await ClusterConnection::connect_to_cluster(
                            node_process_.get_network(), {cluster_->get_address(NodeId(0))}));
    co_return &node_process_.adopt_object(std::move(connection));
  }

  template <typename Request>
  typename Request::Response call_shard(ShardId shard, Request request) {
    return simulator_
        .run_task(node_process_.get_main_loop(),
                  connection_->get_router().call_leader(shard, std::move(request)))
        .value();
  }
  // No coordinator ever resolves the intent.
  metadata::IntentId prepare_effect(InodeId subject, metadata::Effect effect) {
    return prepare_effect(get_home_shard(subject), std::move(effect));
  }
  metadata::IntentId prepare_effect(ShardId shard, metadata::Effect effect) {
    const metadata::PrepareRequest request{
        {.attempt = {{ShardId(999)}}, .steps = {.shard = shard, .effects = {std::move(effect)}}}};
    // It conflicts with a client's lease, or with a transaction in the background.
    while (true) {
      const auto intent = simulator_.run_task(
          node_process_.get_main_loop(), connection_->get_router().call_leader(shard, request));
      if (!has_error(intent, ErrorCode::kConflict)) return intent.value();
      simulator_.run_for(100ms);
    }
  }
  void apply_effect(InodeId subject, metadata::Effect effect) {
    apply_effect(get_home_shard(subject), std::move(effect));
  }
  void apply_effect(ShardId shard, metadata::Effect effect) {
    call_shard(shard,
               metadata::ResolveRequest{prepare_effect(shard, std::move(effect)), WallTime()});
  }
  [[nodiscard]] metadata::HashedName hash_name(InodeId directory, const std::string& name) const {
    return {directory, compute_name_hash(connection_->get_map(), name), name};
  }
  void set_entry(InodeId directory, const std::string& name,
                 std::optional<metadata::EntryTarget> target) {
    apply_effect(directory, metadata::SetEntry{hash_name(directory, name), target});
  }
  // Bypasses Raft.
  void store_row(NodeId node, ShardId shard, std::string_view key, std::string_view value) {
    const auto batch = cluster_->get_store(node).create_batch();
    batch->put_value(storage::get_slot_prefix(shard, 0) + std::string(key), value);
    ASSERT_TRUE(is_ok(batch->commit_writes()));
  }
  void store_row_on_all_replicas(ShardId shard, std::string_view key, std::string_view value) {
    for (const NodeInfo& node : connection_->get_map().nodes) store_row(node.id, shard, key, value);
  }
  void corrupt_all_copies() {
    for (const NodeInfo& node : connection_->get_map().nodes) {
      SimulatedDisk& disk = cluster_->get_host(node.id).get_data_disk();
      for (const std::string& path : disk.list_file_paths()) {
        if (path.starts_with("chunks/")) disk.corrupt_byte(path, kChunkedFileSize - 100);
      }
    }
  }

  Task<FsckReport> start_fsck(bool repairs_damage) {
    return run_fsck(
        cluster_->get_admin_connection(),
        {.recheck_delay = 100ms, .settle_timeout = 3s, .repairs_damage = repairs_damage});
  }
  std::set<DamageKind> find_damage() {
    report_ = simulator_.run_task(start_fsck(/*repairs_damage=*/false));
    std::set<DamageKind> kinds;
    for (const Finding& finding : report_.findings) kinds.insert(finding.kind);
    return kinds;
  }

  // Creates, moves, links and removes among a few names, so that every scan overlaps changes.
  Task<> shuffle_entries() {
    Random& random = simulator_.get_random();
    std::vector<InodeId> directories = {kRootInode, outer_};
    const auto choose_entry = [&](std::string_view prefix) {
      return EntryName{directories[random.generate_between(0, directories.size() - 1)],
                       fmt::format("{}{}", prefix, random.generate_between(0, 5))};
    };
    while (true) {
      const auto directory = co_await session_->create_directory({}, choose_entry("directory"));
      if (directory) directories.insert(directories.begin() + 2, directory->inode);
      directories.resize(std::min<size_t>(directories.size(), 4));
      const auto file =
          co_await session_->create_entry({.entry = choose_entry("file"), .type = FileType::kFifo});
      if (file)
        static_cast<void>(co_await session_->link_inode({}, file->inode, choose_entry("file")));
      static_cast<void>(
          co_await session_->rename_entry({}, choose_entry("file"), choose_entry("file")));
      static_cast<void>(co_await session_->rename_entry({}, choose_entry("directory"),
                                                        choose_entry("directory")));
      static_cast<void>(co_await session_->remove_entry({}, choose_entry("file")));
      static_cast<void>(
          co_await session_->remove_entry({}, choose_entry("directory"), RemoveKind::kDirectory));
    }
  }

  SimulatedProcess& node_process_ =
      simulator_.create_host("test-node").start_process(PeerRole::kNode);
  ClusterConnection* connection_ = nullptr;
  InodeId outer_;
  InodeId inner_;
  InodeId file_;
  FsckReport report_;
};

}  // namespace reelfs::admin
