#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/bytes.h"
#include "base/check.h"
#include "base/codec.h"

namespace reelfs::storage {

struct Row {
  std::string key;
  Bytes value;
};

// Decodes a stored value. Storage verifies checksums, so a failure is a programming error.
template <typename T>
T decode_row(const Bytes& value) {
  Result<T> row = decode_value<T>(value);
  REELFS_CHECK(row.has_value(), "stored row of {} bytes is malformed", value.size());
  return std::move(*row);
}

// One atomic step on the rows of a shard, at its leader. It sees every write proposed so far,
// committed or not, and its own writes. A read that needs the disk aborts the step with an internal
// exception, and the step runs again when the data is cached.
class View {
 public:
  std::optional<Bytes> get_value(std::string_view key);
  // Returns up to `limit` rows with begin <= key < end, in key order.
  std::vector<Row> scan_rows(std::string_view begin, std::string_view end, size_t limit);
  void put_value(std::string_view key, Bytes value);
  // Like put_value for a key that is known to be absent. If the row is erased soon afterwards, it
  // never reaches the key-value store.
  void insert_value(std::string_view key, Bytes value);
  void erase_row(std::string_view key);
  // Forgets the writes of this step.
  void discard_writes();

  template <typename T>
  std::optional<T> get_row(std::string_view key) {
    const std::optional<Bytes> value = get_value(key);
    if (!value) return std::nullopt;
    return decode_row<T>(*value);
  }
  template <typename T>
  void put_row(std::string_view key, const T& row) {
    put_value(key, Bytes(encode_value(row)));
  }
  template <typename T>
  void insert_row(std::string_view key, const T& row) {
    insert_value(key, Bytes(encode_value(row)));
  }
};

}  // namespace reelfs::storage
