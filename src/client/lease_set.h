#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <map>
#include <optional>
#include <string>

#include "client/client.h"
#include "protocol/lease_operations.h"
#include "runtime/future.h"

namespace reelfs::client {

// Orders the start of a read against the arrival of grants.
using LeaseTick = StrongId<struct LeaseTickTag, uint64_t>;

// The directory leases of one session and one scope: their acquisition, renewal and recall.
class LeaseSet {
 public:
  struct Lease {
    LeaseGrant grant;
    // A read that started at or after this tick saw the state of grant.epochs.
    LeaseTick first_tick;
    TimePoint expiry;
  };

  // `on_invalidated` is called when what was read under a directory's lease may be out of date.
  LeaseSet(Client& client, Route& route, LeaseScope scope,
           std::function<void(InodeId)> on_invalidated);

  [[nodiscard]] LeaseTick get_tick() const { return tick_; }
  // Returns the last grant unless it was recalled. It may have expired, and may yet be renewed.
  [[nodiscard]] const Lease* find_lease(InodeId directory) const;
  // True if the last grant covers the reply to a read that started at `tick`.
  [[nodiscard]] bool covers_read(InodeId directory, LeaseTick tick) const;
  // Returns the lease if it is valid for ClientOptions::recall_delay.
  [[nodiscard]] const Lease* find_lasting_lease(InodeId directory) const;
  // Returns the lease if it is valid now, and renews it in the background if it ends soon.
  const Lease* use_lease(InodeId directory);
  // Notes a read of the name or inode with `key_hash` in a directory that has no lease. If the read
  // repeats an earlier one, starts to acquire the lease and returns true.
  bool record_miss(InodeId directory, uint64_t key_hash);
  // Tries to obtain a valid lease, unless a recent attempt has failed.
  Task<> acquire_lease(InodeId directory);
  // Forgets every lease and its cached data.
  void clear_leases();
  // Gives up all leases for ever, so that no mutation has to wait for their expiry.
  Task<> release_leases();
  [[nodiscard]] size_t get_directory_count() const { return directories_.size(); }

 private:
  struct Directory {
    std::optional<Lease> lease;
    // Set while a request is outstanding and has not been overtaken by a recall.
    std::optional<Future<rpc::Empty>> acquisition;
    LeaseTick acquisition_tick;
    // A Bloom filter of the reads that a lease might have saved.
    uint64_t missed_keys = 0;
    TimePoint next_attempt_time;
    Duration retry_delay{};
  };

  // Returns nothing if no request is outstanding or due.
  std::optional<Future<rpc::Empty>> start_acquisition(InodeId directory, Directory& state);
  Task<> run_acquisition(InodeId directory, LeaseTick tick, Future<rpc::Empty> completion);
  void store_grant(InodeId directory, Directory& state, LeaseGrant grant, TimePoint request_time);
  void revoke_lease(InodeId directory);
  [[nodiscard]] Task<> wait_for_outer_cache() const;
  Task<> poll_recalls(std::string address);

  Client& client_;
  Route& route_;
  LeaseScope scope_;
  std::function<void(InodeId)> on_invalidated_;
  LeaseHolderId holder_;
  LeaseTick tick_;
  bool is_released_ = false;
  absl::flat_hash_map<InodeId, Directory> directories_;
  // For each node that is being polled, the end of the last lease requested through it.
  std::map<std::string, TimePoint> poll_end_times_;
  TaskScope tasks_;
};

}  // namespace reelfs::client
