#include "chunk/chunk_maintenance.h"

#include "chunk/maintenance/anti_entropy.h"
#include "chunk/maintenance/compactor.h"
#include "chunk/maintenance/garbage_collector.h"
#include "chunk/maintenance/scrubber.h"

namespace reelfs::chunk {

struct ChunkMaintenance::Components {
  explicit Components(const MaintenanceContext& node_context)
      : context(node_context),
        repairer(context),
        anti_entropy(context, repairer),
        collector(context) {}

  void register_handlers(rpc::Endpoint& endpoint) {
    endpoint.register_message_handler<GarbageHintMessage>(
        PeerRole::kNode, [this](GarbageHintMessage message, rpc::CallContext) {
          collector.add_candidates(std::move(message.chunks), Duration::zero());
        });
    endpoint.register_message_handler<RepairHintMessage>(
        PeerRole::kNode, [this](RepairHintMessage message, rpc::CallContext) {
          repairer.add_suspect(message.chunk);
        });
    endpoint.register_handler<ScheduleRepairRequest>(
        PeerRole::kNode,
        [this](ScheduleRepairRequest, rpc::CallContext) { return schedule_repair(); });
    endpoint.register_handler<FindIncompleteGroupsRequest>(
        PeerRole::kAdministrator, [this](FindIncompleteGroupsRequest request, rpc::CallContext) {
          return anti_entropy.find_incomplete_groups(std::move(request));
        });
  }

  Task<Result<rpc::Empty>> schedule_repair() {
    anti_entropy.schedule_round();
    co_return rpc::Empty();
  }

  void start_tasks() {
    tasks.spawn_task(anti_entropy.run_rounds_forever());
    tasks.spawn_task(repairer.repair_suspects_forever());
    tasks.spawn_task(collector.check_candidates_forever());
    tasks.spawn_task(collector.add_newest_chunks());
    tasks.spawn_task(collector.sweep_forever());
    tasks.spawn_task(scrub_forever(context));
    tasks.spawn_task(compact_forever(context.store, context.options));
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
