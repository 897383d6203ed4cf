// The faults of racks, and the drains that an administrator starts during other faults.
#pragma once

#include "simulation/faults.h"

namespace reelfs::simulation {

// Both do nothing unless the racks can each hold a minority of the copies.
void isolate_rack(FaultContext& context);
void cut_rack_power(FaultContext& context);

// Neither waits for the controller, which may refuse the drain or start it much later.
void start_node_drain(FaultContext& context);
void start_disk_drain(FaultContext& context);
// Tries once to cancel each drain in `map`, except that of FaultContext::retired_node.
void cancel_drains(const FaultContext& context, const ClusterMap& map);

[[nodiscard]] ClusterMap make_map_with_drain(const FaultContext& context, NodeId node);
// True if the nodes other than `node` can hold all copies, in enough racks.
[[nodiscard]] bool can_retire_node(const FaultContext& context, NodeId node);
// True if the seed has set a code that needs a draining machine, and has stripes of it. The codes
// that a cluster chooses leave a spare machine.
[[nodiscard]] bool lacks_machine_for_stripes(const admin::ClusterStatus& status);
// False if FaultContext::full_disks leaves too few active nodes or racks with space.
[[nodiscard]] bool has_space_for_all_copies(const FaultContext& context);

}  // namespace reelfs::simulation
