#include "client/file/open_file.h"

#include <sys/stat.h>

#include <algorithm>

#include "client/file/located_reader.h"
#include "client/file/open_inode.h"
#include "client/session/session.h"
#include "protocol/permissions.h"

namespace reelfs::client {
namespace {

bool may_clear_privilege_bits(const Attributes& attributes, const Credentials& writer) {
  if ((attributes.mode & (S_ISUID | S_ISGID)) == 0) return false;
  Permissions permissions = get_permissions(attributes);
  clear_privilege_bits(permissions, writer);
  return permissions.mode != attributes.mode || is_affected_by_squashing(writer);
}

}  // namespace

OpenFile::OpenFile(std::shared_ptr<OpenInode> inode, FileAuthority authority,
                   const OpenOptions& options, Attributes attributes, std::optional<Bytes> content,
                   bool was_created)
    : inode_(std::move(inode)),
      authority_(std::make_shared<const FileAuthority>(std::move(authority))),
      options_(options),
      opened_attributes_(std::move(attributes)),
      was_created_(was_created),
      losses_(inode_->get_session().get_lost_writes(), inode_->get_id(), is_writable()) {
  inode_->set_open_token(authority_->token);
  if (options_.is_direct) return;
  read_cache_ = std::make_unique<ReadCache>(
      inode_->get_session().get_client().get_read_caches(),
      [this](uint64_t offset, uint32_t length) {
        return fetch_range(offset, length, /*is_direct=*/false);
      },
      inode_->get_generation(), std::move(content));
  // A writer would invalidate the content.
  if (!is_writable()) read_cache_->enable_whole_read();
}

OpenFile::~OpenFile() { inode_->get_locks().forget_file(this); }

Task<Result<Bytes>> OpenFile::read_at(uint64_t offset, size_t length, bool is_direct) {
  if ((options_.access_mask & (kAccessRead | kAccessExecute)) == 0) {
    co_return make_error(ErrorCode::kBadHandle, "the file is not open for reading");
  }
  if (offset >= kMaximumFileSize) co_return Bytes();
  if (inode_->get_write_buffer().get_end_offset() > offset) {
    co_await inode_->get_write_buffer().flush_segments();
  }
  CO_RETURN_IF_ERROR(inode_->get_session().check_not_ended());
  // The content would lack a write that has returned success.
  CO_RETURN_IF_ERROR(losses_.get_read_error(is_direct || options_.is_direct));

  std::string content;
  while (content.size() < length) {
    const uint64_t position = offset + content.size();
    CO_ASSIGN_OR_RETURN(ReadResponse piece,
                        co_await read_piece(position, length - content.size(), is_direct));
    const bool is_last_piece = piece.data.empty() || content.size() + piece.data.size() >= length ||
                               position + piece.data.size() >= piece.file_size;
    if (is_last_piece && content.empty()) co_return std::move(piece.data);
    if (content.empty()) content.reserve(std::min<uint64_t>(length, piece.file_size - offset));
    content.append(piece.data.get_view());
    if (is_last_piece) break;
  }
  co_return Bytes(std::move(content));
}

void OpenFile::invalidate_content() { inode_->invalidate_content(); }

Task<Status> OpenFile::write_at(uint64_t offset, Bytes data) {
  // The server clears setuid and setgid on a write, which must be visible when the write returns.
  if (options_.is_synchronous || options_.is_direct ||
      may_clear_privilege_bits(inode_->get_committed_attributes(), write_authority_->credentials)) {
    return commit_write(offset, std::move(data));
  }
  return buffer_write(offset, std::move(data));
}

Task<Status> OpenFile::buffer_write(uint64_t offset, Bytes data) {
  CO_RETURN_IF_ERROR(check_writable());
  if (offset > kMaximumFileSize || data.size() > kMaximumFileSize - offset) {
    co_return make_error(ErrorCode::kFileTooLarge);
  }
  WriteBuffer& buffer = inode_->get_write_buffer();
  for (size_t position = 0; position < data.size(); position += kMaximumTransferSize) {
    CO_RETURN_IF_ERROR(check_writable());
    inode_->buffer_write(write_authority_, offset + position,
                         data.get_view().substr(position, kMaximumTransferSize));
    if (buffer.is_full()) co_await buffer.wait_for_capacity();
  }
  if (inode_->has_unregistered_write()) co_await buffer.flush_segments();
  co_return Status();
}

Task<Status> OpenFile::commit_write(uint64_t offset, Bytes data) {
  if (data.empty() || data.size() > kMaximumTransferSize) {
    CO_RETURN_IF_ERROR(co_await buffer_write(offset, std::move(data)));
    co_return co_await flush_for_descriptor_close();
  }
  co_await inode_->get_write_buffer().flush_segments();
  CO_RETURN_IF_ERROR(check_writable());
  CO_RETURN_IF_ERROR(co_await send_write(offset, std::move(data)));
  co_return Status();
}

Task<Result<uint64_t>> OpenFile::append_data(Bytes data) {
  co_await inode_->get_write_buffer().flush_segments();
  CO_RETURN_IF_ERROR(check_writable());
  std::optional<uint64_t> first_offset;
  for (size_t position = 0; position < data.size(); position += kMaximumTransferSize) {
    CO_ASSIGN_OR_RETURN(
        const uint64_t offset,
        co_await send_write(std::nullopt, data.get_slice(position, kMaximumTransferSize)));
    if (!first_offset) first_offset = offset;
  }
  co_return first_offset.value_or(inode_->get_committed_attributes().size);
}

Task<Status> OpenFile::flush_writes() {
  co_await inode_->get_write_buffer().flush_segments();
  co_return report_lost_write();
}

Task<Status> OpenFile::flush_for_descriptor_close() {
  if (is_writable()) co_await inode_->get_write_buffer().flush_segments();
  co_return losses_.get_write_error();
}

Task<Status> OpenFile::close_file() {
  // Locks come first, so that this release precedes a lock request that is made after the call.
  Status release_status = co_await inode_->get_locks().release_file(this);
  CO_RETURN_IF_ERROR(co_await flush_for_descriptor_close());
  co_return release_status;
}

void OpenFile::record_lost_range(LostRange range) { inode_->add_pending_mark(range, *authority_); }

void OpenFile::set_writer(const Credentials& credentials) {
  if (credentials.user == write_authority_->credentials.user) return;
  write_authority_ =
      credentials.user == authority_->credentials.user
          ? authority_
          : std::make_shared<const FileAuthority>(FileAuthority{credentials, authority_->token});
}

Task<Result<Attributes>> OpenFile::set_attributes(SetAttributesRequest request) {
  request.inode = get_inode();
  request.token = authority_->token;
  return inode_->get_session().set_attributes(std::move(request));
}

Task<Status> OpenFile::truncate_file(uint64_t size) {
  CO_RETURN_IF_ERROR(
      co_await set_attributes({.credentials = authority_->credentials, .size = size}));
  co_return Status();
}

Task<Status> OpenFile::allocate_range(AllocateRequest request) {
  request.credentials = write_authority_->credentials;
  request.inode = get_inode();
  request.token = authority_->token;
  co_await inode_->get_write_buffer().flush_segments();
  ChangeHistory::PendingChange change(inode_->get_history());
  CO_ASSIGN_OR_RETURN(const Attributes attributes,
                      co_await inode_->get_session().call(std::move(request)));
  change.record_reply(attributes);
  inode_->observe_attributes(attributes);
  co_return Status();
}

Task<Result<uint64_t>> OpenFile::seek_offset(uint64_t offset, bool seeks_hole) {
  co_await inode_->get_write_buffer().flush_segments();
  co_return co_await inode_->get_session().call(SeekRequest{get_inode(), offset, seeks_hole});
}

Task<Result<std::optional<FileLock>>> OpenFile::set_lock(FileLock lock, LockGrantHandler on_grant) {
  const bool acquires = lock.type != LockType::kUnlock;
  if (acquires) {
    co_await inode_->get_write_buffer().flush_segments();
    if (losses_.has_seen_loss()) CO_RETURN_IF_ERROR(report_lost_write());
  }
  auto conflict = co_await inode_->get_locks().set_lock(this, lock, std::move(on_grant));
  // The lock is released even if a write under it has failed.
  if (!acquires && losses_.has_seen_loss()) CO_RETURN_IF_ERROR(report_lost_write());
  co_return conflict;
}

Task<Status> OpenFile::wait_for_lock(FileLock lock, Interruption* interruption,
                                     LockGrantHandler on_grant) {
  Interruption own_interruption;
  if (interruption == nullptr) interruption = &own_interruption;
  InodeLocks& locks = inode_->get_locks();
  InodeLocks::QueuedRequest request(locks, lock, *interruption);
  CO_RETURN_IF_ERROR(co_await request.wait_until_oldest());
  while (true) {
    CO_ASSIGN_OR_RETURN(const std::optional<FileLock> conflict, co_await set_lock(lock, on_grant));
    if (!conflict) co_return Status();
    // flock gives up its old lock during a conversion, so two upgrades do not deadlock. Another
    // thread may have completed the conversion meanwhile.
    if (lock.family == LockFamily::kFlock) {
      CO_RETURN_IF_ERROR(
          co_await locks.release_owner(lock.family, lock.owner, /*kept_type=*/lock.type));
    }
    CO_RETURN_IF_ERROR(co_await locks.wait_for_release(lock, *interruption));
  }
}

Task<Result<std::optional<FileLock>>> OpenFile::test_lock(FileLock lock) {
  return inode_->get_locks().test_lock(lock);
}

bool OpenFile::is_downgrade(const FileLock& lock) const {
  return inode_->get_locks().is_downgrade(lock);
}

bool OpenFile::has_locks() const { return inode_->get_locks().has_locks_of(this); }

std::vector<FileLock> OpenFile::list_locks() const { return inode_->get_locks().list_locks(this); }

std::vector<uint64_t> OpenFile::list_lock_boundaries() const {
  return inode_->get_locks().list_boundaries();
}

uint64_t OpenFile::get_known_size() const { return inode_->get_merged_attributes().size; }

Task<BaseVersion> OpenFile::obtain_base_version() {
  return inode_->get_history().obtain_base_version(
      inode_->get_committed_attributes().change_counter);
}

bool OpenFile::has_buffered_writes() const { return !inode_->get_write_buffer().is_empty(); }

bool OpenFile::is_replaceable() const {
  const InodeLocks& locks = inode_->get_locks();
  if (!is_writable()) return !locks.has_locks_of(this);
  return !locks.has_locks() && !has_buffered_writes() && !losses_.has_seen_loss();
}

Task<Result<ReadResponse>> OpenFile::read_piece(uint64_t offset, size_t length, bool is_direct) {
  const auto piece_length = static_cast<uint32_t>(std::min<size_t>(length, kMaximumTransferSize));
  if (is_direct || options_.is_direct) return fetch_range(offset, piece_length, /*is_direct=*/true);
  return read_cache_->read_range(offset, piece_length, inode_->get_generation(),
                                 inode_->get_committed_attributes().size);
}

Task<Result<ReadResponse>> OpenFile::fetch_range(uint64_t offset, uint32_t length, bool is_direct) {
  if (is_direct || !inode_->should_locate_data()) {
    return inode_->get_session().call(
        ReadRequest{authority_->credentials, get_inode(), authority_->token, offset, length});
  }
  if (!located_reader_) located_reader_ = std::make_unique<LocatedReader>(*inode_, *authority_);
  return located_reader_->read_range(offset, length);
}

Task<Result<uint64_t>> OpenFile::send_write(std::optional<uint64_t> offset, Bytes data) {
  return inode_->send_write({.credentials = write_authority_->credentials,
                             .token = authority_->token,
                             .offset = offset,
                             .data = std::move(data)});
}

bool OpenFile::is_writable() const { return (options_.access_mask & kAccessWrite) != 0; }

Status OpenFile::check_writable() const {
  if (!is_writable()) return make_error(ErrorCode::kBadHandle, "the file is not open for writing");
  RETURN_IF_ERROR(losses_.get_write_error());
  return inode_->get_session().check_not_ended();
}

Status OpenFile::report_lost_write() {
  RETURN_IF_ERROR(inode_->get_session().get_lost_writes().report_loss(get_inode()));
  return losses_.get_write_error();
}

}  // namespace reelfs::client
