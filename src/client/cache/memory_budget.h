#pragma once

#include <cstddef>
#include <utility>

namespace reelfs::client {

// Hash tables keep spare slots.
inline constexpr size_t kTableOverheadFactor = 2;

// Counts the bytes of one kind of buffer. Users consult is_exhausted before they buffer more.
class MemoryBudget {
 public:
  // Bytes that are counted until it is destroyed.
  class Reservation {
   public:
    explicit Reservation(MemoryBudget& budget) : budget_(budget) {}
    Reservation(const Reservation&) = delete;
    Reservation& operator=(const Reservation&) = delete;
    ~Reservation() { set_size(0); }

    void set_size(size_t size) {
      budget_.used_bytes_ += size;
      budget_.used_bytes_ -= std::exchange(size_, size);
    }

   private:
    MemoryBudget& budget_;
    size_t size_ = 0;
  };

  explicit MemoryBudget(size_t limit_bytes) : limit_bytes_(limit_bytes) {}

  [[nodiscard]] bool is_exhausted() const { return used_bytes_ >= limit_bytes_; }
  [[nodiscard]] size_t get_used_bytes() const { return used_bytes_; }

 private:
  size_t limit_bytes_;
  size_t used_bytes_ = 0;
};

}  // namespace reelfs::client
