#pragma once

#include <absl/container/flat_hash_map.h>

#include "protocol/types.h"
#include "runtime/event_loop.h"

namespace reelfs::gateway {

// The parent pointers of the directories whose attributes a lane has recently read from their
// shards, for any request. They spare the export check of such a directory its own reads.
class ParentPointers {
 public:
  // `parent` was the directory's parent at one instant between the two times.
  struct Pointer {
    InodeId parent;
    TimePoint read_start_time;
    TimePoint read_end_time;
  };

  // The shard must have read `attributes` at an instant without an intent on the inode.
  void record_read(const Attributes& attributes, TimePoint start_time) {
    if (attributes.type != FileType::kDirectory || is_snapshot_inode(attributes.inode)) return;
    if (attributes.link_count == 0) {
      pointers_.erase(attributes.inode);
      return;
    }
    if (pointers_.size() >= kMaximumPointerCount) pointers_.clear();
    pointers_[attributes.inode] = {attributes.parent, start_time, get_loop().get_time()};
  }

  [[nodiscard]] const Pointer* find_pointer(InodeId directory) const {
    const auto pointer = pointers_.find(directory);
    return pointer != pointers_.end() ? &pointer->second : nullptr;
  }

 private:
  // About 2 MiB for each lane.
  static constexpr size_t kMaximumPointerCount = 50'000;

  absl::flat_hash_map<InodeId, Pointer> pointers_;
};

}  // namespace reelfs::gateway
