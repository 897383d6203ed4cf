#include "server/data_disk_set.h"

#include <algorithm>

#include "runtime/wait_for_all.h"

namespace reelfs::server {
namespace {

constexpr Duration kDataDiskStartTimeout = 1s;
constexpr Duration kDataDiskStartPollInterval = 5ms;
constexpr Duration kIndexErasureRetryDelay = 5s;

}  // namespace

DataDiskSet::DataDiskSet(NodeContext& context) : context_(context) { apply_map(); }

Task<> DataDiskSet::wait_for_disks() const {
  const TimePoint deadline = get_loop().get_time() + kDataDiskStartTimeout;
  while (!std::ranges::all_of(disks_, &DataDisk::was_examined) && get_loop().get_time() < deadline)
    co_await sleep_for(kDataDiskStartPollInterval);
}

Task<> DataDiskSet::wait_for_label_checks() {
  std::vector<Task<>> checks;
  checks.reserve(disks_.size());
  for (DataDisk& disk : disks_) checks.push_back(disk.wait_for_label_check());
  co_await wait_for_all(std::move(checks));
}

void DataDiskSet::set_paths(const std::vector<std::string>& paths) {
  for (DataDisk& disk : disks_)
    disk.set_configured(!disk.is_abandoned() && std::ranges::count(paths, disk.get_path()) > 0);
  for (const std::string& path : paths) {
    const auto has_path = [&](const DataDisk& disk) {
      return disk.is_configured() && disk.get_path() == path;
    };
    if (std::ranges::none_of(disks_, has_path)) add_disk(path);
  }
}

void DataDiskSet::add_disk(const std::string& path) {
  disks_.emplace_back(
      context_, path, [this] { publish_stores(); }, [this, path] { add_disk(path); });
}

void DataDiskSet::apply_map() {
  for (DataDisk& disk : disks_) disk.stop_if_unusable();
  publish_stores();
  for (const DataDiskInfo& disk : get_registered_disks()) {
    if (disk.state == NodeState::kRemoved && removed_disks_.insert(disk.id).second)
      tasks_.spawn_task(erase_index(disk.id));
  }
}

void DataDiskSet::set_peer_latencies(DiskLatencies latencies) {
  for (DataDisk& disk : disks_) disk.set_peer_latencies(latencies);
}

std::vector<controller::DataDiskStatus> DataDiskSet::get_statuses() const {
  using controller::DataDiskStatus;
  std::vector<DataDiskStatus> statuses;
  for (const DataDisk& disk : disks_) {
    if (!disk.is_configured()) continue;
    chunk::ChunkUsage& usage = statuses.emplace_back(disk.get_status()).usage;
    const auto share_count = std::max<uint64_t>(
        1, std::ranges::count_if(
               disks_, [&](const DataDisk& other) { return disk.shares_file_system_with(other); }));
    usage.total_bytes /= share_count;
    usage.available_bytes /= share_count;
  }
  // A path that has lost its disk keeps the id only until the disk appears at another path.
  std::ranges::sort(statuses, std::greater(), &DataDiskStatus::phase);
  std::set<DiskId> reported_disks;
  for (DataDiskStatus& status : statuses) {
    if (!reported_disks.insert(status.id).second) status.id = DiskId();
  }
  const bool has_all_paths =
      !statuses.empty() && std::ranges::count(statuses, DiskId(), &DataDiskStatus::id) == 0;
  DiskIndex index;
  for (const DataDiskInfo& disk : get_registered_disks()) {
    index = index.get_next();
    const auto status = std::ranges::find(statuses, disk.id, &DataDiskStatus::id);
    if (status != statuses.end()) {
      status->index = index;
    } else if (disk.state != NodeState::kRemoved) {
      statuses.push_back({.id = disk.id,
                          .index = index,
                          .report = {.condition = DiskCondition::kFailing,
                                     .cause = "it is at none of the paths in data_disks"},
                          .is_replaced = has_all_paths});
    }
  }
  std::ranges::sort(statuses, {},
                    [](const auto& status) { return std::tie(status.index, status.path); });
  return statuses;
}

std::vector<DataDiskInfo> DataDiskSet::get_registered_disks() const {
  return context_.map.get_value()->nodes[context_.options.node.value].data_disks;
}

void DataDiskSet::publish_stores() {
  chunk::ChunkStoreSet::Stores stores;
  DiskIndex index;
  for (const DataDiskInfo& registered_disk : get_registered_disks()) {
    index = index.get_next();
    for (const DataDisk& disk : disks_) {
      if (disk.get_id() == registered_disk.id && disk.get_store() != nullptr)
        stores[index] = disk.get_store();
    }
  }
  context_.chunk_stores->set_data_disk_stores(std::move(stores));
}

Task<> DataDiskSet::erase_index(DiskId disk) {
  const auto erase_rows = [&context = context_, disk]() -> Status {
    ASSIGN_OR_RETURN(storage::KeyValueStore* const store, context.open_index_store());
    return storage::PrefixedStore(*store, make_index_prefix(disk)).erase_all_rows();
  };
  while (true) {
    co_await sleep_for(kIndexErasureRetryDelay);
    if (context_.open_data_disks.contains(disk)) continue;
    if (co_await run_blocking(erasure_pool_, erase_rows)) co_return;
  }
}

}  // namespace reelfs::server
