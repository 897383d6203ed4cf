#include "metadata/operations/peek_handlers.h"

#include "metadata/directory/entry_reads.h"
#include "metadata/directory/partition_manager.h"
#include "metadata/shard_leader.h"
#include "runtime/test_hooks.h"

namespace reelfs::metadata {
namespace {

// The pointer of a directory that has changed more recently is neither cached nor validated late,
// because it would often be stale by then.
constexpr Duration kStableParentAge = 10s;

// Runs `body` after the intents on `claims`. Only a final error waits for confirmation, and
// kWrongShard, from which DirectoryRouter concludes that a partition is damaged.
template <typename Body>
Task<std::invoke_result_t<Body&, storage::View&>> peek_rows(ShardLeader& leader, LockClaims claims,
                                                            Body body) {
  CO_RETURN_IF_ERROR(co_await leader.get_locks().wait_for_intents(std::move(claims)));
  storage::StepReceipt receipt;
  auto result = co_await leader.get_leadership().evaluate_step(std::move(body), &receipt);
  if (has_error(result, ErrorCode::kWrongShard) ||
      (!result.has_value() && !has_transient_error(result))) {
    CO_RETURN_IF_ERROR(co_await leader.get_leadership().confirm_step(receipt));
  }
  co_return result;
}

}  // namespace

Task<Result<rpc::Empty>> probe_shard(ShardLeader& leader, ProbeShardRequest /*request*/) {
  return leader.get_leadership().execute_step([](storage::View&) { return Result<rpc::Empty>(); });
}

Task<Result<EntryState>> peek_entry(ShardLeader& leader, PeekEntryRequest request) {
  LockClaims claims = make_entry_read_claims(request.entry);
  return peek_rows(leader, std::move(claims),
                   [&leader, entry = std::move(request.entry)](storage::View& view) {
                     return load_entry_state(view, leader.get_shard_id(), entry);
                   });
}

Task<Result<InodeSnapshot>> peek_inode(ShardLeader& leader, PeekInodeRequest request) {
  const InodeId inode = request.inode;
  return peek_rows(
      leader, {make_inode_claim(inode)}, [inode](storage::View& view) -> Result<InodeSnapshot> {
        InodeSnapshot snapshot;
        ASSIGN_OR_RETURN(snapshot.row, load_inode(view, inode));
        if (snapshot.row.type != FileType::kDirectory) return snapshot;
        for (const LayoutEntry& entry : load_layout(view, inode)) {
          snapshot.partition_shards.push_back(entry.shard);
        }
        const auto counters = view.get_row<PartitionCounters>(make_counters_key(inode));
        snapshot.is_home_partition_empty = !counters || counters->entry_count == 0;
        return snapshot;
      });
}

Task<Result<DirectoryLayout>> read_directory_layout(ShardLeader& leader,
                                                    GetDirectoryLayoutRequest request) {
  const InodeId directory = request.inode;
  // The caller then learns the new layout as soon as it exists.
  co_await leader.get_partitions().wait_for_split(directory);
  CO_RETURN_IF_ERROR(co_await leader.get_locks().wait_for_intents({make_inode_claim(directory)}));
  co_return co_await leader.get_leadership().execute_step(
      [directory](storage::View& view) -> Result<DirectoryLayout> {
        DirectoryLayout layout;
        if (!view.get_value(make_partition_key(directory))) return layout;
        for (const LayoutEntry& entry : load_layout(view, directory)) {
          layout.push_back({entry.start, entry.shard});
        }
        return layout;
      });
}

Task<Result<ParentPointer>> read_parent(ShardLeader& leader, ReadParentRequest request) {
  const InodeId directory = request.directory;
  CO_RETURN_IF_ERROR(
      co_await leader.get_locks().wait_for_intents({{{LockScope::kParent, directory}}}));
  storage::StepReceipt receipt;
  CO_ASSIGN_OR_RETURN(
      const InodeRow row,
      co_await leader.get_leadership().evaluate_step(
          [&](storage::View& view) { return load_inode(view, directory); }, &receipt));
  // CheckParent would always fail here, and hide the stale pointer that led to this directory.
  if (row.link_count == 0) co_return make_error(ErrorCode::kStaleInode);
  if (row.change_counter != InodeRow().change_counter &&
      leader.get_time() - row.change_time < kStableParentAge &&
      !should_force_path("metadata.parent_assumed_stable")) {
    co_return ParentPointer{row.parent};
  }
  CO_RETURN_IF_ERROR(co_await leader.get_leadership().confirm_step(receipt));
  co_return ParentPointer{row.parent, row.change_counter};
}

Task<Result<RequestHistory>> find_reply(ShardLeader& leader, FindReplyRequest request) {
  return leader.get_leadership().execute_step([&leader, request](storage::View& view) {
    return Result<RequestHistory>(load_request_history(leader, view, request.id));
  });
}

}  // namespace reelfs::metadata
