#pragma once

#include <memory>
#include <optional>

#include "client/file/change_history.h"
#include "client/file/inode_locks.h"
#include "client/file/mark_table.h"
#include "client/file/read_cache.h"
#include "client/file/write_buffer.h"
#include "protocol/inode_operations.h"

namespace reelfs::client {

class Session;

// What the files of one session share for one inode. The session reports the inode as held while
// this object exists.
class OpenInode final : public std::enable_shared_from_this<OpenInode>, public WriteSender {
 public:
  OpenInode(Session& session, InodeId inode);
  OpenInode(const OpenInode&) = delete;
  OpenInode& operator=(const OpenInode&) = delete;
  ~OpenInode() override;

  // Requires 0 < data.size() <= kMaximumTransferSize.
  void buffer_write(const std::shared_ptr<const FileAuthority>& authority, uint64_t offset,
                    std::string_view data);
  // Assigns the request's inode. Returns the offset of the committed data.
  Task<Result<uint64_t>> send_write(WriteRequest request) override;
  // If `changes` has only explicit times and one write is buffered, commits both together. Returns
  // false unless the times were set.
  Task<bool> try_flush_with_times(const SetAttributesRequest& changes);
  Task<Result<std::string>> send_upload(UploadRequest request) override;
  [[nodiscard]] uint32_t get_upload_size() const override;
  void record_lost_write(ErrorCode code) override;
  void record_lost_range(LostRange range, const FileAuthority& authority) override;
  Task<> store_loss_mark() override;
  void handle_empty_buffer() override { buffered_mark_.remove_entry(); }
  // True if the death of this process would lose a buffered write without a mark.
  [[nodiscard]] bool has_unregistered_write() const { return buffered_mark_.has_omitted_range(); }
  void add_pending_mark(LostRange range, const FileAuthority& authority);
  [[nodiscard]] uint64_t get_committed_size() const override { return attributes_.size; }
  // The task is cancelled when the session is destroyed.
  void spawn_session_task(Task<> task);
  // False for a small file, which needs no further connection, and for one that this session has
  // written, because each write invalidates the locations.
  [[nodiscard]] bool should_locate_data() const;
  // Records attributes from any reply. Newer ones invalidate the read caches.
  void observe_attributes(const Attributes& attributes);
  // The newest attributes observed, with a size that covers the buffered writes. Replies can
  // overtake each other, so callers use these in place of those that they have just observed.
  [[nodiscard]] Attributes get_merged_attributes() const;
  [[nodiscard]] const Attributes& get_committed_attributes() const { return attributes_; }

  // A change counter at which the file had no extended attribute. Setting one advances it.
  void set_attribute_free_counter(const Attributes& attributes) {
    attribute_free_counter_ = attributes.change_counter;
  }
  [[nodiscard]] bool lacks_extended_attributes(const Attributes& attributes) const {
    return attribute_free_counter_ == attributes.change_counter;
  }

  // That of the latest OpenFile.
  [[nodiscard]] const std::optional<OpenToken>& get_open_token() const { return open_token_; }
  void set_open_token(OpenToken token) { open_token_ = token; }

  void invalidate_content() { generation_ = generation_.get_next(); }
  [[nodiscard]] ContentGeneration get_generation() const { return generation_; }

  // True once the inode is known not to have been reclaimed before the session began to hold it.
  [[nodiscard]] bool is_protected() const { return is_protected_; }
  void mark_protected() { is_protected_ = true; }

  [[nodiscard]] InodeId get_id() const { return inode_; }
  [[nodiscard]] Session& get_session() const { return session_; }
  [[nodiscard]] WriteBuffer& get_write_buffer() { return write_buffer_; }
  [[nodiscard]] ChangeHistory& get_history() { return history_; }
  [[nodiscard]] InodeLocks& get_locks() { return locks_; }

  void transfer_state(auto& archive);

 private:
  struct TimeChange {
    WriteTimes times;
    bool was_applied = false;
  };

  static Task<> write_back_periodically(std::shared_ptr<OpenInode> self);

  // A restart of a mount keeps only the members that transfer_state lists.
  Session& session_;
  InodeId inode_;
  Attributes attributes_;
  ChangeHistory history_;
  ContentGeneration generation_;
  bool is_protected_ = false;
  bool has_write_back_task_ = false;
  bool has_sent_write_ = false;
  // Set while try_flush_with_times starts its write.
  std::shared_ptr<TimeChange> next_time_change_;
  std::optional<decltype(Attributes::change_counter)> attribute_free_counter_;
  std::optional<OpenToken> open_token_;
  InodeLocks locks_{*this};
  // Covers all writes since write_buffer_ was last empty.
  MarkRegistration buffered_mark_;
  WriteBuffer write_buffer_;
};

}  // namespace reelfs::client
