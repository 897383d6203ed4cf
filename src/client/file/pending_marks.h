#pragma once

#include <map>
#include <set>
#include <vector>

#include "base/result.h"
#include "client/file/file_authority.h"
#include "client/file/mark_table.h"
#include "protocol/lost_range.h"
#include "runtime/task.h"
#include "runtime/wait_list.h"

namespace reelfs::client {

class Session;

// The lost writes of which the shards do not know yet, so that other clients can still publish
// their files. Any session of the client can store them.
class PendingMarks {
 public:
  // `file` has the newest attributes that the writer knew.
  void add_mark(Client& client, const Attributes& file, LostRange range,
                const FileAuthority& authority);
  // Keeps the truncations before `file` from making its pending mark void.
  void raise_change_counter(const Attributes& file);
  void discard_mark(InodeId inode) {
    marks_.erase(inode);
    registrations_.erase(inode);
  }
  // Succeeds once the inode has no pending mark. After an error the mark stays.
  Task<Status> store_mark(Session& session, InodeId inode);

  [[nodiscard]] bool has_mark(InodeId inode) const { return marks_.contains(inode); }
  [[nodiscard]] std::vector<InodeId> list_inodes() const;

  void transfer_state(auto& archive);

 private:
  struct PendingMark {
    LossMark mark;
    FileAuthority authority;
  };

  static Task<Status> send_mark(Session& session, InodeId inode, PendingMark pending);

  std::map<InodeId, PendingMark> marks_;
  std::map<InodeId, MarkRegistration> registrations_;
  // A second copy could arrive after the range has been written again.
  std::set<InodeId> sending_inodes_;
  WaitList reply_waiters_;
};

}  // namespace reelfs::client
