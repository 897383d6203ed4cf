#include "client/routing/request_router.h"

#include <algorithm>

namespace reelfs::client {
namespace {

// The controller moves busy leaders, and a wrong prediction loads the former leader. So a client
// also refreshes after this many direct requests per shard, which bounds the relative cost.
constexpr size_t kDirectRequestsPerShardAndRefresh = 16;

}  // namespace

void RequestRouter::set_directory(const NodeDirectory& directory) {
  metadata_lane_count_ = std::max<uint16_t>(directory.metadata_lane_count, 1);
  cluster_lane_count_ = directory.addresses.size() * metadata_lane_count_;
  locator_.set_directory(directory, nodes_.get_selector());
  output_connection_.follow_leader();
}

Waiter RequestRouter::wait_until_directory_is_due(Duration timeout) {
  remaining_direct_request_count_ = kDirectRequestsPerShardAndRefresh * locator_.get_shard_count();
  return directory_due_.wait_for(timeout);
}

void RequestRouter::count_request() {
  if (is_busy() || cluster_lane_count_ == 0) return;
  if (const TimePoint now = get_loop().get_time(); now >= window_end_time_) {
    window_end_time_ = now + 1s;
    window_request_count_ = 0;
  }
  // So many routes have connections to most lanes anyway.
  const bool has_many_routes = route_count_ >= cluster_lane_count_;
  if (++window_request_count_ >= direct_routing_rate_ * cluster_lane_count_ || has_many_routes ||
      should_force_path("client.route_directly"))
    nodes_.use_all_lanes();
}

ShardId RequestRouter::locate_entry(const EntryName& entry, bool is_mutation) {
  const auto [shard, is_layout_due] =
      locator_.locate_entry(entry, is_mutation, get_loop().get_time());
  if (is_layout_due) scope_.spawn_task(fetch_layout(entry.directory));
  return shard;
}

// The gateways of a hot read are the leaders' lanes of consecutive shards, which all clients derive
// from the key.
std::optional<ShardId> RequestRouter::locate_read(ShardId shard, uint32_t read_hash) {
  const size_t lane_index = locator_.find_leader(shard).value_or(0) * metadata_lane_count_ +
                            shard.value % metadata_lane_count_;
  const size_t gateway_count = hot_reads_.count_read(read_hash, lane_index, cluster_lane_count_);
  if (gateway_count == 0) return shard;
  if (gateway_count >= std::min(cluster_lane_count_, locator_.get_shard_count()))
    return std::nullopt;
  return ShardId((read_hash + get_loop().generate_random() % gateway_count) %
                 locator_.get_shard_count());
}

// A new file is on the shard of its entry, so it reveals a split at no cost.
void RequestRouter::check_prediction(const CreateRequest& request, const CreateResponse& response) {
  if (response.attributes.type != FileType::kDirectory)
    output_connection_.record_create(request.entry.directory, response.attributes.inode);
  if (request.id.prior_owner && response.was_created &&
      response.attributes.type == FileType::kRegular &&
      get_home_shard(response.attributes.inode) != request.id.prior_owner &&
      locator_.record_misprediction(request.entry.directory, get_loop().get_time())) {
    scope_.spawn_task(fetch_layout(request.entry.directory));
  }
}

Task<> RequestRouter::fetch_layout(InodeId directory) {
  const auto [fetch, is_new] = layout_fetches_.try_emplace(directory);
  if (!is_new) co_return;
  fetch->second.remaining_mutation_count = locator_.get_mutation_limit(directory);
  Result<DirectoryLayout> layout = co_await read_layout_(directory);
  if (layout) locator_.store_layout(directory, std::move(*layout));
  WaitList& waiting_mutations = fetch->second.waiting_mutations;
  if (layout && !waiting_mutations.is_empty()) locator_.double_mutation_limit(directory);
  waiting_mutations.notify_all();
  layout_fetches_.erase(fetch);
}

WaitList* RequestRouter::try_admit_mutation(InodeId directory) {
  const auto fetch = layout_fetches_.find(directory);
  if (fetch == layout_fetches_.end()) return nullptr;
  if (fetch->second.remaining_mutation_count == 0 || should_force_path("client.wait_for_layout"))
    return &fetch->second.waiting_mutations;
  --fetch->second.remaining_mutation_count;
  return nullptr;
}

size_t RequestRouter::select_first_node(Route& route, std::optional<ShardId> shard) {
  if (shard && remaining_direct_request_count_ > 0) {
    if (--remaining_direct_request_count_ == 0) directory_due_.notify_all();
  }
  const NodeSelector& selector = nodes_.get_selector();
  const std::optional<size_t> leader = shard ? locator_.find_leader(*shard) : std::nullopt;
  return leader && selector.is_usable(*leader) ? *leader : selector.select_first_node(route);
}

}  // namespace reelfs::client
