#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "base/bytes.h"
#include "base/result.h"
#include "client/file/change_history.h"
#include "client/file/file_authority.h"
#include "client/file/inode_locks.h"
#include "client/file/lost_writes.h"
#include "client/session/report_tracker.h"
#include "protocol/data_operations.h"
#include "protocol/inode_operations.h"
#include "protocol/lock_operations.h"
#include "runtime/task.h"
#include "runtime/wait_list.h"

namespace reelfs::client {

class LocatedReader;
class OpenInode;
class ReadCache;
class Session;

struct OpenOptions {
  uint8_t access_mask = kAccessRead;
  // O_TRUNC.
  bool truncates = false;
  // O_SYNC: a write returns when it is committed.
  bool is_synchronous = false;
  // O_DIRECT: as is_synchronous, and every read goes to the cluster.
  bool is_direct = false;
  // Session::get_round_count() from before the lookup that found the inode. With it, an inode that
  // was unlinked after the lookup is opened, as in a local file system, and not reported as stale.
  std::optional<RoundCount> round_count_before_lookup;

  [[nodiscard]] uint8_t get_required_rights() const {
    return access_mask | (truncates ? kAccessWrite : 0);
  }
};

struct CreateFileOptions {
  uint16_t mode = 0644;
  bool is_exclusive = true;
  OpenOptions open = {.access_mask = kAccessRead | kAccessWrite};
  // See CreateRequest::is_anonymous.
  bool is_anonymous = false;
  // See CreateRequest::umasked_bits.
  uint16_t umasked_bits = 0;
};

// Ends a blocking lock request, which then returns kInterrupted unless it has acquired the lock.
class Interruption {
 public:
  void request_interruption() {
    is_requested_ = true;
    waiters_.notify_all();
  }
  [[nodiscard]] bool is_requested() const { return is_requested_; }

 private:
  friend class InodeLocks;

  bool is_requested_ = false;
  WaitList waiters_;
};

// An open regular file, which stays usable after it is renamed or unlinked. Its content is
// close-to-open consistent and coherent under locks, and the session always reads its own writes.
// Calls may overlap, and the file must outlive them.
class OpenFile {
 public:
  // Called by Session. `content` is the whole content, if the server sent it.
  OpenFile(std::shared_ptr<OpenInode> inode, FileAuthority authority, const OpenOptions& options,
           Attributes attributes, std::optional<Bytes> content, bool was_created);
  OpenFile(const OpenFile&) = delete;
  OpenFile& operator=(const OpenFile&) = delete;
  // Without close_file, buffered writes are still sent, and locks stay.
  ~OpenFile();

  // Returns fewer than `length` bytes only at the end of the file. `is_direct` gives one call the
  // effect of OpenOptions::is_direct.
  Task<Result<Bytes>> read_at(uint64_t offset, size_t length, bool is_direct = false);
  // Drops what the session has cached of the inode's content.
  void invalidate_content();
  // Calls commit_write if the file is synchronous, and otherwise buffer_write.
  Task<Status> write_at(uint64_t offset, Bytes data);
  // After the failure of a buffered write, every read, write, flush, set_lock and close_file of
  // each writable file of the inode fails; see LostWrites.
  Task<Status> buffer_write(uint64_t offset, Bytes data);
  // Returns when `data` is committed. Up to kMaximumTransferSize bytes, its failure affects no
  // other call.
  Task<Status> commit_write(uint64_t offset, Bytes data);
  // O_APPEND. Returns the offset of the committed data. Atomic up to kMaximumTransferSize bytes.
  Task<Result<uint64_t>> append_data(Bytes data);
  // fsync: on success, all earlier writes of the session to this inode are durable.
  Task<Status> flush_writes();
  // Like flush_writes, but fails only for a writable file that was open during the failure.
  Task<Status> flush_for_descriptor_close();
  // Flushes, and releases the ranges that were last locked through this file. Sends nothing if
  // there are no buffered writes and no locks.
  Task<Status> close_file();

  // For data that the caller has accepted and could not pass to buffer_write; see PendingMarks.
  void record_lost_range(LostRange range);

  // Makes later writes and allocations those of `credentials`, with the rights of the open. The
  // server clears setuid and setgid unless they are root's.
  void set_writer(const Credentials& credentials);

  // ftruncate and other changes under the rights of the open. Assigns the inode and the token.
  Task<Result<Attributes>> set_attributes(SetAttributesRequest request);
  Task<Status> truncate_file(uint64_t size);
  // fallocate. Assigns the id, credentials, inode and token.
  Task<Status> allocate_range(AllocateRequest request);
  // SEEK_HOLE or SEEK_DATA.
  Task<Result<uint64_t>> seek_offset(uint64_t offset, bool seeks_hole);

  // The lock functions assign lock.session. Acquires or releases a lock without waiting, after a
  // flush. Returns a conflicting lock, in which case nothing changed.
  Task<Result<std::optional<FileLock>>> set_lock(FileLock lock, LockGrantHandler on_grant = {});
  // Waits until the lock is acquired. Deadlocks are not detected.
  Task<Status> wait_for_lock(FileLock lock, Interruption* interruption = nullptr,
                             LockGrantHandler on_grant = {});
  // F_GETLK.
  Task<Result<std::optional<FileLock>>> test_lock(FileLock lock);
  // True if the shared `lock` covers an exclusive range of its owner.
  [[nodiscard]] bool is_downgrade(const FileLock& lock) const;
  // These three cover the ranges that were last locked through this file.
  [[nodiscard]] bool has_locks() const;
  [[nodiscard]] std::vector<FileLock> list_locks() const;
  // See InodeLocks::list_boundaries.
  [[nodiscard]] std::vector<uint64_t> list_lock_boundaries() const;

  [[nodiscard]] InodeId get_inode() const { return opened_attributes_.inode; }
  // The attributes at the time of the open.
  [[nodiscard]] const Attributes& get_opened_attributes() const { return opened_attributes_; }
  // The newest size that the session has seen, including its buffered writes.
  [[nodiscard]] uint64_t get_known_size() const;
  // For the newest attributes that the session has seen.
  Task<BaseVersion> obtain_base_version();
  [[nodiscard]] bool has_buffered_writes() const;
  [[nodiscard]] bool has_seen_lost_write() const { return losses_.has_seen_loss(); }
  [[nodiscard]] bool was_created() const { return was_created_; }
  // True if nothing is lost by replacing this file with one of another session: it has no locks,
  // and if it is writable, the inode has no locks, no buffered writes and no failed writes. A write
  // may rely on a lock that was taken through another file.
  [[nodiscard]] bool is_replaceable() const;

  // Saves `file`, or loads it into `session`, which must hold its inode.
  static void transfer_file(auto& archive, Session& session, std::unique_ptr<OpenFile>& file);
  void transfer_state(auto& archive);

 private:
  Task<Result<ReadResponse>> read_piece(uint64_t offset, size_t length, bool is_direct);
  Task<Result<ReadResponse>> fetch_range(uint64_t offset, uint32_t length, bool is_direct);
  // Appends if there is no `offset`.
  Task<Result<uint64_t>> send_write(std::optional<uint64_t> offset, Bytes data);
  [[nodiscard]] bool is_writable() const;
  [[nodiscard]] Status check_writable() const;
  Status report_lost_write();

  std::shared_ptr<OpenInode> inode_;
  std::shared_ptr<const FileAuthority> authority_;
  std::shared_ptr<const FileAuthority> write_authority_ = authority_;
  OpenOptions options_;
  Attributes opened_attributes_;
  bool was_created_;
  LostWrites::Observer losses_;
  // Created on first use.
  std::unique_ptr<LocatedReader> located_reader_;
  std::unique_ptr<ReadCache> read_cache_;
};

}  // namespace reelfs::client
