#include "chunk/chunk_maintenance.h"

#include "chunk/maintenance/anti_entropy.h"
#include "chunk/maintenance/compactor.h"
#include "chunk/maintenance/garbage_collector.h"
#include "chunk/maintenance/scrubber.h"
#include "chunk/validation.h"

namespace reelfs::chunk {

struct ChunkMaintenance::Components {
  explicit Components(const MaintenanceContext& node_context)
      : context(node_context),
        repairer(context),
        anti_entropy(context, repairer),
        collector(context) {}

  void register_handlers(rpc::Endpoint& endpoint) {
    endpoint.register_message_handler<GarbageHintMessage>(
        PeerRole::kNode, [this](const GarbageHintMessage& message, rpc::CallContext) {
          collector.add_hints(message.chunks);
        });
    endpoint.register_message_handler<RepairHintMessage>(
        PeerRole::kNode, [this](RepairHintMessage message, rpc::CallContext) {
          repairer.add_suspect(message.chunk);
        });
    endpoint.register_handler<ScheduleRepairRequest>(
        PeerRole::kNode,
        [this](ScheduleRepairRequest, rpc::CallContext) { return schedule_repair(); });
    endpoint.register_handler<FindUndeletedChunksRequest>(
        PeerRole::kNode, [this](FindUndeletedChunksRequest request, rpc::CallContext) {
          return find_undeleted_chunks(std::move(request.chunks));
        });
    endpoint.register_handler<FindIncompleteGroupsRequest>(
        PeerRole::kAdministrator, [this](FindIncompleteGroupsRequest request, rpc::CallContext) {
          return anti_entropy.find_incomplete_groups(std::move(request));
        });
  }

  Task<Result<rpc::Empty>> schedule_repair() {
    anti_entropy.schedule_round();
    co_return rpc::Empty();
  }

  Task<Result<ChunkList>> find_undeleted_chunks(ChunkList chunks) {
    CO_RETURN_IF_ERROR(check_list_length(chunks.size()));
    CO_ASSIGN_OR_RETURN(UndeletedChunks found,
                        co_await context.store.find_undeleted_chunks(std::move(chunks)));
    collector.add_hints(found.stored_chunks);
    std::ranges::copy(found.unflushed_chunks, std::back_inserter(found.stored_chunks));
    co_return std::move(found.stored_chunks);
  }

  void start_tasks() {
    tasks.spawn_task(anti_entropy.run_rounds_forever());
    tasks.spawn_task(repairer.repair_suspects_forever());
    tasks.spawn_task(collector.check_candidates_forever());
    tasks.spawn_task(collector.track_segments_forever());
    tasks.spawn_task(collector.sweep_forever());
    tasks.spawn_task(scrub_forever(context));
    tasks.spawn_task(compact_forever(context.store, context.options));
    tasks.spawn_task(measure_space_forever());
  }

  // The log, the key-value store and other programs change the available space too.
  Task<> measure_space_forever() const {
    while (true) {
      co_await sleep_for(context.options.poll_period / 4);
      static_cast<void>(co_await context.store.refresh_usage());
    }
  }

  MaintenanceContext context;
  CopyRepairer repairer;
  AntiEntropy anti_entropy;
  GarbageCollector collector;
  TaskScope tasks;
};

ChunkMaintenance::ChunkMaintenance(ShardRouter& router, const ClusterMapHolder& map_holder,
                                   NodeId own_node, ChunkStore& store,
                                   const MaintenanceOptions& options) {
  const Peers peers(router.get_endpoint(), map_holder, own_node,
                    get_maintenance_lane(map_holder.get_map()));
  components_ = std::make_unique<Components>(MaintenanceContext{router, peers, store, options});
  components_->register_handlers(router.get_endpoint());
  components_->start_tasks();
}

ChunkMaintenance::~ChunkMaintenance() = default;

MaintenanceCounters ChunkMaintenance::get_counters() const { return components_->context.counters; }

}  // namespace reelfs::chunk
