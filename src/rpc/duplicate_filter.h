#pragma once

#include <algorithm>
#include <bitset>

#include "rpc/frame.h"

namespace reelfs::rpc {

// A sliding window over the increasing call ids of one connection.
class DuplicateFilter {
 public:
  // Returns false if `call` was inserted before, or is too old to tell.
  bool insert_call(CallId call) {
    if (call > highest_call_) {
      received_ <<= std::min<uint64_t>(call.value - highest_call_.value, kWindowSize);
      highest_call_ = call;
    }
    const uint64_t age = highest_call_.value - call.value;
    if (age >= kWindowSize || received_[age]) return false;
    received_[age] = true;
    return true;
  }

 private:
  static constexpr size_t kWindowSize = 256;

  CallId highest_call_;
  // Bit n is set if highest_call_ - n was received.
  std::bitset<kWindowSize> received_;
};

}  // namespace reelfs::rpc
