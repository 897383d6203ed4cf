// Memory for coroutine frames. A request allocates about 20, so each thread keeps freed ones.
#pragma once

#include <array>
#include <cstddef>
#include <new>

namespace reelfs {
namespace frame_pool_detail {

inline constexpr size_t kSizeClassBytes = 64;
// AddressSanitizer must see every release of a frame.
inline constexpr size_t kSizeClassCount = __has_feature(address_sanitizer) ? 0 : 48;

struct FreeFrame {
  FreeFrame* next;
};

struct FreeList {
  FreeFrame* first = nullptr;
  // How many more frames the list takes. 0 before the thread's first allocation and after its exit.
  size_t remaining_count = 0;
};

// Has no destructor, so an access needs no initialization check.
inline constinit thread_local std::array<FreeList, kSizeClassCount> free_lists{};

constexpr size_t get_size_class(size_t size) { return (size - 1) / kSizeClassBytes; }
constexpr size_t get_class_size(size_t size_class) { return (size_class + 1) * kSizeClassBytes; }

void* allocate_new_frame(size_t size_class);

}  // namespace frame_pool_detail

// A base class of promise types.
struct PooledFrame {
  // NOLINTNEXTLINE(misc-new-delete-overloads): coroutines use the sized operator delete.
  static void* operator new(size_t size) {
    using namespace frame_pool_detail;
    const size_t size_class = get_size_class(size);
    if (size_class >= kSizeClassCount) return ::operator new(size);
    FreeList& list = free_lists[size_class];
    FreeFrame* const frame = list.first;
    if (frame == nullptr) return allocate_new_frame(size_class);
    list.first = frame->next;
    ++list.remaining_count;
    return frame;
  }

  static void operator delete(void* frame, size_t size) {
    using namespace frame_pool_detail;
    const size_t size_class = get_size_class(size);
    if (size_class >= kSizeClassCount || free_lists[size_class].remaining_count == 0) {
      ::operator delete(frame);
      return;
    }
    FreeList& list = free_lists[size_class];
    list.first = new (frame) FreeFrame{list.first};
    --list.remaining_count;
  }
};

}  // namespace reelfs
