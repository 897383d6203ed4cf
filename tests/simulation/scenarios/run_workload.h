#pragma once

#include <gtest/gtest.h>

#include <functional>

#include "bench/benchmark.h"
#include "bench/native_protocol.h"
#include "simulation/simulated_cluster.h"

namespace reelfs::simulation {

// Runs a workload of `reelfs bench` on `loop`, and expects no errors. Calls `on_start`, which may
// run the simulation, when the measurement starts.
inline bench::Measurements run_workload_on_loop(Simulator& simulator, SimulatedLoop& loop,
                                                bench::ConnectorFactory make_connector,
                                                const bench::Options& options,
                                                const std::function<void()>& on_start) {
  bool has_started = false;
  const bench::Environment environment{
      .loops = {&loop}, .make_connector = std::move(make_connector), .meters = {{"start", [&] {
                                                                                   has_started =
                                                                                       true;
                                                                                   return 0;
                                                                                 }}}};
  const auto result = start_on_loop(loop, bench::run_benchmark(options, environment));
  EXPECT_TRUE(simulator.run_until([&] { return has_started; }, 2min));
  on_start();
  bench::Measurements measurements = simulator.run_task(result.take_value()).value().measurements;
  EXPECT_EQ(measurements.errors.count + measurements.violations.count, 0);
  return measurements;
}

// The same with the client library. Only `farm` has client caches.
inline bench::Measurements run_workload(
    SimulatedCluster& cluster, const bench::Options& options, size_t sessions_per_client,
    const std::function<void()>& on_start = [] {}) {
  client::ClientOptions client_options;
  if (options.workload != "farm") client_options.metadata_cache_bytes = 0;
  const SimulatedClient client = cluster.start_client(client_options);
  return run_workload_on_loop(
      cluster.get_simulator(), client.process.get_main_loop(),
      bench::make_native_connector_factory(client.process.get_network(),
                                           client.client.get_options(), sessions_per_client),
      options, on_start);
}

inline void set_packet_costs(SimulatedCluster& cluster, const PacketCosts& costs) {
  for (NodeId node; node.value < cluster.get_node_count(); node = node.get_next())
    cluster.get_host(node).get_packet_queue().set_costs(costs);
}

}  // namespace reelfs::simulation
