// What the mount knows about the kernel's inodes and pages, as it is passed to the next daemon. A
// member is omitted if it is unused while no request or notification runs.
#pragma once

#include "fuse/nodes/node_table.h"
#include "fuse/restart/state_archive.h"

namespace reelfs::fuse {

void PageBaselines::transfer_state(auto& archive) {
  REELFS_TRANSFER_MEMBERS(archive, (pages_, padding_offset_), pending_unlocks_);
}

void ReplacedBytes::transfer_state(auto& archive) {
  REELFS_TRANSFER_MEMBERS(archive, (spans_, old_content_offset_, old_content_));
}

void LastPageState::transfer_state(auto& archive) {
  REELFS_TRANSFER_MEMBERS(
      archive, (valid_end, whole_file_drop, write_back_end, written_padding, writer_thread_id),
      write_completion);
}

void PageCacheState::transfer_state(auto& archive) {
  REELFS_TRANSFER_MEMBERS(
      archive,
      (refreshed_version_, refresh_, page_change_, invalidations_, has_kernel_invalidation_,
       may_have_pages_, thread_id_, reads_of_thread_, reads_of_other_threads_, replaced_bytes_,
       populated_end_, baselines_, last_page_),
      is_truncating_, lock_holder_count_, truncating_open_count_, truncation_waiters_,
      write_back_permits_, read_permits_, pending_write_, withheld_reads_, pending_write_waiters_,
      transfers_);
}

void EndReaders::transfer_state(auto& archive) {
  REELFS_TRANSFER_MEMBERS(archive, (read_counts_, live_thread_count_));
}

void UnappliedReply::transfer_state(auto& archive) {
  REELFS_TRANSFER_MEMBERS(archive, (thread_id, holds_inode_lock, size, is_watched, application));
}

void KernelFileSize::transfer_state(auto& archive) {
  REELFS_TRANSFER_MEMBERS(archive,
                          (size_, newest_size_, has_ever_shrunk_, has_lowering_caller_, version_,
                           last_shrink_version_, confirmed_version_, verified_version_, store_size_,
                           reply_, possible_sizes_, readers_, readable_handles_),
                          raise_, store_, lowering_count_);
}

void KernelPermissions::transfer_state(auto& archive) {
  REELFS_TRANSFER_MEMBERS(archive, (permissions_, version_, refreshed_version_, has_changed_acls_,
                                    has_lost_access_acl_));
}

void KernelDirectory::transfer_state(auto& archive) {
  REELFS_TRANSFER_MEMBERS(
      archive,
      (location, former_locations, previous_location, version, pending_rename_count, last_rename,
       last_relocation, recent_threads, parent_inode, final_parent, attributes, filled_attributes,
       permission_check_count, permission_check_time, getattr_count, may_have_unapplied_lookup,
       may_be_mount_point, handle_count, listing_capability, attribute_timeout_end,
       has_cached_distinct_child, denied_threads, withholds_acl, retrying_threads),
      required_getattr_count);
}

void KernelNode::transfer_state(auto& archive) {
  // MountState::transfer_state sets held_inode.
  REELFS_TRANSFER_MEMBERS(
      archive,
      (inode, lookup_count, creating_thread, may_have_hidden_reference, has_reused_tag,
       has_had_entry_timeout, last_file_name, may_have_other_parent, may_have_other_dentry,
       directory, placeholder_target, last_attributes, open_proof, link_observation, page_cache,
       file_size, permissions),
      link_removal_count, held_inode, blocked_lock_wait);
}

void NodeTable::transfer_state(auto& archive) {
  REELFS_TRANSFER_MEMBERS(
      archive,
      (nodes_, ids_by_inode_, directories_by_name_, directories_by_previous_name_, files_by_name_,
       last_alias_id_, rename_count_),
      on_move_);
}

}  // namespace reelfs::fuse
