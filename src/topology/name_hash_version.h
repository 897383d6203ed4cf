#pragma once

#include <cstdint>

namespace reelfs {

// See protocol/name_hash.h.
enum class NameHashVersion : uint8_t {
  kCaseSensitive = 1,
  // All spellings of a name have one hash.
  kCaseFolded = 2,
};

}  // namespace reelfs
