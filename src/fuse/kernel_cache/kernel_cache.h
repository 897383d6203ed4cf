// Lets the kernel cache leased directories and symbolic links. Repeated requests for a node make
// FillThread look it up, and FillTracker decides the timeouts of that reply.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <fuse_lowlevel.h>

#include <optional>

#include "client/session/session.h"
#include "fuse/kernel_cache/entry_invalidator.h"
#include "fuse/kernel_cache/export_access_watcher.h"
#include "fuse/kernel_cache/fill_thread.h"
#include "fuse/kernel_cache/fill_tracker.h"
#include "fuse/kernel_cache/kernel_cache_mode.h"
#include "fuse/kernel_cache/refill_scheduler.h"
#include "fuse/kernel_cache/working_set.h"

namespace reelfs::fuse {

struct MountState;

class KernelCache final : public client::DependentCache {
 public:
  enum class UseKind : uint8_t { kLookup, kGetattr };

  KernelCache(MountState& state, KernelCacheMode mode) : state_(state), mode_(mode) {}

  // Requires MountState::device.
  void enable_fills();
  // Must follow enable_fills. It waits for requests to this mount.
  Task<> start_fills();
  // Requires that no request remains unanswered, because its caller can hold a directory's lock.
  Task<> stop_fills();
  // No fill begins during a pause.
  void set_paused(bool is_paused) { is_paused_ = is_paused; }
  // Requires a pause. Invalidates all timeouts, and returns true if that is complete.
  bool try_end_timeouts();

  [[nodiscard]] bool has_started() const { return fill_thread_.has_value(); }
  // Makes every walk send a getattr for each directory until the result, which is at least
  // `duration` after the start of this call.
  Task<KernelTime> suspend_all_attributes(Duration duration);
  void start_attribute_invalidations();
  // Must precede a reply of EROFS from an export, so that a later access(2) agrees with it.
  Task<> record_read_only_refusal();

  // Follows each reply without timeouts about the node `id`.
  void record_use(KernelNodeId id, UseKind kind);
  // A listing invalidates the kernel's access time of the directory `id`. The reply to the next
  // stat would end its attribute timeout, unless a fill precedes it.
  void record_listing(KernelNodeId id);
  // Precedes the handling of each lookup of a program.
  void record_search(KernelNodeId directory) {
    if (fill_thread_ && mode_ != KernelCacheMode::kOff) refills_.record_lookup(directory);
  }
  // Precedes the handling of each rename of a program within one directory.
  void record_publish(KernelNodeId directory) { refills_.record_publish(directory); }
  // Fills whatever can be cached of the node `id` and its path.
  void request_fill(KernelNodeId id);
  // Leads to the private clone if there is one, whose use does not make umount fail.
  [[nodiscard]] OwnMount get_own_mount() const;
  // The lookups and getattrs of such a thread must be passed to the next two functions.
  [[nodiscard]] bool owns_thread(pid_t thread_id) const;
  void serve_lookup(fuse_req_t handle, const KernelName& name);
  void serve_getattr(fuse_req_t handle, KernelNodeId id);

  // While it is true, the getattr of a directory must wait before it is served.
  bool has_barrier();
  // None of the functions that wait needs a lock of the kernel, or a server.
  Task<> wait_for_barrier();
  void start_invalidations(std::span<const LeaseKey> keys) override;
  Task<> wait_for_invalidations() override;

  // Ends the timeouts of the attributes of the private directory `id`, and of the names in it.
  Task<> invalidate_searches(KernelNodeId id);

  // Must precede a reply that gives the directory `inode` the name `name`. The kernel moves its
  // dentry first, and resets the entry timeout only afterwards.
  Task<> prepare_directory_reply(InodeId inode, const KernelName& name);

  void transfer_state(auto& archive);

 private:
  struct LeasedValue {
    KernelNodeId node;
    LeaseKey key;
    Attributes attributes;
    // Of an entry; see Fill::permission_key.
    std::optional<LeaseKey> permission_key;
    std::vector<LeaseKey> path_keys;
    // Of an entry in a private directory; see Fill::search_key.
    std::optional<LeaseKey> search_key;
    // True for an entry in a private directory that does not continue that.
    bool is_distinct_child = false;
    // True for attributes whose timeout requires KernelDirectory::withholds_acl.
    bool needs_withheld_acl = false;
  };

  // The request that shows a search of a directory.
  enum class SearchCheck : uint8_t { kNone, kAclRead, kGetattr };

  struct NodeUsage {
    // Indexed by UseKind. After a fill, these are the ends of its timeouts.
    std::array<TimePoint, 2> last_use_times = {TimePoint::min(), TimePoint::min()};
    TimePoint attribute_timeout_end = TimePoint::min();

    void transfer_state(auto& archive);
  };

  struct RunningFill {
    KernelNodeId node;
    // Set if the reply can move the dentry of a directory.
    std::optional<KernelName> name;
    PermissionVersion permission_version;
    TimePoint start_time;
  };

  // The lease can end between two calls.
  [[nodiscard]] const LeasedValues* find_leased_values() const;
  // These return nothing unless the kernel may cache the value now.
  [[nodiscard]] std::optional<LeasedValue> find_cacheable_entry(const KernelName& name) const;
  [[nodiscard]] std::optional<LeasedValue> find_cacheable_attributes(KernelNodeId id) const;
  // Returns the keys of the names of `id` and its ancestors, or nothing if one of them has none.
  [[nodiscard]] std::optional<std::vector<LeaseKey>> find_path_keys(
      KernelNodeId id, const LeasedValues& values) const;
  // These two apply the rules of private_directory.h.
  [[nodiscard]] bool may_cache_distinct_child(KernelNodeId id) const;
  [[nodiscard]] SearchCheck select_search_check(KernelNodeId id, const Permissions& permissions,
                                                const LeasedValues& values) const;
  [[nodiscard]] bool can_check_by_acl_reads(KernelNodeId id) const;
  [[nodiscard]] bool is_cacheable_directory(KernelNodeId id) const;
  [[nodiscard]] bool has_cacheable_name(KernelNodeId id) const;

  NodeUsage& get_usage(KernelNodeId id);
  Task<> run_fills();
  Task<Status> walk_paths(std::vector<FillPath> paths);
  // `cacheable_ids` collects the nodes of a batch for which has_cacheable_name is true.
  std::optional<FillPath> prepare_fill(KernelNodeId id,
                                       absl::flat_hash_set<KernelNodeId>& cacheable_ids);
  // Returns false if the kernel has had to drop the attributes of `id` and its ACL.
  bool update_withheld_acl(KernelNodeId id, const LeasedValue& attributes);
  // Returns the timeout in seconds. `attributes` is reset unless it gets that timeout.
  double begin_fill(KernelNodeId id, const std::optional<LeasedValue>& entry,
                    std::optional<LeasedValue>& attributes);
  // Requires that the kernel has processed the reply of the running fill, if there is one.
  void end_fill(bool has_returned = true);
  void end_rejected_fill();
  void handle_move(KernelNodeId id);
  // Ends the timeouts of the name and the attributes of the directory `id`.
  void invalidate_directory(KernelNodeId id);
  void send_invalidations();
  Task<> run_invalidation(Invalidation invalidation);

  MountState& state_;
  KernelCacheMode mode_;
  FillTracker tracker_;
  EntryInvalidator entry_invalidator_{state_};
  RefillScheduler refills_{state_};
  ExportAccessWatcher export_access_{state_};
  WorkingSet working_set_;
  std::optional<FillThread> fill_thread_;
  std::optional<RunningFill> running_fill_;
  absl::flat_hash_map<KernelNodeId, NodeUsage> usages_;
  TimePoint next_usage_cleanup_time_;
  absl::flat_hash_set<KernelNodeId> due_nodes_;
  // The directories of the running batch whose permissions have been leased since prepare_fill.
  absl::flat_hash_set<InodeId> prepared_directories_;
  KernelTime attribute_suspension_end_ = KernelTime::min();
  bool is_filling_ = false;
  bool is_paused_ = false;
  // Notified when a fill, a batch or an invalidation ends.
  WaitList progress_;
  Semaphore poll_permits_{1};
  TaskScope tasks_;
};

}  // namespace reelfs::fuse
