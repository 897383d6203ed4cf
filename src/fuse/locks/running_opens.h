// The kernel sets its size of a file after the reply to a create or a truncating open, whenever the
// caller next runs. That can undo the refresh of a lock's grant.
//
// A getattr follows each create, and repeats the refresh. Nothing follows a truncating open, so the
// grant waits for that. See journal/bugs/mount-locks/grant-skips-running-open.md.
#pragma once

#include <absl/container/btree_map.h>
#include <sys/types.h>

#include <optional>
#include <set>
#include <vector>

#include "fuse/nodes/node_table.h"
#include "runtime/task.h"
#include "runtime/wait_list.h"

namespace reelfs::fuse {

// Has each such open until a request shows that it has returned. No I/O.
class RunningOpens {
 public:
  // Exists while a truncating open is served.
  class Truncation {
   public:
    explicit Truncation(RunningOpens& opens) : opens_(opens), sequence_(++opens.last_sequence_) {
      opens_.unanswered_truncations_.insert(sequence_);
    }
    Truncation(const Truncation&) = delete;
    Truncation& operator=(const Truncation&) = delete;
    ~Truncation() {
      opens_.unanswered_truncations_.erase(sequence_);
      opens_.reply_waiters_.notify_all();
    }

   private:
    RunningOpens& opens_;
    uint64_t sequence_;
  };

  struct Open {
    HandleId handle;
    pid_t thread_id = 0;
    // OpenFileSynchronizer::get_refresh_count at the start of a create. Nothing for another open.
    std::optional<uint64_t> create_refresh_count;
  };

  // Waits for the replies to the truncating opens that are being served now.
  Task<> wait_for_truncations();

  // Must precede the reply.
  void add_open(KernelNodeId node, Open open) { opens_[{node, open.handle}] = open; }
  void remove_open(KernelNodeId node, HandleId handle) { opens_.erase({node, handle}); }
  std::optional<Open> take_create(KernelNodeId node, pid_t thread_id);
  [[nodiscard]] std::vector<Open> list_truncations(KernelNodeId node) const;

 private:
  [[nodiscard]] auto get_opens(KernelNodeId node) const;

  uint64_t last_sequence_ = 0;
  std::set<uint64_t> unanswered_truncations_;
  WaitList reply_waiters_;
  absl::btree_map<std::pair<KernelNodeId, HandleId>, Open> opens_;
};

}  // namespace reelfs::fuse
