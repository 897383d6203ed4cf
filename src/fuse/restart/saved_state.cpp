#include "fuse/restart/saved_state.h"

#include "fuse/mount_state.h"
#include "fuse/nodes/link_removal.h"
#include "fuse/restart/client_state.h"
#include "fuse/restart/node_state.h"
#include "fuse/restart/walk_state.h"

namespace reelfs::fuse {
namespace {

void transfer_held_inodes(auto& archive, NodeTable& nodes,
                          const std::shared_ptr<client::Session>& session) {
  std::vector<KernelNodeId> ids = nodes.list_nodes();
  std::erase_if(ids, [&](KernelNodeId id) {
    const std::shared_ptr<HeldInode>& held = nodes.get_node(id).held_inode;
    return !held || held->session != session;
  });
  archive.transfer_value(ids);
  if (!archive.is_valid()) return;
  for (const KernelNodeId id : ids) {
    KernelNode& node = nodes.get_node(id);
    node.held_inode =
        std::make_shared<HeldInode>(session, session->hold_found_inode(node.inode, std::nullopt));
  }
}

void transfer_writable_handles(auto& archive, MountState& state) {
  std::vector<std::pair<KernelNodeId, HandleId>> keys;
  keys.reserve(state.writable_handles.size());
  for (const auto& [key, handle] : state.writable_handles) keys.push_back(key);
  archive.transfer_value(keys);
  for (const auto& key : keys) state.writable_handles[key] = state.files.find_handle(key.second);
}

}  // namespace

void RequestGate::transfer_state(auto& archive) {
  REELFS_TRANSFER_MEMBERS(archive, (deferred_requests_), kernel_, is_draining_, lock_waits_,
                          scope_);
}

void OpenFileSynchronizer::transfer_state(auto& archive) {
  REELFS_TRANSFER_MEMBERS(archive, (truncating_opens_, uncollected_nodes_), state_, writable_cache_,
                          running_opens_, index_, attached_session_, refresh_permits_,
                          refresh_count_, collection_mutex_, newest_collection_);
}

void FileHandle::transfer_state(auto& archive) {
  REELFS_TRANSFER_MEMBERS(archive,
                          (node, credentials, options, mapping_process_id, write_back_error,
                           close_count, opener_descriptor, failed_lease_probe_count, split_append),
                          current);
  client::OpenFile::transfer_file(archive, *current->session, current->file);
}

void DirectoryHandle::transfer_state(auto& archive) {
  REELFS_TRANSFER_MEMBERS(archive, (reader, last_cookie), session);
}

template <typename Handle>
void HandleTable<Handle>::transfer_handles(auto& archive, const auto& create_handle) {
  REELFS_TRANSFER_MEMBERS(archive, (last_id_), handles_);
  for (const HandleId id : archive.exchange_value(list_ids())) {
    std::unique_ptr<Handle>& handle = handles_[id];
    if (!handle) handle = std::make_unique<Handle>(create_handle());
    archive.transfer_value(*handle);
  }
}

void MountState::transfer_state(auto& archive) {
  REELFS_TRANSFER_MEMBERS(
      archive,
      (request_gate, nodes, snapshot_epochs, node_generation, fills, lookups, relocator,
       parent_verifier, placeholders, move_watcher, kernel_cache, file_synchronizer,
       buffered_listings, buffered_entry_count, invisible_renames, has_reported_invisible_caller,
       is_read_only_by_export),
      // These follow below, or are in the HandoverOffer.
      client, sessions, files, writable_handles, directories, kernel, device, restart_request_id,
      // These are idle after a drain. A fenced mount refuses the restart.
      file_notifier, background_requests, permission_refresher, lost_locks, killed_callers,
      is_stopping, requests,
      // These belong to one process.
      options, supervisor, blocking_inspection_pool, inspection_pool, groups, name_service,
      monitors);
  const std::shared_ptr<client::Session> session = sessions.find_current_session();
  archive.transfer_value(*session);
  const auto held_inodes = session->transfer_inodes(archive);
  transfer_held_inodes(archive, nodes, session);
  files.transfer_handles(
      archive, [&] { return FileHandle{.current = std::make_shared<SessionFile>(session)}; });
  transfer_writable_handles(archive, *this);
  directories.transfer_handles(archive, [&] {
    return DirectoryHandle{session, client::DirectoryReader(*session, {}, InodeId())};
  });
}

std::string save_mount_state(MountState& state) {
  std::string saved_state;
  Encoder encoder(saved_state);
  StateArchive archive(encoder);
  archive.transfer_value(state);
  return saved_state;
}

Status load_mount_state(MountState& state, std::string_view saved_state) {
  Decoder decoder(saved_state);
  StateArchive archive(decoder);
  archive.transfer_value(state);
  RETURN_IF_ERROR(archive.get_load_status());
  for (const HandleId id : state.files.list_ids()) {
    const FileHandle& handle = state.files.get_handle(id);
    state.file_synchronizer.get_index().add_handle(handle.current->file->get_inode(), id,
                                                   handle.node);
    state.file_synchronizer.get_writable_cache().record_pages(handle.node);
  }
  return {};
}

}  // namespace reelfs::fuse
