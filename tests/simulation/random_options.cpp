#include "simulation/random_options.h"

namespace reelfs::simulation {
namespace {

constexpr uint64_t kKibibyte = 1024;
// So many machines choose 8+4 by themselves, or 4+4 in two racks.
constexpr size_t kWideStripeNodeCount = 12;

void generate_storage_options(Random& random, server::NodeOptions& options) {
  options.cache_bytes = random.choose_value<size_t>({16, 256, 65536}) * kKibibyte;
  options.write_back_delay = random.choose_value<Duration>({10ms, 200ms, 2s});
  options.log.segment_bytes = random.choose_value<uint64_t>({8, 32, 1024}) * kKibibyte;
  options.log.retained_segment_count = random.choose_value<size_t>({2, 4, 32});
  options.log.reserve_bytes = 256 * kKibibyte;
}

void generate_chunk_options(Random& random, chunk::ChunkOptions& options) {
  options.cache_bytes = random.choose_value<size_t>({1, 4096}) * kKibibyte;
  options.store.segment_bytes = random.choose_value<uint64_t>({64, 1024}) * kKibibyte;
  options.store.removal_step_bytes = 2 * kKibibyte;
  options.store.checkpoint_chunk_count = random.choose_value<size_t>({3, 50, 100'000});
  options.data_disk_store.segment_bytes = options.store.segment_bytes;
  options.data_disk_store.removal_step_bytes = options.store.removal_step_bytes;
  options.data_disk_store.checkpoint_chunk_count = options.store.checkpoint_chunk_count;
  options.maintenance.page_chunk_count = random.choose_value<size_t>({8, 1024});
  options.maintenance.repair_period = random.choose_value<Duration>({3s, 30s});
  options.maintenance.scrub_period = 5s;
  options.maintenance.abandoned_write_delay = random.choose_value<Duration>({200ms, 3s, 30s});
  options.maintenance.garbage_retry_delay = random.choose_value<Duration>({1s, 10s});
  options.maintenance.compaction_period = random.choose_value<Duration>({1s, 15s});
}

void generate_metadata_options(Random& random, metadata::Options& options) {
  options.splits.partition_limit = random.choose_value<uint32_t>({1, 2, 4, 8, 64});
  options.splits.entry_threshold = random.choose_value<uint32_t>({2, 4, 16});
  options.splits.change_threshold = random.choose_value<uint32_t>({4, 2000});
  options.splits.idle_timeout = random.choose_value<Duration>({100ms, 1s, 10s});
  options.files.inline_limit = random.choose_value<uint32_t>({0, 100, 4096, 65536});
  options.files.tail_limit = random.choose_value<uint32_t>({0, 16, 256, 2048});
  options.files.compaction_extent_count = random.choose_value<size_t>({2, 8, 128});
  options.files.maximum_extent_count = 4 * options.files.compaction_extent_count;
  options.files.erasure_block_count = random.choose_value<size_t>({1, 16});
  options.files.epoch_grace_period = random.choose_value<Duration>({100ms, 8s});
  options.files.release_audit_period = random.choose_value<Duration>({1s, 20s});
  options.sessions.keep_alive_interval = random.choose_value<Duration>({300ms, 1s, 3s});
  options.sessions.tick_interval = random.choose_value<Duration>({100ms, 1s});
  options.sessions.shard_calls_per_tick = random.choose_value<size_t>({4, 512});
  options.sessions.orphan_batch_size = random.choose_value<size_t>({4, 1 << 20});
}

// Makes the collector race the commits of the chunks that it finds unreferenced.
void shorten_collection_delays(server::NodeOptions& options) {
  options.chunks.maintenance.poll_period = 100ms;
  options.chunks.maintenance.abandoned_write_delay = 20ms;
  options.chunks.maintenance.garbage_retry_delay = 100ms;
  options.metadata.files.epoch_grace_period = 20ms;
}

// Narrow codes and tiny stripes, so that small clusters and files reach erasure coding.
void generate_erasure_options(Random& random, ClusterOptions& options) {
  chunk::ClientOptions& client = options.node.chunks.client;
  client.minimum_stripe_bytes = random.choose_value<size_t>({100, 5000, 20'000});
  client.minimum_bulk_bytes = random.choose_value<size_t>({100, 5000});
  options.node.metadata.files.encoding_delay = random.choose_value<Duration>({50ms, 300ms, 2s});
  const size_t minimum_parity_count = options.specification.replica_count - 1;
  if (options.node_count == kWideStripeNodeCount) return;
  if (options.node_count < 2 + minimum_parity_count || random.generate_bool(0.2)) return;
  const size_t fragment_count =
      random.generate_between(2 + minimum_parity_count, options.node_count);
  const size_t parity_count = random.generate_between(minimum_parity_count, fragment_count - 2);
  options.specification.erasure_code = {static_cast<uint8_t>(fragment_count - parity_count),
                                        static_cast<uint8_t>(parity_count)};
}

}  // namespace
ClusterOptions generate_cluster_options(Random& random) {
  ClusterOptions options;
  options.specification.exports = {make_loopback_export()};
  controller::ClusterSpecification& specification = options.specification;
  specification.replica_count = random.choose_value<uint16_t>({3, 3, 5});
  options.node_count =
      std::max<size_t>(specification.replica_count, random.choose_value({3, 3, 4, 4, 5, 5, 6, 7}));
  if (random.generate_bool(0.04)) options.node_count = kWideStripeNodeCount;
  specification.metadata_lane_count = random.generate_between(1, 2);
  specification.data_lane_count = 1;
  specification.shards_per_node = random.generate_between(1, 2);
  specification.chunk_groups_per_node = random.generate_between(1, 2);
  options.node.leadership_return_delay = random.choose_value<Duration>({500ms, 5s});
  options.node.controller.dead_node_timeout = random.choose_value<Duration>({3s, 5min});
  generate_storage_options(random, options.node);
  generate_chunk_options(random, options.node.chunks);
  options.data_disk_count = random.choose_value<size_t>({0, 0, 0, 1, 2});
  generate_metadata_options(random, options.node.metadata);
  if (random.generate_bool(0.25)) shorten_collection_delays(options.node);
  options.node.controller.load_interval = random.choose_value<Duration>({500ms, 10s});
  options.node.controller.busy_node_request_rate = random.choose_value<uint64_t>({1, 2000});
  options.node.controller.overloaded_node_request_rate =
      options.node.controller.busy_node_request_rate - 1;
  options.node.metadata.lease_limit = random.choose_value<size_t>({4, 1 << 20, 1 << 20});
  generate_erasure_options(random, options);
  options.rack_count = random.choose_value<size_t>({0, 0, 0, 2, 3, 3});
  options.has_host_domains = true;
  // Derived from other choices, so that each seed keeps its faults and its workload.
  if (specification.chunk_groups_per_node == 1)
    options.node.metadata.sessions.relayed_fences_per_tick = 3;
  if (options.node.write_back_delay == 2s) options.node.log.overdue_margin_bytes = 64 * kKibibyte;
  options.node.log.follower_absence_timeout = options.node.controller.dead_node_timeout;
  options.node.log.extended_segment_count =
      options.node.log.retained_segment_count * (specification.metadata_lane_count == 1 ? 1 : 4);
  return options;
}

}  // namespace reelfs::simulation
