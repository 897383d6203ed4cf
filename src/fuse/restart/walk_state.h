// What the mount knows about its callers' path walks, as it is passed to the next daemon. A restart
// can happen between any two requests of one system call. A member is omitted if it is a reference,
// an estimate for speed, or unused while no request runs and the kernel has no timeout.
#pragma once

#include "fuse/mount_state.h"
#include "fuse/restart/state_archive.h"

namespace reelfs::fuse {

void SystemCall::transfer_state(auto& archive) {
  REELFS_TRANSFER_MEMBERS(archive, (description_, number_, flags_, open_flags_,
                                    accepts_cached_attributes_, access_mask_));
}

void RecentLookups::Lookup::transfer_state(auto& archive) {
  REELFS_TRANSFER_MEMBERS(
      archive, (name, inode, directory_reply, time, is_rename_name, is_in_retry, is_second_name,
                precedes_walk, ends_call, permissions, refusal, change_counter));
}

void RecentLookups::transfer_state(auto& archive) {
  REELFS_TRANSFER_MEMBERS(archive, (last, previous));
}

void LookupHistory::CreateConflict::transfer_state(auto& archive) {
  REELFS_TRANSFER_MEMBERS(archive, (name, attributes, end_time, start_node, start_getattr_count));
}

void LookupHistory::Retry::transfer_state(auto& archive) {
  REELFS_TRANSFER_MEMBERS(archive, (name, system_call, last_component, moved_directory, conflict,
                                    open_access_mask, needs_open_token));
}

void LookupHistory::ThreadState::transfer_state(auto& archive) {
  REELFS_TRANSFER_MEMBERS(
      archive, (lookups, missing_name, retry, system_call, rename_call, has_directory_lookup,
                last_request_time, continues_call, checked_directory, admitted_file,
                link_source_name, link_source_inode, consecutive_name_count));
}

void LookupHistory::transfer_state(auto& archive) {
  REELFS_TRANSFER_MEMBERS(archive, (current_threads_, older_threads_), nodes_, fills_);
}

void FillHistory::Entry::transfer_state(auto& archive) {
  REELFS_TRANSFER_MEMBERS(archive, (node, start_time, confirmed_start_time));
}

void FillHistory::transfer_state(auto& archive) {
  REELFS_TRANSFER_MEMBERS(archive, (entries_, entry_count_after_pruning_), nodes_, running_name_,
                          running_directory_);
}

void InvisibleRenameGuard::transfer_state(auto& archive) {
  REELFS_TRANSFER_MEMBERS(archive, (found_names_, lock_times_, record_count_after_pruning_));
}

void SnapshotEpochs::transfer_state(auto& archive) {
  REELFS_TRANSFER_MEMBERS(archive, (observations_), nodes_);
}

void DirectoryRelocator::transfer_state(auto& archive) {
  REELFS_TRANSFER_MEMBERS(archive, (last_lock_failure_time_), state_, queued_relocations_, walks_);
}

void ParentVerifier::transfer_state(auto& archive) {
  REELFS_TRANSFER_MEMBERS(archive, (found_links_, former_parents_, expected_retries_), state_,
                          waiting_lock_holder_count_);
}

void PlaceholderTable::Placeholder::transfer_state(auto& archive) {
  REELFS_TRANSFER_MEMBERS(archive, (relocation, parent, thread_id));
}

void PlaceholderTable::transfer_state(auto& archive) {
  REELFS_TRANSFER_MEMBERS(archive, (placeholders_));
}

void MoveWatcher::Generations::transfer_state(auto& archive) {
  REELFS_TRANSFER_MEMBERS(archive, (current, older));
}

void MoveWatcher::transfer_state(auto& archive) {
  // The next daemon checks every watched directory.
  REELFS_TRANSFER_MEMBERS(archive, (generations_), state_, attached_session_, checked_nodes_,
                          is_search_due_, search_permits_, check_permits_);
}

void KernelCache::NodeUsage::transfer_state(auto& archive) {
  REELFS_TRANSFER_MEMBERS(archive, (last_use_times, attribute_timeout_end));
}

void KernelCache::transfer_state(auto& archive) {
  REELFS_TRANSFER_MEMBERS(archive, (usages_, attribute_suspension_end_), state_, refills_,
                          export_access_, mode_, tracker_, entry_invalidator_, fill_thread_,
                          running_fill_, next_usage_cleanup_time_, due_nodes_,
                          prepared_directories_, is_filling_, is_paused_, progress_, poll_permits_,
                          working_set_, tasks_);
}

}  // namespace reelfs::fuse
