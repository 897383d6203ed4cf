#include "controller/commands/snapshot_coordinator.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <bitset>

#include "metadata/messages.h"
#include "metadata/snapshot/messages.h"
#include "runtime/backoff.h"
#include "runtime/test_hooks.h"
#include "runtime/wait_for_all.h"
#include "topology/snapshot_schedule.h"

namespace reelfs::controller {
namespace {

// No further attempt starts after this time.
constexpr Duration kSnapshotCreationTimeout = 20s;
// New cross-shard changes wait while the shards end their intents. That takes several commits, so
// the timeout doubles with each attempt.
constexpr Duration kFirstDrainTimeout = 400ms;
constexpr Duration kMaximumDrainTimeout = 1600ms;
constexpr Duration kSchedulePollInterval = 5s;
constexpr Duration kMinimumScheduleInterval = 1min;
constexpr size_t kMaximumScheduleNameLength = 200;
constexpr size_t kMaximumScheduleCount = 16;
// The current interval, and the previous one for a next leader whose clock is behind.
constexpr size_t kRetiredNameCount = 2;

Status check_snapshot_name(std::string_view name, size_t maximum_length) {
  if (check_name(name) && name.size() <= maximum_length) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "the name must be a file name of at most {} bytes, without '/'",
                    maximum_length);
}

Status add_schedule(SnapshotCatalog& catalog, SnapshotSchedule schedule) {
  RETURN_IF_ERROR(check_snapshot_name(schedule.name, kMaximumScheduleNameLength));
  std::erase_if(catalog.schedules, [&](const auto& other) { return other.name == schedule.name; });
  catalog.schedules.push_back(schedule);
  size_t retained_count = 0;
  for (const SnapshotSchedule& other : catalog.schedules) retained_count += other.retained_count;
  if (schedule.interval < kMinimumScheduleInterval || schedule.retained_count == 0) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "a schedule needs an interval of at least a minute, and must keep at least one snapshot");
  }
  if (retained_count < kMaximumSnapshotCount && catalog.schedules.size() <= kMaximumScheduleCount)
    return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "at most {} schedules can keep at most {} snapshots together",
                    kMaximumScheduleCount, kMaximumSnapshotCount - 1);
}

// Prevents a schedule from creating the name of `snapshot` again, with later content.
void retire_name(SnapshotCatalog& catalog, const SnapshotInfo& snapshot) {
  if (snapshot.schedule_name.empty()) return;
  std::vector<SnapshotInfo>& retired = catalog.retired_snapshots;
  retired.insert(std::ranges::upper_bound(retired, snapshot.epoch, {}, &SnapshotInfo::epoch),
                 snapshot);
  const auto limit_count = [&](size_t limit, auto is_counted) {
    if (static_cast<size_t>(std::ranges::count_if(retired, is_counted)) > limit)
      retired.erase(std::ranges::find_if(retired, is_counted));
  };
  limit_count(kRetiredNameCount, [&](const SnapshotInfo& other) {
    return other.schedule_name == snapshot.schedule_name;
  });
  limit_count(kRetiredNameCount * kMaximumScheduleCount, [&](const SnapshotInfo& other) {
    return std::ranges::count(catalog.schedules, other.schedule_name, &SnapshotSchedule::name) == 0;
  });
}

void erase_snapshot(ClusterMap& map, std::string name) {
  const SnapshotInfo* const erased = map.snapshot_catalog.find_snapshot(name);
  if (erased != nullptr) {
    retire_name(map.snapshot_catalog, *erased);
    map.snapshot_catalog.released_tags.push_back(erased->tag);
  }
  std::erase_if(map.snapshot_catalog.snapshots,
                [&](const SnapshotInfo& snapshot) { return snapshot.name == name; });
}

void remove_expired_snapshots(ClusterMap& map, const std::string& schedule_name) {
  SnapshotCatalog& catalog = map.snapshot_catalog;
  const auto schedule =
      std::ranges::find(catalog.schedules, schedule_name, &SnapshotSchedule::name);
  if (schedule == catalog.schedules.end()) return;
  auto& snapshots = catalog.snapshots;
  while (std::ranges::count(snapshots, schedule_name, &SnapshotInfo::schedule_name) >
         schedule->retained_count) {
    erase_snapshot(map,
                   std::ranges::find(snapshots, schedule_name, &SnapshotInfo::schedule_name)->name);
  }
}

// Returns the tag that has been unused for the longest time, because clients can still have the
// inode numbers of a deleted snapshot.
SnapshotTag choose_tag(const SnapshotCatalog& catalog) {
  std::bitset<kSnapshotDirectoryTag.value> known_tags;
  for (const SnapshotInfo& snapshot : catalog.snapshots) known_tags.set(snapshot.tag.value);
  for (const SnapshotTag tag : catalog.released_tags) known_tags.set(tag.value);
  SnapshotTag tag = catalog.last_tag;
  for (size_t count = 1; count < known_tags.size(); ++count) {
    tag = tag.get_next() == kSnapshotDirectoryTag ? SnapshotTag(1) : tag.get_next();
    if (!known_tags.test(tag.value)) return tag;
  }
  return catalog.released_tags.front();
}

// A schedule that has all the snapshots that it keeps replaces one.
Status check_snapshot_count(const SnapshotCatalog& catalog, const std::string& schedule_name) {
  const auto schedule =
      std::ranges::find(catalog.schedules, schedule_name, &SnapshotSchedule::name);
  if (catalog.snapshots.size() < kMaximumSnapshotCount ||
      (schedule != catalog.schedules.end() &&
       std::ranges::count(catalog.snapshots, schedule_name, &SnapshotInfo::schedule_name) >=
           schedule->retained_count))
    return {};
  return make_error(ErrorCode::kNoSpace, "the cluster has the maximum of {} snapshots",
                    kMaximumSnapshotCount);
}

Status abandon_attempt(ClusterMap& map) {
  map.snapshot_catalog.has_pending_attempt = false;
  return {};
}

}  // namespace

Task<Status> SnapshotCoordinator::create_snapshot(CreateSnapshotRequest request,
                                                  std::string schedule_name) {
  CO_RETURN_IF_ERROR(check_snapshot_name(request.name, kMaximumNameLength));
  const TimePoint deadline = get_loop().get_time() + kSnapshotCreationTimeout;
  const Semaphore::Permit permit = co_await creation_mutex_.acquire();
  if (const std::optional<Status> outcome = find_outcome_(request.command)) co_return *outcome;
  Status status = co_await repeat_attempts(request, std::move(schedule_name), deadline);
  // A success was recorded with the snapshot.
  if (status) co_return status;
  co_return co_await run_command(request.command, [&](ClusterMap& /*map*/) { return status; });
}

Task<Status> SnapshotCoordinator::repeat_attempts(CreateSnapshotRequest request,
                                                  std::string schedule_name, TimePoint deadline) {
  if (const SnapshotInfo* existing = get_map_().snapshot_catalog.find_snapshot(request.name)) {
    if (request.command == CommandId() && existing->epoch > request.known_epoch) co_return Status();
    co_return make_error(ErrorCode::kAlreadyExists, "a snapshot of that name exists");
  }
  CO_RETURN_IF_ERROR(check_snapshot_count(get_map_().snapshot_catalog, schedule_name));
  // The changes that one attempt has delayed finish before the next.
  Backoff backoff(500ms, 2s);
  Backoff drain_timeouts(kFirstDrainTimeout, kMaximumDrainTimeout);
  while (true) {
    Status status = co_await attempt_snapshot(
        request.command, {.name = request.name, .schedule_name = schedule_name},
        drain_timeouts.take_delay());
    if (status) co_return status;
    record_coverage("snapshot.attempt_failed");
    CO_RETURN_IF_ERROR(co_await run_command(CommandId(), abandon_attempt));
    if (get_loop().get_time() >= deadline) {
      co_return make_error(ErrorCode::kIoError, "no attempt succeeded within {} s: {}",
                           kSnapshotCreationTimeout / 1s, describe_error(status.error()));
    }
    co_await sleep_for(backoff.take_delay());
  }
}

template <typename Request>
Task<Status> SnapshotCoordinator::call_shards(Request request, Duration timeout) {
  std::vector<Task<Result<typename Request::Response>>> calls;
  for (const ShardInfo& shard : get_map_().shards) {
    if (!shard.is_abandoned) calls.push_back(router_.call_leader(shard.id, request, timeout));
  }
  for (const auto& result : co_await wait_for_all(std::move(calls))) CO_RETURN_IF_ERROR(result);
  co_return Status();
}

Task<Status> SnapshotCoordinator::enter_barrier(const SnapshotInfo& snapshot,
                                                Duration drain_timeout) {
  namespace barrier = metadata::snapshot;
  const auto describe_timeout = [](std::string_view step, Duration timeout, Status status) {
    if (!has_error(status, ErrorCode::kUnavailable)) return status;
    return Status(make_error(ErrorCode::kUnavailable, "a shard did not {} within {} ms: {}", step,
                             timeout / 1ms, status.error().message));
  };
  if (get_map_().feature_version >= kFeatureVersion5) {
    CO_RETURN_IF_ERROR(describe_timeout(
        "end its cross-shard transactions", drain_timeout,
        co_await call_shards(
            barrier::EnterBarrierRequest{snapshot.epoch, snapshot.tag, drain_timeout},
            drain_timeout)));
  }
  co_return describe_timeout(
      "enter the barrier", barrier::kMaximumSuspension,
      co_await call_shards(barrier::EnterBarrierRequest{snapshot.epoch, snapshot.tag},
                           barrier::kMaximumSuspension));
}

Task<Status> SnapshotCoordinator::attempt_snapshot(CommandId command, SnapshotInfo snapshot,
                                                   Duration drain_timeout) {
  namespace barrier = metadata::snapshot;
  // Finds the leaders and connects to them, and spares the clients a barrier that cannot succeed.
  CO_RETURN_IF_ERROR(co_await call_shards(metadata::ProbeShardRequest(), kDefaultShardTimeout));
  uint64_t recovery_nonce = 0;
  CO_RETURN_IF_ERROR(co_await run_command(CommandId(), [&](ClusterMap& map) {
    recovery_nonce = map.recovery_nonce;
    snapshot.has_correct_link_counts =
        map.feature_version >= kFeatureVersion5 && !map.awaits_link_repair;
    SnapshotCatalog& catalog = map.snapshot_catalog;
    snapshot.epoch = catalog.last_epoch = catalog.last_epoch.get_next();
    snapshot.tag = choose_tag(catalog);
    catalog.has_pending_attempt = true;
    return Status();
  }));
  const size_t shard_count = get_map_().shards.size();
  const Status entry_status = co_await enter_barrier(snapshot, drain_timeout);
  snapshot.creation_time = get_time();
  const Status exit_status =
      co_await call_shards(barrier::LeaveBarrierRequest{snapshot.epoch},
                           entry_status ? kDefaultShardTimeout : barrier::kMaximumSuspension);
  CO_RETURN_IF_ERROR(entry_status);
  CO_RETURN_IF_ERROR(exit_status);
  co_return co_await run_command(command, [&](ClusterMap& map) -> Status {
    SnapshotCatalog& catalog = map.snapshot_catalog;
    if (map.shards.size() != shard_count || catalog.has_epoch_ended(snapshot.epoch)) {
      return make_error(ErrorCode::kConflict, "shards were added during the barrier");
    }
    RETURN_IF_ERROR(check_snapshot_count(catalog, snapshot.schedule_name));
    snapshot.shard_count = shard_count;
    snapshot.has_correct_link_counts &= map.recovery_nonce == recovery_nonce;
    catalog.has_pending_attempt = false;
    catalog.last_tag = snapshot.tag;
    std::erase(catalog.released_tags, snapshot.tag);
    // The export of a deleted snapshot would serve this one.
    std::erase_if(map.exports, [&](const Export& entry) {
      return get_snapshot_tag(entry.root) == snapshot.tag;
    });
    catalog.snapshots.push_back(snapshot);
    remove_expired_snapshots(map, snapshot.schedule_name);
    return {};
  });
}

Task<Status> SnapshotCoordinator::change_catalog(ChangeSnapshotsRequest request) {
  co_return co_await run_command(
      request.command,
      [&](ClusterMap& map) -> Status {
        SnapshotCatalog& catalog = map.snapshot_catalog;
        erase_snapshot(map, request.deleted_snapshot);
        std::erase_if(catalog.schedules, [&](const auto& schedule) {
          return schedule.name == request.removed_schedule;
        });
        return request.added_schedule ? add_schedule(catalog, *request.added_schedule) : Status();
      },
      CommandStage::kReceived);
}

void SnapshotCoordinator::record_recovery_time(ClusterMap& map) const {
  map.snapshot_catalog.recovery_time = get_time();
}

Task<> SnapshotCoordinator::run_schedules() {
  if (get_map_().snapshot_catalog.has_pending_attempt) {
    const Semaphore::Permit permit = co_await creation_mutex_.acquire();
    static_cast<void>(co_await run_command(CommandId(), abandon_attempt));
  }
  while (true) {
    co_await sleep_for(kSchedulePollInterval);
    for (const SnapshotSchedule& schedule : std::vector(get_map_().snapshot_catalog.schedules)) {
      const WallTime time = get_time();
      if (is_interval_served(get_map_().snapshot_catalog, schedule, time)) continue;
      const std::string name = make_scheduled_name(schedule, time);
      // An existing snapshot of this name is a success.
      if (const Status status = co_await create_snapshot({name}, schedule.name); !status) {
        spdlog::warn("a scheduled snapshot failed: {}", describe_error(status.error()));
      }
    }
  }
}

}  // namespace reelfs::controller
