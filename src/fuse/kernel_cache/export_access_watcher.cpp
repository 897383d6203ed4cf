#include "fuse/kernel_cache/export_access_watcher.h"

#include "fuse/mount_point.h"
#include "fuse/mount_state.h"
#include "protocol/export_operations.h"

namespace reelfs::fuse {
namespace {

// Each check is a request to the shard of the export's root.
constexpr Duration kWriteAccessCheckInterval = kWriteAccessLifetime - 2 * kLeaseDuration;

// The options of the superblock are the last field.
bool is_superblock_read_only(dev_t device) {
  const std::string line = find_mount_table_line(device).value_or("");
  return line.substr(line.rfind(' ') + 1).starts_with("ro,");
}

}  // namespace

bool ExportAccessWatcher::permits_attribute_timeouts() const {
  client::Session& session = *state_.sessions.find_current_session();
  const client::SessionLease& lease = session.get_cache().get_lease();
  // Before feature version 5, which adds the registration, a change of exports need not wait.
  return !session.may_have_export() ||
         (lease.get_registration() && lease.get_expiry() <= agreement_expiry_);
}

void ExportAccessWatcher::start_check_if_due() {
  if (get_loop().get_time() < next_check_time_) return;
  next_check_time_ = TimePoint::max();
  tasks_.spawn_task(check_write_access());
}

void ExportAccessWatcher::record_refusal() {
  ++refusal_count_;
  agreement_expiry_ = TimePoint::min();
  state_.kernel_cache.start_attribute_invalidations();
}

Task<> ExportAccessWatcher::check_write_access() {
  const std::shared_ptr<client::Session> session = state_.sessions.find_current_session();
  const TimePoint send_time = get_loop().get_time();
  if (session && session->may_have_export()) {
    const uint64_t refusal_count = refusal_count_;
    const Status access = co_await session->check_access({}, kRootInode, kAccessWrite);
    // kAccessDenied concerns the root's mode. After any other error the last result remains.
    bool is_agreed = access || has_error(access, ErrorCode::kAccessDenied);
    if (has_error(access, ErrorCode::kReadOnly)) {
      is_agreed = co_await run_blocking(state_.inspection_pool,
                                        std::bind_front(is_superblock_read_only, state_.device));
      if (!is_agreed) record_refusal();
    }
    if (is_agreed && refusal_count == refusal_count_)
      agreement_expiry_ = send_time + kWriteAccessLifetime;
    // This shows whether the credential has an export.
    static_cast<void>(co_await session->refresh_root_squashing());
  }
  next_check_time_ = send_time + kWriteAccessCheckInterval;
}

}  // namespace reelfs::fuse
