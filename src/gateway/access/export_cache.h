// Which export contains a directory, without a search. See journal/design/export-cache.md.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <memory>

#include "gateway/access/authorization.h"
#include "gateway/access/parent_pointers.h"
#include "gateway/lease/lease_broker.h"
#include "topology/map_lease.h"

namespace reelfs::gateway {

// A directory changes its export only by a move across an export's root, which first recalls that
// root's LeaseScope::kSubtree key, or fences the broker and waits for its last confirmation to
// expire. A table is therefore current while the broker has held the keys of all its roots since it
// was empty, and is not fenced.
class ExportCache {
 public:
  // The innermost export root around each live directory.
  using Table = absl::flat_hash_map<InodeId, InodeId>;

  ExportCache(ShardRouter& router, LeaseBroker& broker, MapLease& map_lease)
      : router_(router), broker_(broker), map_lease_(map_lease) {}

  // Returns null unless the broker has the keys, and then requests them in the background. An entry
  // is an answer only after confirm_table.
  std::shared_ptr<Table> find_table(const ExportSet& exports);
  // Returns true if a confirmation that has started after `earliest_confirmation` covers `table`.
  // The arrival of a request is such a time, and needs no clock.
  Task<bool> confirm_table(const ExportSet& exports, const Table& table,
                           TimePoint earliest_confirmation);
  // Returns an earlier time than the arrival of a native request, and keeps a later confirmation
  // ready. See rpc::CallContext::clock_agreement_time.
  TimePoint use_recent_confirmation(TimePoint clock_agreement_time);
  // Every read behind the entry must have started after find_table returned `table`.
  void store_entry(Table& table, InodeId directory, InodeId root);
  // Returns the root around the directory of `pointer`, if `table` has that of its parent. It is an
  // answer, and an entry, only after a confirmation that has started after the pointer's read.
  [[nodiscard]] std::optional<InodeId> derive_root(const ExportSet& exports, const Table& table,
                                                   const ParentPointers::Pointer& pointer) const;

  void record_non_directory(InodeId inode);
  [[nodiscard]] bool is_recent_non_directory(InodeId inode);

 private:
  // A forced recovery can undo moves, and reuse inode numbers.
  void clear_after_recovery();
  Task<> request_key(InodeId root);
  Task<> renew_confirmations();

  ShardRouter& router_;
  LeaseBroker& broker_;
  MapLease& map_lease_;
  absl::flat_hash_map<ExportRootList, std::shared_ptr<Table>> tables_;
  // Of the newest table.
  TimePoint table_creation_time_;
  // The entries and roots that were added since tables_ was cleared.
  size_t stored_count_ = 0;
  absl::flat_hash_set<InodeId> recent_non_directories_;
  uint64_t recovery_nonce_ = 0;
  // The roots whose key is being requested, or was recently refused.
  absl::btree_set<InodeId> requested_roots_;
  // After a confirmation has failed, no request waits for one until this time.
  TimePoint next_wait_time_ = TimePoint::min();
  TimePoint renewal_end_time_;
  TaskScope renewals_;
  TaskScope key_requests_;
};

}  // namespace reelfs::gateway
