#pragma once

#include <functional>
#include <list>

#include "runtime/future.h"
#include "server/directory_adoption.h"
#include "server/failure_marker.h"
#include "server/node_context.h"
#include "storage/prefixed_store.h"

namespace reelfs::server {

// The prefix of a data disk's chunk index in the node's key-value store.
std::string make_index_prefix(DiskId disk);

// One path of NodeOptions::data_disks. It opens the disk that appears there, and closes it when it
// disappears, fails or is removed from the map. Used on one event loop, which it never blocks.
class DataDisk {
 public:
  // `on_store_changed` is called after each change of get_store, and `on_abandoned` when
  // is_abandoned becomes true.
  DataDisk(NodeContext& context, std::string path, std::function<void()> on_store_changed,
           std::function<void()> on_abandoned);

  [[nodiscard]] const std::string& get_path() const { return path_; }
  // The disk that is open at the path, or was last. Zero if there was none.
  [[nodiscard]] DiskId get_id() const { return id_; }
  // Returns nullptr unless the disk serves.
  [[nodiscard]] chunk::ChunkStore* get_store() const { return store_; }
  [[nodiscard]] bool shares_file_system_with(const DataDisk& other) const {
    return other.store_ != nullptr && file_system_id_ != 0 &&
           file_system_id_ == other.file_system_id_;
  }
  [[nodiscard]] bool is_configured() const { return is_configured_; }
  // True if the disk has left the path while a call on it was blocked. This object then stays
  // unconfigured, and another one takes the path.
  [[nodiscard]] bool is_abandoned() const { return is_abandoned_; }
  // False until the first attempt to open the disk has ended.
  [[nodiscard]] bool was_examined() const { return store_ != nullptr || !error_.empty(); }
  // Leaves the index unset.
  [[nodiscard]] controller::DataDiskStatus get_status() const;
  // Reads the label from the device, and closes the disk if it is no longer at the path. After a
  // timeout, get_status reports a faulty disk until the read returns.
  Task<> wait_for_label_check();

  // Also allows further attempts to open a disk that has failed repeatedly.
  void set_configured(bool is_configured);
  // Called after a change of NodeContext::map.
  void stop_if_unusable();
  void set_peer_latencies(DiskLatencies latencies);

 private:
  // One period for which a disk is open. Blocking calls may use it at any later time.
  struct Attachment {
    Attachment(std::shared_ptr<Disk> locked_disk, storage::KeyValueStore& node_store, DiskId id,
               storage::PrefixedStore::ErrorHandler on_error)
        : disk(std::move(locked_disk)),
          index(node_store, make_index_prefix(id), std::move(on_error)) {}

    std::shared_ptr<Disk> disk;
    storage::PrefixedStore index;
    std::unique_ptr<chunk::ChunkStore> store;
    FailureMarker failure_marker{*disk};
  };

  Task<> run_forever();
  template <typename Work>
  Task<std::invoke_result_t<Work&>> run_on_disk(Work work);
  Task<> abandon_after_unmount();
  // These three return the reason for which the disk does not serve, or no longer does.
  Task<Status> attach_and_serve();
  Task<Status> open_and_serve(Attachment& attachment, DiskIdentity identity);
  Task<Status> wait_for_failure(Attachment& attachment);
  Task<Status> check_open_disk(bool is_uncached);
  // Blocks.
  Status open_store(Attachment& attachment, const DiskIdentity& identity) const;
  Task<Result<DiskIdentity>> lock_and_identify_disk(std::shared_ptr<Disk> disk);
  Task<Result<DiskIdentity>> identify_disk(std::shared_ptr<Disk> disk, bool is_uncached = false);
  [[nodiscard]] Status check_usable(DiskId id) const;
  [[nodiscard]] bool has_state_in_map(DiskId id, NodeState state) const;
  void set_store(chunk::ChunkStore* store);
  void set_error(const Error& error);

  NodeContext& context_;
  const std::string path_;
  const std::function<void()> on_store_changed_;
  const std::function<void()> on_abandoned_;
  WorkerPool& pool_;
  WorkerPool& path_pool_;
  bool is_configured_ = true;
  bool is_abandoned_ = false;
  Disk::RootId root_id_;
  DiskId id_;
  std::optional<NodeId> former_node_;
  uint64_t file_system_id_ = 0;
  int failure_count_ = 0;
  std::string last_failure_;
  std::string error_;
  DiskLatencies peer_latencies_;
  std::list<Attachment> attachments_;
  bool is_loading_ = false;
  chunk::ChunkStore* store_ = nullptr;
  // Completed by the next check that starts.
  std::optional<Future<bool>> requested_check_;
  bool is_label_check_overdue_ = false;
  WaitList request_arrival_;
  TaskScope tasks_;
};

}  // namespace reelfs::server
