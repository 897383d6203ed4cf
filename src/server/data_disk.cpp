#include "server/data_disk.h"

#include <spdlog/spdlog.h>

#include <boost/endian/conversion.hpp>

#include "runtime/test_hooks.h"
#include "server/disk_prober.h"
#include "server/replica_import.h"

namespace reelfs::server {
namespace {

constexpr Duration kDataDiskPollInterval = 1s;
// Below the timeout of a status request.
constexpr Duration kLabelCheckTimeout = 2s;
// A poll includes the start of a thread, so the disk's monitor times only what exceeds this.
constexpr Duration kUnmonitoredPollTime = 1s;
// A disk that has failed this often stays closed, so that its chunks are rebuilt elsewhere.
constexpr int kDataDiskFailureLimit = 3;
// What a busy hard disk takes, even if its peers are idle and read from their caches.
constexpr DiskLatencies kHardDiskLatencies{.read = 60ms, .write = 250ms};

// The store refuses further writes until a restart, which replays them from the segments. A restart
// does not repair corruption.
void handle_index_error(const NodeContext& context, const Error& error) {
  const std::string message =
      fmt::format("the chunk index of the data disks failed: {}", describe_error(error));
  if (error.code == ErrorCode::kIoError) context.process.exit_with_error(message);
  if (error.code == ErrorCode::kCorruptData)
    context.get_disk_monitor().record_permanent_error(message);
}

// Counts as an operation of `monitor` from kUnmonitoredPollTime until `completion` has a value.
Task<> monitor_poll(DiskMonitor& monitor, Future<bool> completion) {
  if (co_await completion.wait_for(kUnmonitoredPollTime)) co_return;
  const DiskMonitor::Tick start_tick = monitor.begin_operation();
  co_await completion.get_value();
  monitor.finish_operation(start_tick, DiskOperationKind::kRead, {});
}

}  // namespace

std::string make_index_prefix(DiskId disk) {
  if (is_bug_planted("server.disks_share_index")) disk = DiskId();
  std::string prefix(1 + sizeof(disk.value), '\xfd');
  boost::endian::store_big_u64(reinterpret_cast<uint8_t*>(&prefix[1]), disk.value);
  return prefix;
}

DataDisk::DataDisk(NodeContext& context, std::string path, std::function<void()> on_store_changed,
                   std::function<void()> on_abandoned)
    : context_(context),
      path_(std::move(path)),
      on_store_changed_(std::move(on_store_changed)),
      on_abandoned_(std::move(on_abandoned)),
      pool_(context.process.create_disk_pool(*context.process.create_disk(path_), "data-disk", 1)),
      path_pool_(
          context.process.create_disk_pool(*context.process.create_disk(path_), "data-path", 1)),
      peer_latencies_(kHardDiskLatencies) {
  tasks_.spawn_task(run_forever());
}

controller::DataDiskStatus DataDisk::get_status() const {
  controller::DataDiskStatus status{
      .id = id_,
      .path = path_,
      .report = {.condition = DiskCondition::kFailing, .cause = error_},
      .former_node = former_node_};
  if (store_ != nullptr) {
    status.phase = controller::DataDiskPhase::kServing;
    status.usage = store_->get_usage();
    status.usage.has_unread_range = store_->has_unread_range();
    status.file_system_id = file_system_id_;
    status.scrub = store_->get_scrub_log().get_status(get_loop().get_wall_time());
    status.report = store_->get_disk_monitor().get_report();
    if (is_label_check_overdue_ && !is_disk_faulty(status.report.condition)) {
      status.report.condition = DiskCondition::kSlow;
      status.report.cause = "the read of its label is overdue";
    }
    if (status.usage.available_bytes == 0)
      status.report.condition = std::max(status.report.condition, DiskCondition::kFull);
    for (const ChunkGroupId group : store_->list_groups())
      status.chunk_groups.push_back({group, store_->get_group_byte_count(group)});
  } else if (is_loading_) {
    // The controller waits for a disk that is loading without a time limit, so not for a hung one.
    status.report = attachments_.back().disk->get_monitor().get_report();
    if (status.report.condition == DiskCondition::kStalled) return status;
    status.phase = controller::DataDiskPhase::kLoading;
    status.report = {.condition = DiskCondition::kStalled, .cause = "its index is being loaded"};
  } else if (error_.empty()) {
    status.report.cause = "its label has not been read yet";
  }
  return status;
}

Task<> DataDisk::wait_for_label_check() {
  if (store_ == nullptr || is_disk_faulty(store_->get_disk_monitor().get_condition())) co_return;
  if (!requested_check_) requested_check_.emplace();
  request_arrival_.notify_all();
  const bool is_complete = co_await requested_check_->wait_for(kLabelCheckTimeout);
  if (!is_complete) is_label_check_overdue_ = true;
}

void DataDisk::set_configured(bool is_configured) {
  is_configured_ = is_configured;
  failure_count_ = 0;
  stop_if_unusable();
}

// wait_for_failure may be waiting for a hung disk.
void DataDisk::stop_if_unusable() {
  const Status status = check_usable(id_);
  if (status || store_ == nullptr) return;
  set_store(nullptr);
  set_error(status.error());
}

void DataDisk::set_peer_latencies(DiskLatencies latencies) {
  peer_latencies_ = {std::max(latencies.read, kHardDiskLatencies.read),
                     std::max(latencies.write, kHardDiskLatencies.write)};
  if (store_ != nullptr) store_->get_disk_monitor().set_peer_latencies(peer_latencies_);
}

Task<> DataDisk::run_forever() {
  while (true) {
    if (is_configured_) set_error((co_await attach_and_serve()).error());
    co_await sleep_for(kDataDiskPollInterval);
  }
}

template <typename Work>
Task<std::invoke_result_t<Work&>> DataDisk::run_on_disk(Work work) {
  TaskScope tasks;
  tasks.spawn_task(abandon_after_unmount());
  co_return co_await run_blocking(pool_, std::move(work));
}

// A call on a hung disk may never return, and occupies the only thread of pool_.
Task<> DataDisk::abandon_after_unmount() {
  while (!is_abandoned_) {
    co_await sleep_for(kDataDiskPollInterval);
    const Disk::RootId root_id = co_await run_blocking(
        path_pool_, [disk = context_.process.create_disk(path_)] { return disk->get_root_id(); });
    if (root_id == root_id_ || !is_configured_) continue;
    spdlog::warn("the data disk {} has left its path while a call on it is blocked", path_);
    is_abandoned_ = true;
    is_configured_ = false;
    set_store(nullptr);
    on_abandoned_();
  }
}

Task<Status> DataDisk::attach_and_serve() {
  const std::shared_ptr<Disk> disk = context_.process.create_disk(path_);
  const auto [opened_store, root_id] = co_await run_blocking(
      pool_, [this, disk] { return std::pair{context_.open_index_store(), disk->get_root_id()}; });
  root_id_ = root_id;
  CO_ASSIGN_OR_RETURN(storage::KeyValueStore* const index_store, opened_store);
  CO_ASSIGN_OR_RETURN(const DiskIdentity identity, co_await lock_and_identify_disk(disk));
  const DiskId id = identity.label.disk;
  if (context_.open_data_disks.contains(id))
    co_return make_error(ErrorCode::kConflict, "a disk with the same label is open at {}",
                         context_.open_data_disks.at(id));
  if (std::exchange(id_, id) != id) failure_count_ = 0;
  CO_RETURN_IF_ERROR(check_usable(id));

  context_.open_data_disks[id] = path_;
  Attachment& attachment = attachments_.emplace_back(
      disk, *index_store, id, std::bind_front(handle_index_error, std::cref(context_)));
  const Status status = co_await open_and_serve(attachment, identity);
  set_store(nullptr);
  set_error(status.error());
  if (has_error(status, ErrorCode::kIoError) || has_error(status, ErrorCode::kCorruptData) ||
      has_error(status, ErrorCode::kNotSupported)) {
    ++failure_count_;
    last_failure_ = error_;
  }
  record_coverage("server.data_disk_closed");
  co_await run_on_disk([&attachment] {
    attachment.index.refuse_writes();
    if (attachment.store) attachment.store->close_files();
    attachment.disk->unlock_root();
    return true;
  });
  context_.open_data_disks.erase(id);
  co_return status;
}

Task<Status> DataDisk::open_and_serve(Attachment& attachment, DiskIdentity identity) {
  Disk& disk = *attachment.disk;
  disk.get_monitor().set_peer_latencies(peer_latencies_);
  TaskScope monitoring_tasks;
  monitoring_tasks.spawn_task(run_disk_monitor(disk.get_monitor(), "the data disk " + path_));
  is_loading_ = true;
  file_system_id_ = co_await run_on_disk(
      [&disk] { return disk.get_usage().value_or(DiskUsage()).file_system_id; });
  const Status status = co_await run_on_disk(
      [this, &attachment, identity] { return open_store(attachment, identity); });
  is_loading_ = false;
  CO_RETURN_IF_ERROR(status);
  CO_RETURN_IF_ERROR(check_usable(id_));
  spdlog::info("the data disk {} serves {} chunks", path_,
               attachment.store->get_usage().chunk_count);
  error_.clear();
  set_store(attachment.store.get());
  monitoring_tasks.spawn_task(probe_faulty_disk_forever(disk, pool_));
  co_return co_await wait_for_failure(attachment);
}

Task<Status> DataDisk::wait_for_failure(Attachment& attachment) {
  while (true) {
    // Each poll needs a thread, so the disks of a node must not poll together.
    const Duration jitter(get_loop().generate_random() % kDataDiskPollInterval.count());
    if (!requested_check_) co_await request_arrival_.wait_for(kDataDiskPollInterval / 2 + jitter);
    const std::optional<Future<bool>> completion = std::exchange(requested_check_, {});
    const Future<bool> poll_completion;
    tasks_.spawn_task(monitor_poll(attachment.disk->get_monitor(), poll_completion));
    const Status status = co_await check_open_disk(/*is_uncached=*/completion.has_value());
    is_label_check_overdue_ = false;
    if (completion) completion->set_value(true);
    if (status) {
      co_await run_on_disk([&attachment, is_dead = has_state_in_map(id_, NodeState::kDead)] {
        attachment.failure_marker.update_marker(is_dead, attachment.store->get_read_error_count());
        return true;
      });
    }
    poll_completion.set_value(true);
    CO_RETURN_IF_ERROR(status);
  }
}

Task<Status> DataDisk::check_open_disk(bool is_uncached) {
  CO_RETURN_IF_ERROR(check_usable(id_));
  if (store_ == nullptr) co_return make_error(ErrorCode::kUnavailable, "data_disks has changed");
  if (store_->has_failed())
    co_return make_error({ErrorCode::kIoError, store_->get_disk_monitor().get_report().cause});
  // The locked directory would stay accessible after a lazy unmount, so the path is resolved again.
  const Result<DiskIdentity> identity =
      co_await identify_disk(context_.process.create_disk(path_), is_uncached);
  // The process lacks descriptors or memory.
  if (has_error(identity, ErrorCode::kUnavailable)) co_return Status();
  CO_RETURN_IF_ERROR(identity);
  if (identity->label.disk == id_) co_return Status();
  co_return make_error(ErrorCode::kConflict, "another disk has been mounted");
}

Status DataDisk::open_store(Attachment& attachment, const DiskIdentity& identity) const {
  const NodeOptions& options = context_.options;
  Disk& disk = *attachment.disk;
  if (!identity.is_labeled) {
    RETURN_IF_ERROR(adopt_data_directory(disk, identity.label,
                                         options.open_former_store(path_, disk), attachment.index));
  }
  if (identity.label.former_node) {
    Status status;
    if (identity.label.former_node == options.node)
      status = check_replicas_imported(disk, context_.process.get_data_disk());
    if (status) status = remove_former_metadata(disk);
    if (!status) {
      spdlog::warn("the data disk {} keeps unused metadata: {}", path_,
                   describe_error(status.error()));
    }
  }
  attachment.failure_marker.update_marker(/*is_disk_dead=*/false, 0);
  ASSIGN_OR_RETURN(attachment.store,
                   chunk::ChunkStore::open_data_disk_store(context_.process, disk, attachment.index,
                                                           options.chunks.data_disk_store));
  return {};
}

Task<Result<DiskIdentity>> DataDisk::lock_and_identify_disk(std::shared_ptr<Disk> disk) {
  // The directory of another node is not locked before the merge, since that node may restart.
  const Result<DiskIdentity> identity = co_await identify_disk(disk);
  former_node_ = identity ? identity->label.former_node : std::nullopt;
  CO_RETURN_IF_ERROR(identity);
  const NodeId own_node = context_.options.node;
  if (const NodeId owner = former_node_.value_or(own_node);
      !identity->is_labeled && owner != own_node) {
    const std::shared_ptr<const ClusterMap> map = context_.map.get_value();
    if (map->find_node(owner) == nullptr || !map->find_node(owner)->is_merged_into(own_node))
      co_return make_error(ErrorCode::kConflict, "it is the data directory of node {}", owner);
  }
  CO_RETURN_IF_ERROR(co_await run_on_disk([disk] { return disk->lock_root(); }));
  CO_ASSIGN_OR_RETURN(const DiskIdentity locked_identity, co_await identify_disk(disk));
  if (locked_identity.label.disk != identity->label.disk)
    co_return make_error(ErrorCode::kConflict, "another disk has been mounted");
  co_return locked_identity;
}

Task<Result<DiskIdentity>> DataDisk::identify_disk(std::shared_ptr<Disk> disk, bool is_uncached) {
  return run_on_disk([disk = std::move(disk), &options = context_.options, is_uncached] {
    if (is_uncached) drop_cached_disk_label(*disk);
    return read_disk_identity(*disk, options.cluster_id, options.node);
  });
}

Status DataDisk::check_usable(DiskId id) const {
  if (!is_configured_) return make_error(ErrorCode::kUnavailable, "it is no longer in data_disks");
  if (failure_count_ >= kDataDiskFailureLimit) {
    return make_error(ErrorCode::kUnavailable,
                      "it has failed {} times, and stays closed until the server is reloaded: {}",
                      failure_count_, last_failure_);
  }
  if (has_state_in_map(id, NodeState::kRemoved))
    return make_error(ErrorCode::kUnavailable, "it has been removed from the cluster");
  return {};
}

bool DataDisk::has_state_in_map(DiskId id, NodeState state) const {
  const std::shared_ptr<const ClusterMap> map = context_.map.get_value();
  return std::ranges::any_of(
      map->nodes[context_.options.node.value].data_disks,
      [&](const DataDiskInfo& disk) { return disk.id == id && disk.state == state; });
}

void DataDisk::set_store(chunk::ChunkStore* store) {
  if (std::exchange(store_, store) != store) on_store_changed_();
}

void DataDisk::set_error(const Error& error) {
  const std::string message = describe_error(error);
  if (std::exchange(error_, message) != message)
    spdlog::warn("the data disk {} is not in use: {}", path_, message);
}

}  // namespace reelfs::server
