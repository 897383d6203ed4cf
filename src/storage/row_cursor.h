#pragma once

#include <optional>
#include <string_view>

#include "base/bytes.h"

namespace reelfs::storage {

// A position in one layer of a shard's rows, which moves in key order.
class RowCursor {
 public:
  virtual ~RowCursor() = default;

  // Returns std::nullopt after the last row. The key is valid until advance_position.
  virtual std::optional<std::string_view> get_key() = 0;
  // Returns std::nullopt for a tombstone. Requires a key.
  virtual std::optional<Bytes> read_value() = 0;
  virtual void advance_position() = 0;
};

}  // namespace reelfs::storage
