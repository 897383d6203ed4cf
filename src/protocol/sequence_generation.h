// The high half of a SequenceNumber is its generation. Within one generation, a slot's request is
// sent only after the previous one was answered. A sender that abandons a request starts a new one.
#pragma once

#include "protocol/types.h"

namespace reelfs {

inline constexpr int kSequenceCounterBits = 32;

constexpr uint64_t get_generation(SequenceNumber sequence) {
  return sequence.value >> kSequenceCounterBits;
}

constexpr SequenceNumber start_next_generation(SequenceNumber sequence) {
  return SequenceNumber((get_generation(sequence) + 1) << kSequenceCounterBits);
}

}  // namespace reelfs
