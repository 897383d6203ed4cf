#include "nfs/directory_changes.h"

#include "nfs/attribute_codec.h"

namespace reelfs::nfs {
namespace {

constexpr size_t kMaximumObservationCount = 1 << 16;
constexpr uint32_t kContentionThreshold = 3;
constexpr Duration kSuspensionInterval = 1s;
// A mutation does not wait for the election of a shard that only its change_info4 needs.
constexpr Duration kCounterTimeout = 200ms;

// No change attribute has the top bit, so the client revalidates whatever it has cached.
ChangeInfo make_unmeasured_change(bool has_changed) {
  const uint64_t after = get_loop().generate_random() | (uint64_t{1} << 63) | 1;
  return {.before = has_changed ? after - 1 : after, .after = after};
}

ChangeInfo make_measured_change(const ClusterMap& map, bool is_atomic, uint64_t before,
                                uint64_t after) {
  return {is_atomic, make_change_attribute(map, before), make_change_attribute(map, after)};
}

}  // namespace

DirectoryChanges::Observation& DirectoryChanges::get_observation(InodeId directory) {
  if (observations_.size() >= kMaximumObservationCount) observations_.clear();
  return observations_[directory];
}

void DirectoryChanges::record_attributes(const Attributes& directory) {
  uint64_t& counter = get_observation(directory.inode).change_counter;
  counter = std::max(counter, directory.change_counter);
}

Task<> DirectoryChanges::fetch_attributes(InodeId directory, Future<Result<Attributes>> result) {
  result.set_value(co_await gateway_.execute_request(GetAttributesRequest{directory}));
}

Task<std::optional<uint64_t>> DirectoryChanges::read_counter(InodeId directory) {
  const Future<Result<Attributes>> result;
  TaskScope fetch;
  fetch.spawn_task(fetch_attributes(directory, result));
  // On a single node, no shard can lose its leader alone.
  const Duration timeout =
      router_.get_map().nodes.size() > 1 ? kCounterTimeout : kDefaultShardTimeout;
  if (!co_await result.wait_for(timeout)) {
    suspend_measurement(directory);
    co_return std::nullopt;
  }
  const Result<Attributes> attributes = result.take_ready_value();
  if (!attributes || attributes->link_count == 0) co_return std::nullopt;
  record_attributes(*attributes);
  co_return attributes->change_counter;
}

void DirectoryChanges::suspend_measurement(InodeId directory) {
  get_observation(directory).suspension_end_time = get_loop().get_time() + kSuspensionInterval;
}

Task<std::optional<uint64_t>> DirectoryChanges::read_counter_before(InodeId directory,
                                                                    bool may_have_changed) {
  const auto position = observations_.find(directory);
  if (position == observations_.end()) co_return co_await read_counter(directory);
  if (get_loop().get_time() < position->second.suspension_end_time) co_return std::nullopt;
  if (may_have_changed) co_return co_await read_counter(directory);
  co_return position->second.change_counter;
}

Task<ChangeInfo> DirectoryChanges::describe_change(InodeId directory,
                                                   std::optional<uint64_t> before,
                                                   uint64_t own_change_count) {
  if (!before) co_return make_unmeasured_change(own_change_count > 0);
  if (own_change_count == 0)
    co_return make_measured_change(router_.get_map(), /*is_atomic=*/false, *before, *before);
  const std::optional<uint64_t> after = co_await read_counter(directory);
  if (!after) co_return make_unmeasured_change(true);
  const bool is_atomic = *after - *before == own_change_count;
  Observation& observation = get_observation(directory);
  observation.contention_count =
      *after - *before > own_change_count ? observation.contention_count + 1 : 0;
  if (observation.contention_count >= kContentionThreshold) suspend_measurement(directory);
  co_return make_measured_change(router_.get_map(), is_atomic, *before, *after);
}

}  // namespace reelfs::nfs
