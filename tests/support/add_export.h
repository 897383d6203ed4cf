#pragma once

#include "controller/requests.h"
#include "simulation/simulated_cluster.h"

namespace reelfs {

// Adds an export, by default for 192.0.2.0/24, and waits until the nodes have the new map.
inline void add_test_export(simulation::SimulatedCluster& cluster, Export added) {
  if (added.networks.empty()) added.networks = {parse_ip_network("192.0.2.0/24").value()};
  const auto version =
      cluster.get_simulator().run_task(cluster.get_admin_connection().get_router().call_leader(
          kControllerShard, controller::ChangeExportsRequest{std::move(added)}));
  REELFS_CHECK(version.has_value(), "{}", describe_error(version.error()));
  do {
    cluster.get_simulator().run_for(200ms);
  } while (std::ranges::any_of(cluster.collect_status().value().nodes, [&](const auto& node) {
    return node && node->map_version < *version;
  }));
}

}  // namespace reelfs
