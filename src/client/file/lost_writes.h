#pragma once

#include <absl/container/btree_set.h>

#include <map>
#include <optional>
#include <utility>
#include <vector>

#include "base/ids.h"
#include "base/result.h"
#include "client/file/pending_marks.h"
#include "protocol/namespace_operations.h"

namespace reelfs::client {

// The inodes of which a write has returned success and then failed. The sessions of one mount share
// it, so a loss outlasts files and sessions.
//
// A file that is writable at the time of a loss fails until it is closed. The inode keeps the loss
// until those files are closed and report_loss has returned it. The result of a write or a close is
// no such report, because the kernel or the exit of a process can discard it.
class LostWrites {
 public:
  // The losses that one open file has seen.
  class Observer {
   public:
    Observer(LostWrites& losses, InodeId inode, bool is_writable);
    Observer(const Observer&) = delete;
    Observer& operator=(const Observer&) = delete;
    ~Observer();

    [[nodiscard]] bool has_seen_loss() const { return error_code_.has_value(); }
    // Returns the first loss of a writable file.
    [[nodiscard]] Status get_write_error() const;
    // The same, unless only stores were discarded and the read may use a cache.
    [[nodiscard]] Status get_read_error(bool is_direct) const;

    void transfer_state(auto& archive);

   private:
    friend class LostWrites;

    LostWrites& losses_;
    InodeId inode_;
    bool is_writable_;
    std::optional<ErrorCode> error_code_;
    bool has_only_discarded_stores_ = false;
  };

  void record_loss(InodeId inode, ErrorCode code);
  // The same for a store to a mapping, which any process of the mount may have made. Reads through
  // the page cache continue, because their error would raise SIGBUS in all of those processes.
  void record_discarded_store(InodeId inode, ErrorCode code);
  // Returns the inode's loss as the result of an fsync, a lock call, a rename or a link.
  Status report_loss(InodeId inode);
  // For an inode that was truncated to the size 0, which would also have removed the lost data.
  void forget_loss(InodeId inode) {
    losses_.erase(inode);
    pending_marks_.discard_mark(inode);
  }
  // The path of a file with a loss, from the root. It is empty if it is unknown.
  void set_last_path(InodeId inode, std::vector<EntryName> path);
  [[nodiscard]] std::vector<EntryName> get_last_path(InodeId inode) const;
  [[nodiscard]] PendingMarks& get_pending_marks() { return pending_marks_; }

  [[nodiscard]] bool is_empty() const { return losses_.empty(); }
  [[nodiscard]] bool has_loss(InodeId inode) const { return losses_.contains(inode); }
  [[nodiscard]] std::vector<InodeId> list_inodes() const;

  void transfer_state(auto& archive);

 private:
  struct Loss {
    ErrorCode code = ErrorCode::kIoError;
    bool is_reported = false;
    std::vector<EntryName> last_path;
  };

  [[nodiscard]] std::vector<Observer*> list_observers(InodeId inode) const;
  void erase_if_settled(InodeId inode);

  std::map<InodeId, Loss> losses_;
  PendingMarks pending_marks_;
  absl::btree_set<std::pair<InodeId, Observer*>> observers_;
};

}  // namespace reelfs::client
