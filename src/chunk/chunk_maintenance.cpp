#include "chunk/chunk_maintenance.h"

#include <boost/pfr/core.hpp>
#include <list>

#include "chunk/maintenance/anti_entropy.h"
#include "chunk/maintenance/compactor.h"
#include "chunk/maintenance/digest_poll.h"
#include "chunk/maintenance/garbage_collector.h"
#include "chunk/maintenance/scrubber.h"
#include "chunk/maintenance/segment_poller.h"
#include "chunk/validation.h"

namespace reelfs::chunk {
namespace {

struct DiskMaintenance {
  explicit DiskMaintenance(MaintenanceContext disk_context)
      : context(std::move(disk_context)),
        repairer(context),
        anti_entropy(context, repairer),
        collector(context) {}

  void handle_message(const GarbageHintMessage& message) { collector.add_hints(message.chunks); }
  void handle_message(const RepairHintMessage& message) { repairer.add_suspect(message.chunk); }

  Task<Result<rpc::Empty>> handle_request(ScheduleRepairRequest /*request*/) {
    anti_entropy.schedule_round();
    co_return rpc::Empty();
  }

  Task<Result<std::vector<ChunkGroupId>>> handle_request(FindIncompleteGroupsRequest request) {
    co_await segment_poller.wait_for_check();
    repairer.collect_damaged_chunks();
    co_return co_await anti_entropy.find_incomplete_groups(std::move(request));
  }

  Task<Result<ChunkList>> handle_request(FindMissingChunksRequest request) const {
    CO_RETURN_IF_ERROR(check_list_length(request.chunks.size()));
    co_return co_await context.store.find_missing_chunks(std::move(request.chunks));
  }

  Task<Result<ChunkList>> handle_request(FindUndeletedChunksRequest request) {
    CO_RETURN_IF_ERROR(check_list_length(request.chunks.size()));
    CO_ASSIGN_OR_RETURN(UndeletedChunks found,
                        co_await context.store.find_undeleted_chunks(std::move(request.chunks)));
    collector.add_hints(found.stored_chunks);
    std::ranges::copy(found.unflushed_chunks, std::back_inserter(found.stored_chunks));
    co_return std::move(found.stored_chunks);
  }

  void start_tasks() {
    tasks.spawn_task(anti_entropy.run_rounds_forever());
    tasks.spawn_task(repairer.repair_suspects_forever());
    tasks.spawn_task(repairer.verify_segments_forever());
    tasks.spawn_task(segment_poller.check_segments_forever());
    tasks.spawn_task(collector.check_candidates_forever());
    tasks.spawn_task(collector.track_segments_forever());
    tasks.spawn_task(collector.recheck_when_due());
    tasks.spawn_task(scrub_forever(context));
    tasks.spawn_task(compact_forever(context.store, context.options));
    tasks.spawn_task(measure_space_forever());
  }

  // Other programs change the available space too, as do the log and the key-value store.
  Task<> measure_space_forever() const {
    const Duration period = context.options.poll_period;
    while (true) {
      // Each measurement of a data disk needs a thread, so they must not coincide.
      co_await sleep_for(context.own_target.disk == kMetadataDisk
                             ? period / 4
                             : period + Duration(get_loop().generate_random() % period.count()));
      static_cast<void>(co_await context.store.refresh_usage());
    }
  }

  MaintenanceContext context;
  CopyRepairer repairer;
  AntiEntropy anti_entropy;
  GarbageCollector collector;
  SegmentPoller segment_poller{context};
  TaskScope tasks;
};

}  // namespace

struct ChunkMaintenance::Components {
  Result<DiskMaintenance*> find_disk(DiskIndex disk) {
    ASSIGN_OR_RETURN(ChunkStore* const store, stores.find_store(disk));
    DiskMaintenance*& maintenance = active_disks[{disk, store}];
    if (maintenance == nullptr) {
      maintenance = &disks.emplace_back(
          MaintenanceContext{router, peers, {peers.get_own_node(), disk}, *store, options});
      maintenance->start_tasks();
    }
    return maintenance;
  }

  Task<> follow_stores_forever() {
    while (true) {
      for (auto entry = active_disks.begin(); entry != active_disks.end();) {
        const bool is_serving = stores.find_store(entry->first.first) == entry->first.second;
        if (!is_serving) entry->second->tasks.cancel_tasks();
        entry = is_serving ? std::next(entry) : active_disks.erase(entry);
      }
      for (const auto& [disk, store] : stores.list_stores()) static_cast<void>(find_disk(disk));
      co_await sleep_for(options.poll_period);
    }
  }

  Task<> poll_digests_forever() {
    while (true) {
      co_await sleep_for(options.repair_period);
      GroupsByDisk groups_by_disk =
          co_await find_differing_groups(peers, stores, options.call_timeout);
      for (auto& [index, groups] : groups_by_disk) {
        if (const auto disk = find_disk(index))
          (*disk)->anti_entropy.schedule_groups(std::move(groups));
      }
    }
  }

  template <typename Message>
  void register_message() {
    router.get_endpoint().register_message_handler<Message>(
        PeerRole::kNode, [this](const Message& message, rpc::CallContext) {
          if (const auto disk = find_disk(message.disk)) (*disk)->handle_message(message);
        });
  }

  template <typename Request>
  void register_request(PeerRole minimum_role) {
    router.get_endpoint().register_handler<Request>(
        minimum_role,
        [this](Request request, rpc::CallContext) { return dispatch_request(std::move(request)); });
  }

  template <typename Request>
  Task<Result<typename Request::Response>> dispatch_request(Request request) {
    CO_ASSIGN_OR_RETURN(DiskMaintenance* const disk, find_disk(request.disk));
    co_return co_await disk->handle_request(std::move(request));
  }

  ShardRouter& router;
  Peers peers;
  const ChunkStoreSet& stores;
  MaintenanceOptions options;
  // Those of closed stores stay, for their counters and the requests in progress.
  std::list<DiskMaintenance> disks;
  std::map<std::pair<DiskIndex, ChunkStore*>, DiskMaintenance*> active_disks;
  TaskScope tasks;
};

ChunkMaintenance::ChunkMaintenance(ShardRouter& router, const ClusterMapHolder& map_holder,
                                   NodeId own_node, const ChunkStoreSet& stores,
                                   const MaintenanceOptions& options)
    : components_(new Components{router,
                                 Peers(router.get_endpoint(), map_holder, own_node,
                                       get_maintenance_lane(map_holder.get_map())),
                                 stores, options}) {
  components_->register_message<GarbageHintMessage>();
  components_->register_message<RepairHintMessage>();
  components_->register_request<ScheduleRepairRequest>(PeerRole::kNode);
  components_->register_request<FindMissingChunksRequest>(PeerRole::kAdministrator);
  components_->register_request<FindUndeletedChunksRequest>(PeerRole::kNode);
  components_->register_request<FindIncompleteGroupsRequest>(PeerRole::kAdministrator);
  components_->tasks.spawn_task(components_->follow_stores_forever());
  components_->tasks.spawn_task(components_->poll_digests_forever());
}

ChunkMaintenance::~ChunkMaintenance() = default;

MaintenanceCounters ChunkMaintenance::get_counters() const {
  std::array<uint64_t, boost::pfr::tuple_size_v<MaintenanceCounters>> sums{};
  for (const DiskMaintenance& disk : components_->disks) {
    boost::pfr::for_each_field(disk.context.counters,
                               [&](uint64_t value, size_t index) { sums.at(index) += value; });
  }
  MaintenanceCounters counters;
  boost::pfr::for_each_field(counters,
                             [&](uint64_t& value, size_t index) { value = sums.at(index); });
  return counters;
}

}  // namespace reelfs::chunk
