// What the classes of src/client pass to the next daemon. A member is omitted if it is a reference,
// a cache, or unused after Session::try_finish_changes has succeeded and all calls have returned.
#pragma once

#include "client/file/open_inode.h"
#include "client/session/directory_reader.h"
#include "fuse/restart/state_archive.h"

namespace reelfs {

void LinkSet::transfer_state(auto& archive) {
  REELFS_TRANSFER_MEMBERS(archive, (block_limit_, blocks_));
}

namespace client {

void CapabilityTable::transfer_state(auto& archive) {
  REELFS_TRANSFER_MEMBERS(archive, (inodes_, insertion_count_), sessions_, snapshot_epochs_,
                          list_used_inodes_, generation_size_);
}

void SlotTable::transfer_state(auto& archive) {
  REELFS_TRANSFER_MEMBERS(archive, (slots_), free_slots_);
}

void ReportTracker::transfer_state(auto& archive) {
  REELFS_TRANSFER_MEMBERS(archive, (latest_, reported_count_), pending_creates_);
}

void LostWrites::transfer_state(auto& archive) {
  REELFS_TRANSFER_MEMBERS(archive, (losses_, pending_marks_), observers_);
}

void PendingMarks::transfer_state(auto& archive) {
  REELFS_TRANSFER_MEMBERS(archive, (marks_), registrations_, sending_inodes_, reply_waiters_);
}

void LostWrites::Observer::transfer_state(auto& archive) {
  REELFS_TRANSFER_MEMBERS(archive, (error_code_, has_only_discarded_stores_), losses_, inode_,
                          is_writable_);
}

void Session::transfer_state(auto& archive) {
  REELFS_TRANSFER_MEMBERS(
      archive,
      (keep_alive_interval_, renewal_time_, squashes_root_, squashing_expiry_, slots_, reports_),
      client_, route_, id_, has_ended_, end_waiters_, lost_writes_, on_lock_release_, on_lock_loss_,
      cancelled_mutations_, cache_, open_inodes_, scope_);
  archive.transfer_value(*lost_writes_);
  archive.transfer_value(client_.get_capabilities());
}

std::vector<std::shared_ptr<OpenInode>> Session::transfer_inodes(auto& archive) {
  std::vector<InodeId> ids;
  ids.reserve(open_inodes_.size());
  for (const auto& [id, inode] : open_inodes_) ids.push_back(id);
  archive.transfer_value(ids);
  std::vector<std::shared_ptr<OpenInode>> inodes;
  inodes.reserve(ids.size());
  for (const InodeId id : ids) archive.transfer_value(*inodes.emplace_back(hold_inode(id)));
  return inodes;
}

void ChangeHistory::transfer_state(auto& archive) {
  REELFS_TRANSFER_MEMBERS(archive, (base_version_, known_counter_, later_counters_), last_sequence_,
                          pending_changes_, reply_waiters_);
}

void InodeLocks::HeldRange::transfer_state(auto& archive) {
  // transfer_ranges_of sets `file`.
  REELFS_TRANSFER_MEMBERS(archive, (lock, is_abandoned, request_time, is_pending), file);
}

void InodeLocks::transfer_state(auto& archive) {
  REELFS_TRANSFER_MEMBERS(archive, (ranges_), inode_, queue_, is_repeating_release_, mutex_,
                          handled_grant_, bypass_mutex_);
}

void InodeLocks::transfer_ranges_of(auto& archive, const OpenFile* file) {
  for (HeldRange& range : ranges_) {
    if (archive.exchange_value(range.file == file)) range.file = file;
  }
}

void OpenInode::transfer_state(auto& archive) {
  // Its base class has a member, so it cannot be checked.
  REELFS_TRANSFER_UNCHECKED(archive, attributes_, history_, is_protected_, has_sent_write_, locks_);
}

void OpenFile::transfer_file(auto& archive, Session& session, std::unique_ptr<OpenFile>& file) {
  const auto attributes = archive.exchange_value(file ? file->opened_attributes_ : Attributes());
  const auto authority = archive.exchange_value(file ? *file->authority_ : FileAuthority());
  const auto options = archive.exchange_value(file ? file->options_ : OpenOptions());
  if (!file) {
    file = std::make_unique<OpenFile>(session.hold_found_inode(attributes.inode, std::nullopt),
                                      authority, options, attributes, std::nullopt, false);
  }
  archive.transfer_value(*file);
}

void OpenFile::transfer_state(auto& archive) {
  // transfer_file passes the first four to the constructor.
  REELFS_TRANSFER_MEMBERS(archive, (was_created_, losses_), inode_, authority_, options_,
                          opened_attributes_, write_authority_, located_reader_, read_cache_);
  set_writer(archive.exchange_value(write_authority_->credentials));
  inode_->get_locks().transfer_ranges_of(archive, this);
}

void DirectoryReader::transfer_state(auto& archive) {
  REELFS_TRANSFER_MEMBERS(
      archive,
      (request_, entries_, end_cookie_, position_, released_links_, initial_read_ahead_count_,
       read_ahead_count_, has_page_, is_last_page_, returned_links_),
      session_);
}

}  // namespace client
}  // namespace reelfs
