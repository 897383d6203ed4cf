#pragma once

#include <absl/container/flat_hash_map.h>
#include <sys/types.h>

#include <cstdint>
#include <optional>
#include <vector>

namespace reelfs::fuse {

// The threads that may be in a read that reaches beyond the kernel's size of one file, or in a call
// that lowers it.
class EndReaders {
 public:
  // The kernel sends a getattr before each such read. `thread_id` must be waiting for its reply.
  // Removes the exited threads whenever the number of threads has doubled.
  void add_thread(pid_t thread_id);
  // Returns the threads that have exited, or have returned from a read since they were added. It
  // can wait for a reply of this mount, so the event loop must not call it.
  [[nodiscard]] EndReaders select_finished_threads() const;
  // Keeps a thread that has been added again since `finished` was copied.
  void remove_threads(const EndReaders& finished);

  [[nodiscard]] bool is_empty() const { return read_counts_.empty(); }
  [[nodiscard]] std::vector<pid_t> list_threads() const;

  void transfer_state(auto& archive);

 private:
  // How many reads each thread had completed, if /proc shows that.
  absl::flat_hash_map<pid_t, std::optional<uint64_t>> read_counts_;
  // The size of `read_counts_` when add_thread had last removed the exited threads.
  size_t live_thread_count_ = 0;
};

}  // namespace reelfs::fuse
