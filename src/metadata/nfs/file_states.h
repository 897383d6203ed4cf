// The opens and lock states of one client on one inode. No I/O.
#pragma once

#include <vector>

#include "metadata/lock/lock_list.h"
#include "metadata/nfs/messages.h"

namespace reelfs::metadata::nfs {

// The last change of any of these bytes resulted in `sequence` or an earlier one.
struct ChangedRange {
  uint64_t first_byte = 0;
  uint64_t last_byte = 0;
  uint32_t sequence = 0;
};

struct LockState {
  NfsStateId id;
  LockTarget target;
  // The result of the recorded changes. The inode's shard may differ until the front end has
  // repeated or undone an overtaken change.
  file::LockList locks;
  uint32_t overtaken_lock_count = 0;
  // Covers every change since the first with an expected_version, oldest first.
  std::vector<ChangedRange> changed_ranges;
  // These locks have no later recorded change.
  file::LockList overtaken_locks;
  uint32_t running_undo_count = 0;
  uint32_t finished_undo_count = 0;

  [[nodiscard]] bool may_hold_locks() const {
    return !locks.empty() || !overtaken_locks.empty() || running_undo_count > 0;
  }
};

// Linux pads a written page with zeros from its cached size. A lock holder reads the padding, and
// sends it if it has locked the whole file. LOCK returns no attributes, so if that size is old, the
// server refuses an exclusive LOCK, and then calls the open invalid in TEST_STATEID. Linux repeats
// the OPEN for each access mode that it uses, learns the size, and repeats the LOCK.
struct SizeRefresh {
  enum class Phase : uint8_t { kIdle, kLockRefused, kTested, kReopened };

  uint32_t open_number = 0;
  CachedSize cached_size;
  Phase phase = Phase::kIdle;
  // Has the bit `1 << access` for each OPEN since kTested.
  uint32_t reopened_modes = 0;
};

// The methods that fail change nothing, except admit_reopening, and record_lock for an overtaken
// lock.
struct FileStates {
  std::vector<OpenState> opens;
  std::vector<LockState> lock_states;
  // The numbers of the opens that have ever denied access.
  std::vector<uint32_t> reserving_numbers;
  // The open owners that admit_reopening has refused, once for each refusal. From feature
  // version 4.
  std::vector<LockOwnerId> refused_owners;
  // Whether the client has locked the inode since its first open. From feature version 5.
  bool has_used_locks = false;
  // The numbers of the opens for writing that outlasted a lost lock on the inode. Their holder may
  // open the file anew, so until the last has ended, only a state with a present lock may write.
  // From feature version 5.
  std::vector<uint32_t> fenced_numbers;
  // An open without an element has the defaults. From feature version 5.
  std::vector<SizeRefresh> size_refreshes;

  // Fails with kStaleInode without an open, and the first time for each owner. Linux then discards
  // a name that another mount of the machine has removed, but repeats an open through /proc. An
  // open for writing needs another such open, and two refusals. `refusal_count` is the result of
  // count_refusals when the request arrived, so that concurrent refusals count as one.
  Result<rpc::Empty> admit_reopening(const AdmitReopeningRequest& request, size_t refusal_count);
  [[nodiscard]] size_t count_refusals(LockOwnerId owner) const;
  // `has_lost_lock` applies to a reclaim.
  Result<AddOpenResponse> add_open(const AddOpenRequest& request, bool has_lost_lock);
  // Such an OPEN must not fail, because Linux would fail the descriptors of the existing open.
  [[nodiscard]] bool is_refreshing_open(const AddOpenRequest& request) const;
  void advance_size_refresh(const RefreshSizeRequest& request);
  // Follows prepare_lock, and sets target.cached_size. Returns true if it has changed the states.
  bool update_cached_size(const PrepareLockRequest& request, LockTarget& target);
  void fence_writing_opens();
  [[nodiscard]] bool is_fenced() const { return !fenced_numbers.empty(); }
  void undo_open(const AddOpenResponse& added);
  Result<NfsStateId> downgrade_open(const NfsStateId& state, ShareMode mode);
  Result<CloseOpenResponse> close_open(const NfsStateId& state);
  // Returns the share access of an open, or of the open of a lock state, with kWritesAreFenced if
  // that applies. The number 0 stands for the anonymous state id, and is valid only in that case.
  [[nodiscard]] Result<uint32_t> get_share_access(const NfsStateId& state) const;
  // See ListOpensRequest.
  [[nodiscard]] std::vector<OpenState> list_opens(std::optional<uint32_t> state_number) const;
  [[nodiscard]] Result<LockTarget> prepare_lock(const PrepareLockRequest& request) const;
  Result<NfsStateId> record_lock(const RecordLockRequest& request);
  Result<file::LockList> undo_lock(const UndoLockRequest& request);
  Status free_lock_state(const NfsStateId& state);
  // True if an open of the handle with `export_root` has any bit of `share_access`.
  [[nodiscard]] bool has_open(uint32_t share_access, InodeId export_root = {}) const;
  // True if only other handles than the one with `export_root` are open for writing, and no lock
  // was used. A client caches each handle's size separately, so their appends would overlap.
  [[nodiscard]] bool has_other_writer(InodeId export_root) const;
  [[nodiscard]] bool may_hold_locks() const;
  // True if an open with another number than `open` conflicts with it.
  [[nodiscard]] bool has_share_conflict(const OpenState& open) const;
};

}  // namespace reelfs::metadata::nfs
