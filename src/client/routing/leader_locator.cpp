#include "client/routing/leader_locator.h"

#include <algorithm>
#include <limits>

#include "runtime/test_hooks.h"

namespace reelfs::client {

void LeaderLocator::set_directory(const NodeDirectory& directory, const NodeSelector& selector) {
  name_hash_key_ = directory.name_hash_key;
  name_hash_version_ = directory.name_hash_version;
  std::vector<std::optional<size_t>> node_indexes;
  node_indexes.reserve(directory.addresses.size());
  for (const std::string& address : directory.addresses) {
    node_indexes.push_back(selector.find_node(address));
  }
  leader_indexes_.clear();
  for (const uint32_t index : directory.leader_indexes) {
    leader_indexes_.push_back(index < node_indexes.size() ? node_indexes[index] : std::nullopt);
  }
}

std::optional<size_t> LeaderLocator::find_leader(ShardId shard) const {
  return shard.value < leader_indexes_.size() ? leader_indexes_[shard.value] : std::nullopt;
}

LeaderLocator::EntryLocation LeaderLocator::locate_entry(const EntryName& entry, bool is_mutation,
                                                         TimePoint now) {
  if (directories_.size() >= kDirectoryCapacity) directories_.clear();
  TrackedDirectory& tracked = directories_[entry.directory];
  EntryLocation location{get_home_shard(entry.directory)};
  if (tracked.layout.size() > 1) {
    location.shard = find_owner(tracked.layout,
                                compute_name_hash(name_hash_key_, name_hash_version_, entry.name));
  }
  if (tracked.request_count++ == 0) tracked.first_request_time = now;
  if (is_mutation) ++tracked.mutation_count;
  const bool is_split_likely =
      tracked.layout.size() <= 1 && tracked.mutation_count == kMinimumFetchInterval &&
      now - tracked.first_request_time < kMinimumFetchInterval * kBusyMutationInterval;
  if (tracked.request_count >= tracked.fetch_interval || is_split_likely ||
      should_force_path("client.fetch_layout")) {
    location.is_layout_due = true;
    tracked.request_count = tracked.mutation_count = 0;
    tracked.fetch_interval = std::min(2 * tracked.fetch_interval, kMaximumFetchInterval);
  }
  return location;
}

bool LeaderLocator::record_misprediction(InodeId directory, TimePoint now) {
  const auto tracked = directories_.find(directory);
  if (tracked == directories_.end() || now < tracked->second.next_correction_time) return false;
  tracked->second.next_correction_time = now + kCorrectionInterval;
  return true;
}

void LeaderLocator::store_layout(InodeId directory, DirectoryLayout layout) {
  // Partitions never merge, so a layout that is not longer is not newer.
  const auto tracked = directories_.find(directory);
  if (tracked == directories_.end() ||
      layout.size() <= std::max<size_t>(tracked->second.layout.size(), 1)) {
    return;
  }
  tracked->second = {std::move(layout)};
}

size_t LeaderLocator::get_mutation_limit(InodeId directory) const {
  const auto tracked = directories_.find(directory);
  return tracked == directories_.end() || tracked->second.layout.size() > 1
             ? std::numeric_limits<size_t>::max()
             : tracked->second.mutation_limit;
}

void LeaderLocator::double_mutation_limit(InodeId directory) {
  const auto tracked = directories_.find(directory);
  if (tracked != directories_.end()) tracked->second.mutation_limit *= 2;
}

}  // namespace reelfs::client
