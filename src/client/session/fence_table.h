#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <variant>
#include <vector>

#include "client/file/mark_table.h"
#include "protocol/conditional_operations.h"
#include "protocol/lock_operations.h"

namespace reelfs::client {

// See CancelledMutations.
using FenceRequest = std::variant<RemoveExpectedDirectoryRequest, SetLockRequest>;

// The fences of a client's mutations whose outcome is unknown, and the marks of its uncommitted
// writes. It has no pointers, so that another process can map it, and send them after the client
// has died.
class FenceTable {
 public:
  // Replaces the fence of the slot's previous mutation.
  void add_fence(const RequestId& id, const FenceRequest& request);
  void remove_fence(const RequestId& id);

  [[nodiscard]] bool is_empty() const {
    return marks_.is_empty() &&
           std::ranges::all_of(entries_, [](const Entry& entry) { return entry.size == 0; });
  }
  [[nodiscard]] Result<std::vector<FenceRequest>> list_fences() const;
  [[nodiscard]] MarkTable& get_marks() { return marks_; }

 private:
  static constexpr size_t kEntryCapacity = kMaximumNameLength + 200;

  struct Entry {
    // 0 while `content` is incomplete.
    std::atomic<size_t> size = 0;
    SessionId session;
    SequenceNumber sequence;
    std::array<char, kEntryCapacity> content{};
  };

  std::array<Entry, kMaximumSlotCount> entries_;
  MarkTable marks_;
};

}  // namespace reelfs::client
