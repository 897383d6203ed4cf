#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <functional>
#include <utility>
#include <vector>

#include "metadata/nfs/ended_boot_table.h"
#include "metadata/nfs/file_states.h"
#include "metadata/nfs/reclaim_table.h"
#include "metadata/session/session_registry.h"
#include "runtime/task.h"
#include "storage/view.h"

namespace reelfs::metadata {
class LeaderContext;
}

namespace reelfs::metadata::nfs {

// The opens and lock states of the NFS clients whose home is this shard. Opens that deny access are
// rare, so they pay for the check of share reservations: they mark their inode at every home shard,
// and only the opens of a marked inode are compared with those of the other shards.
class OpenTable {
 public:
  // See ClientTable::find_boot.
  using BootFinder = std::function<std::optional<BootId>(SessionId)>;

  OpenTable(LeaderContext& leader, const session::SessionRegistry& registry, ReclaimTable& reclaims,
            const EndedBootTable& ended_boots, BootFinder find_boot)
      : leader_(leader),
        registry_(registry),
        reclaims_(reclaims),
        ended_boots_(ended_boots),
        find_boot_(std::move(find_boot)) {}

  Task<Status> load_indexes();
  // Runs in the step that erases the states of a client on an inode, after its last read.
  using PurgeCallback = std::function<void(storage::View&, SessionId, InodeId, const FileStates&)>;
  // Erases the opens of the clients that have ended.
  Task<Status> purge_opens(PurgeCallback on_purge);
  // Erases the marks of the clients, of any home shard, that have ended.
  Task<Status> purge_reservations();

  [[nodiscard]] bool has_opens(SessionId client) const { return file_counts_.contains(client); }
  // Appends the open inodes of `inode_shard`, including those whose open is not yet committed.
  void list_held_inodes(ShardId inode_shard, std::vector<InodeId>& inodes) const;

  Task<Result<AddOpenResponse>> handle_request(AddOpenRequest request);
  Task<Result<AddOpenResponse>> handle_request(FailOpenRequest request);
  Task<Result<rpc::Empty>> handle_request(FenceOpensRequest request);
  Task<Result<rpc::Empty>> handle_request(RefreshSizeRequest request);
  Task<Result<bool>> handle_request(IsRefreshingOpenRequest request);
  Task<Result<rpc::Empty>> handle_request(AdmitReopeningRequest request);
  Task<Result<bool>> handle_request(CheckShareRequest request);
  Task<Result<rpc::Empty>> handle_request(ResolveShareCheckRequest request);
  Task<Result<rpc::Empty>> handle_request(ReleaseShareRequest request);
  Task<Result<NfsStateId>> handle_request(DowngradeOpenRequest request);
  Task<Result<CloseOpenResponse>> handle_request(CloseOpenRequest request);
  Task<Result<CheckStatesRequest::Response>> handle_request(CheckStatesRequest request);
  Task<Result<LockTarget>> handle_request(PrepareLockRequest request);
  Task<Result<NfsStateId>> handle_request(RecordLockRequest request);
  Task<Result<file::LockList>> handle_request(UndoLockRequest request);
  Task<Result<rpc::Empty>> handle_request(FreeStateRequest request);
  Task<Result<std::vector<InodeId>>> handle_request(FindHeldInodesRequest request);
  Task<Result<bool>> handle_request(HasOpenRequest request);
  Task<Result<std::vector<OpenState>>> handle_request(ListOpensRequest request);

 private:
  using Hold = std::pair<InodeId, SessionId>;
  // An inode and the number of an open's state.
  using Reservation = std::pair<InodeId, uint32_t>;

  FileStates load_states(storage::View& view, const Hold& hold) const;
  void index_share_modes(const Hold& hold, const FileStates& states);
  [[nodiscard]] bool has_share_conflict(storage::View& view, const OpenState& open) const;
  void store_states(storage::View& view, const Hold& hold, const FileStates& states);
  // Applies `change`, a function Result<T>(View&, FileStates&), exactly once.
  template <typename Change>
  Task<std::invoke_result_t<Change&, storage::View&, FileStates&>> change_states(RequestId id,
                                                                                 InodeId inode,
                                                                                 Change change);
  // Returns `result`, or NFS4ERR_IO for a fenced state. After NFS4ERR_BAD_STATEID, Linux would open
  // the file anew.
  template <typename T>
  Result<T> apply_fence(storage::View& view, SessionId client, const NfsStateId& state,
                        Result<T> result) const;
  [[nodiscard]] bool is_reserved(InodeId inode) const;

  LeaderContext& leader_;
  const session::SessionRegistry& registry_;
  ReclaimTable& reclaims_;
  const EndedBootTable& ended_boots_;
  BootFinder find_boot_;
  // The keys of the rows, as proposed. An open therefore never reads the disk for an absent row.
  absl::btree_set<Hold> holds_;
  // Subsets of holds_, so that a share check reads only the rows that can conflict.
  absl::btree_set<Hold> writing_holds_;
  absl::btree_set<Hold> read_denying_holds_;
  absl::btree_set<Hold> write_denying_holds_;
  absl::btree_map<SessionId, size_t> file_counts_;
  absl::btree_map<Reservation, SessionId> reservations_;
};

}  // namespace reelfs::metadata::nfs
