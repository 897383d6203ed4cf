#include "client/file/open_inode.h"

#include <algorithm>

#include "client/session/session.h"

namespace reelfs::client {

OpenInode::OpenInode(Session& session, InodeId inode)
    : session_(session),
      inode_(inode),
      buffered_mark_(session.get_client()),
      write_buffer_(session.get_client().get_write_budget(),
                    session.get_client().get_upload_window(), *this) {
  session_.open_inodes_.emplace(inode_, this);
}

OpenInode::~OpenInode() { session_.open_inodes_.erase(inode_); }

void OpenInode::buffer_write(const std::shared_ptr<const FileAuthority>& authority, uint64_t offset,
                             std::string_view data) {
  buffered_mark_.add_range({offset, offset + data.size()}, attributes_, *authority);
  write_buffer_.add_write(authority, offset, data);
  if (!std::exchange(has_write_back_task_, true)) {
    spawn_session_task(write_back_periodically(shared_from_this()));
  }
}

Task<Result<uint64_t>> OpenInode::send_write(WriteRequest request) {
  request.inode = inode_;
  has_sent_write_ = true;
  const std::shared_ptr<TimeChange> time_change = std::exchange(next_time_change_, nullptr);
  if (time_change) request.times = time_change->times;
  ChangeHistory::PendingChange change(history_);
  CO_ASSIGN_OR_RETURN(const WriteResponse response, co_await session_.call(std::move(request)));
  change.record_reply(response.attributes);
  observe_attributes(response.attributes);
  if (time_change) time_change->was_applied = response.has_set_times;
  co_return response.offset;
}

Task<bool> OpenInode::try_flush_with_times(const SetAttributesRequest& changes) {
  SetAttributesRequest other_changes = changes;
  other_changes.access_time = other_changes.modification_time = std::nullopt;
  if (has_attribute_changes(other_changes) || !changes.modification_time ||
      !changes.modification_time->time || (changes.access_time && !changes.access_time->time) ||
      !session_.get_client().may_send_write_times() ||
      !write_buffer_.has_single_write(changes.credentials.user)) {
    co_return false;
  }
  const auto change = std::make_shared<TimeChange>(TimeChange{
      {changes.access_time.value_or(TimeUpdate()).time, *changes.modification_time->time}});
  next_time_change_ = change;
  write_buffer_.start_flush();
  next_time_change_.reset();
  co_await write_buffer_.flush_segments();
  co_return change->was_applied;
}

void OpenInode::observe_attributes(const Attributes& attributes) {
  history_.observe_attributes(attributes_, attributes);
  if (attributes.change_counter > attributes_.change_counter) invalidate_content();
  if (attributes.change_counter >= attributes_.change_counter) attributes_ = attributes;
}

Attributes OpenInode::get_merged_attributes() const {
  Attributes merged = attributes_;
  const uint64_t buffered_end = write_buffer_.get_end_offset();
  merged.size = std::max(merged.size, buffered_end);
  return merged;
}

Task<Result<std::string>> OpenInode::send_upload(UploadRequest request) {
  request.inode = inode_;
  CO_ASSIGN_OR_RETURN(UploadResponse response, co_await session_.call(std::move(request)));
  session_.get_client().set_upload_size(response.upload_size);
  co_return std::move(response.receipt);
}

uint32_t OpenInode::get_upload_size() const { return session_.get_client().get_upload_size(); }

void OpenInode::record_lost_write(ErrorCode code) {
  // The end of the session has recorded the loss of all buffered writes.
  if (!session_.has_ended()) session_.get_lost_writes().record_loss(inode_, code);
}

void OpenInode::record_lost_range(LostRange range, const FileAuthority& authority) {
  if (!session_.has_ended()) add_pending_mark(range, authority);
}

void OpenInode::add_pending_mark(LostRange range, const FileAuthority& authority) {
  session_.get_lost_writes().get_pending_marks().add_mark(session_.get_client(), attributes_, range,
                                                          authority);
}

// After an error the mark stays pending, and a mount sends it again when the file is closed.
Task<> OpenInode::store_loss_mark() {
  if (session_.has_ended()) co_return;
  PendingMarks& marks = session_.get_lost_writes().get_pending_marks();
  // The refused write follows every truncation so far, also those that the session has not seen.
  if (const Result<Attributes> file = co_await session_.get_attributes(inode_))
    marks.raise_change_counter(*file);
  static_cast<void>(co_await marks.store_mark(session_, inode_));
}

void OpenInode::spawn_session_task(Task<> task) { session_.scope_.spawn_task(std::move(task)); }

bool OpenInode::should_locate_data() const {
  return (attributes_.size > kMaximumTransferSize && !has_sent_write_) ||
         should_force_path("client.locate_any_file");
}

// Also keeps the inode held until its last write has a reply.
Task<> OpenInode::write_back_periodically(std::shared_ptr<OpenInode> self) {
  co_await self->write_buffer_.write_back_until_empty();
  self->has_write_back_task_ = false;
}

}  // namespace reelfs::client
