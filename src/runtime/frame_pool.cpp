#include "runtime/frame_pool.h"

#include <utility>

namespace reelfs::frame_pool_detail {
namespace {

// Holds the frames of a few batches of requests.
constexpr size_t kFreeListBytes = size_t{256} << 10;

struct FreeListOwner {
  FreeListOwner() {
    for (size_t size_class = 0; size_class != kSizeClassCount; ++size_class) {
      free_lists[size_class].remaining_count = kFreeListBytes / get_class_size(size_class);
    }
  }
  ~FreeListOwner() {
    for (FreeList& list : free_lists) {
      while (list.first != nullptr) ::operator delete(std::exchange(list.first, list.first->next));
      list.remaining_count = 0;
    }
  }
};

}  // namespace

void* allocate_new_frame(size_t size_class) {
  thread_local FreeListOwner owner;
  return ::operator new(get_class_size(size_class));
}

}  // namespace reelfs::frame_pool_detail
