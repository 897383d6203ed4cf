#pragma once

#include <string>

#include "base/bytes.h"

namespace reelfs::storage {

struct Row {
  std::string key;
  Bytes value;
};

// Returns the smallest key that is greater than `key`.
inline std::string get_successor_key(std::string_view key) { return std::string(key) + '\0'; }

}  // namespace reelfs::storage
