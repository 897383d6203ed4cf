#pragma once

#include <functional>
#include <span>
#include <string>

#include "client/client.h"
#include "protocol/leased_values.h"

namespace reelfs::client {

using RecallHandler = std::function<void(std::span<const LeaseKey>)>;

// Holds copies of a session's leased values, as the kernel does for a mount. It must not use a copy
// after the SessionLease::get_expiry of the time at which it made that copy.
class DependentCache {
 public:
  virtual ~DependentCache() = default;
  // Follows the erasure of `keys` from the session's values.
  virtual void start_invalidations(std::span<const LeaseKey> keys) = 0;
  // Returns when the invalidations that have been started are complete. It waits for no server.
  virtual Task<> wait_for_invalidations() = 0;
};

// The lease of one session at one gateway. It is renewed only while it is used, and erases
// recalled keys from the session's values.
class SessionLease {
 public:
  // `before_recall` precedes the erasure of recalled keys, and `on_recalled` follows every erasure.
  SessionLease(Client& client, Route& route, LeasedValues& values, RecallHandler before_recall,
               RecallHandler on_recalled);
  SessionLease(const SessionLease&) = delete;
  SessionLease& operator=(const SessionLease&) = delete;
  ~SessionLease() { client_.get_recall_listeners().erase(holder_.epoch); }

  // Returns whether the lease is valid now, and renews it in the background if it ends soon.
  bool use_lease();
  // Like use_lease, but waits for the renewal of an expired lease. After true, the values may be
  // used until the caller's operation ends, because each was current at some time during it.
  Task<bool> acquire_lease();
  // Renews the lease however long it still lasts, and waits up to `timeout` for that.
  Task<> renew_early(Duration timeout);
  // False if a recall may have overtaken `grant`, which was requested for `holder`.
  [[nodiscard]] bool is_grant_current(LeaseHolder holder, const LeaseGrant& grant) const;
  void erase_all_values() { erase_keys(values_.list_keys()); }
  // Gives up the lease for ever, so that no mutation has to wait for its expiry.
  Task<> release_lease();

  void set_dependent_cache(DependentCache& cache) { dependent_cache_ = &cache; }
  // Must precede every message that gives up an erased key.
  Task<> wait_for_invalidations();

  [[nodiscard]] LeaseHolder get_holder() const { return holder_; }
  [[nodiscard]] std::optional<LeaseRegistration> get_registration() const { return registration_; }
  [[nodiscard]] TimePoint get_expiry() const { return expiry_; }

 private:
  void start_renewal();
  Task<> renew_lease();
  // Tries further gateways while they are unreachable.
  Task<Result<RecallBatch>> send_renewal();
  rpc::Channel& get_gateway_channel();
  [[nodiscard]] bool is_gateway_suspected() const;
  void apply_recalls(const RecallBatch& batch);
  void erase_keys(std::span<const LeaseKey> keys);
  Task<> acknowledge_recalls();
  Task<> release_holder(rpc::Channel& channel, LeaseHolder holder);
  Task<> release_at_registry(ReleaseLeaseRequest request);
  // Moves the lease when its gateway fails, also without calls, since changes wait for its release.
  Task<> watch_gateway();

  Client& client_;
  Route& route_;
  LeasedValues& values_;
  RecallHandler before_recall_;
  RecallHandler on_recalled_;
  DependentCache* dependent_cache_ = nullptr;
  bool is_enabled_;
  LeaseHolder holder_;
  // To the gateway that issued holder_.epoch.
  rpc::Channel* epoch_channel_ = nullptr;
  std::optional<LeaseRegistration> registration_;
  bool is_watching_gateway_ = false;
  TimePoint expiry_ = TimePoint::min();
  // From this time on, a renewal goes to the route's best node instead of the current gateway.
  TimePoint follow_route_time_ = TimePoint::min();

  bool is_renewing_ = false;
  TimePoint next_renewal_time_ = TimePoint::min();
  // How long calls wait for the next renewal, and until when they wait for the running one.
  Duration renewal_wait_;
  TimePoint renewal_wait_end_;
  WaitList renewal_completions_;

  uint64_t applied_count_ = 0;
  // The recalls that dependent_cache_ has applied too, and that may be acknowledged.
  uint64_t completed_count_ = 0;
  TaskScope tasks_;
};

}  // namespace reelfs::client
