#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <memory>
#include <vector>

#include "client/session/directory_reader.h"
#include "fuse/caller/calling_thread.h"
#include "fuse/caller/group_reader.h"
#include "fuse/caller/killed_callers.h"
#include "fuse/kernel/background_requests.h"
#include "fuse/kernel/file_notifier.h"
#include "fuse/kernel/kernel_connection.h"
#include "fuse/kernel/supervisor.h"
#include "fuse/kernel_cache/kernel_cache.h"
#include "fuse/locks/lost_lock_fence.h"
#include "fuse/locks/open_file_synchronizer.h"
#include "fuse/mount.h"
#include "fuse/nodes/invisible_rename_guard.h"
#include "fuse/nodes/lookup_history.h"
#include "fuse/nodes/node_table.h"
#include "fuse/nodes/snapshot_epochs.h"
#include "fuse/operations/split_append.h"
#include "fuse/permissions/permission_refresh.h"
#include "fuse/relocation/directory_relocator.h"
#include "fuse/relocation/move_watcher.h"
#include "fuse/relocation/parent_verifier.h"
#include "fuse/relocation/placeholder_table.h"
#include "fuse/restart/request_gate.h"
#include "fuse/session_provider.h"

namespace reelfs::fuse {

struct SessionFile {
  std::shared_ptr<client::Session> session;
  std::unique_ptr<client::OpenFile> file;
};

struct FileHandle {
  KernelNodeId node;
  // For opening the file again in a new session.
  Credentials credentials;
  client::OpenOptions options;
  std::shared_ptr<SessionFile> current;
  // The opener of a handle that can be mapped for writing, or 0 if /proc does not show it.
  std::optional<pid_t> mapping_process_id;
  // Of a write-back whose failure no unlock of that process has returned yet.
  std::optional<ErrorCode> write_back_error;
  // The closes of its descriptors.
  uint64_t close_count = 0;
  // For select_leased_nodes.
  std::optional<int> opener_descriptor;
  int failed_lease_probe_count = 0;
  std::optional<SplitAppend> split_append;

  void transfer_state(auto& archive);
};

struct DirectoryHandle {
  // Owns the session that `reader` uses.
  std::shared_ptr<client::Session> session;
  client::DirectoryReader reader;
  // Of the last entry that the kernel has received.
  DirectoryCookie last_cookie;

  void transfer_state(auto& archive);
};

// The open handles of one kind. The kernel releases a handle after its last request has a reply.
template <typename Handle>
class HandleTable {
 public:
  HandleId add_handle(Handle handle) {
    last_id_ = last_id_.get_next();
    handles_.emplace(last_id_, std::make_unique<Handle>(std::move(handle)));
    return last_id_;
  }
  [[nodiscard]] Handle& get_handle(HandleId id) const { return *handles_.at(id); }
  [[nodiscard]] Handle* find_handle(HandleId id) const {
    return handles_.contains(id) ? &get_handle(id) : nullptr;
  }
  [[nodiscard]] std::vector<HandleId> list_ids() const {
    std::vector<HandleId> ids;
    ids.reserve(handles_.size());
    for (const auto& [id, handle] : handles_) ids.push_back(id);
    return ids;
  }
  std::unique_ptr<Handle> take_handle(HandleId id) {
    return std::move(handles_.extract(id).mapped());
  }

  // `create_handle` returns an object into which a handle can be loaded.
  void transfer_handles(auto& archive, const auto& create_handle);

 private:
  absl::flat_hash_map<HandleId, std::unique_ptr<Handle>> handles_;
  HandleId last_id_;
};

// Everything that the operations of one mount share. It belongs to one event loop.
struct MountState {
  static constexpr size_t kInspectionThreadCount = 2;

  MountState(MountOptions mount_options, Process& process)
      : options(std::move(mount_options)),
        client(process.get_network(), options.client),
        sessions(
            client, [this](InodeId inode) { return file_synchronizer.collect_other_stores(inode); },
            [this](const client::Session& session) { lost_locks.begin_fence(session); }),
        kernel(*this, process),
        file_notifier(kernel, nodes, process),
        blocking_inspection_pool(process, "inspect-slow", 1),
        name_service(process.create_worker_pool("groups", 1), gateway::look_up_system_groups),
        inspection_pool(process.create_worker_pool("inspect", kInspectionThreadCount)) {
    client.get_capabilities().enable_eviction([this] { return nodes.list_inodes(); });
  }

  const MountOptions options;
  client::Client client;
  SessionProvider sessions;
  KernelConnection kernel;
  Supervisor supervisor{options, client};
  RequestGate request_gate{kernel};
  NodeTable nodes;
  FileNotifier file_notifier;
  // For the reads of /proc that can wait for this mount.
  OverflowPool blocking_inspection_pool;
  BackgroundRequests background_requests{kernel};
  SnapshotEpochs snapshot_epochs{nodes};
  // Part of each handle of name_to_handle_at. Another cluster has the same inode numbers, so it
  // stays random unless the cluster has a fingerprint. It does not change after the mount.
  uint32_t node_generation = static_cast<uint32_t>(get_loop().generate_random());
  FillHistory fills{nodes};
  LookupHistory lookups{nodes, fills};
  DirectoryRelocator relocator{*this};
  ParentVerifier parent_verifier{*this};
  PermissionRefresher permission_refresher{*this};
  PlaceholderTable placeholders;
  MoveWatcher move_watcher{*this};
  KernelCache kernel_cache{*this, options.kernel_cache_mode};
  // Of the mounted file system; 0 until that is known.
  dev_t device = 0;
  HandleTable<FileHandle> files;
  // Each stays until its release is complete.
  absl::btree_map<std::pair<KernelNodeId, HandleId>, FileHandle*> writable_handles;
  LostLockFence lost_locks{*this};
  OpenFileSynchronizer file_synchronizer{*this};
  HandleTable<DirectoryHandle> directories;
  GroupReader groups;
  gateway::GroupResolver name_service;
  // The handles that may have buffered entries, with their number at the last reply.
  absl::btree_map<HandleId, size_t> buffered_listings;
  size_t buffered_entry_count = 0;
  InvisibleRenameGuard invisible_renames;
  // Reads /proc; see calling_thread.h.
  WorkerPool& inspection_pool;
  KilledCallerMonitor killed_callers{inspection_pool};
  bool has_reported_invisible_caller = false;
  // Only the export has caused the flag "ro".
  bool is_read_only_by_export = false;
  // New requests are refused.
  bool is_stopping = false;
  // Of the running `reelfs mount --restart`.
  std::optional<uint64_t> restart_request_id;
  // The requests, and the tasks that follow from them. A restart waits until it is empty.
  TaskScope requests;
  // The tasks that can last as long as the mount. The next daemon starts them again.
  TaskScope monitors;

  void transfer_state(auto& archive);
};

}  // namespace reelfs::fuse
