#pragma once

#include <absl/functional/function_ref.h>

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/bytes.h"
#include "base/check.h"
#include "base/codec.h"
#include "base/ids.h"
#include "storage/row.h"

namespace reelfs::storage {

class AppliedRowReader;
class RowCache;
struct CachedRow;

// Decodes a stored value. Storage verifies checksums, so a failure is a programming error.
template <typename T>
T decode_row(const Bytes& value) {
  Result<T> row = decode_value<T>(value);
  REELFS_CHECK(row.has_value(), "stored row of {} bytes is malformed", value.size());
  return std::move(*row);
}

class View;

// Gives the steps of a shard versioned rows. Its own calls of the View are not intercepted.
class RowInterceptor {
 public:
  virtual ~RowInterceptor() = default;

  // True if `key` is not stored, so that the next two methods compute its rows.
  [[nodiscard]] virtual bool is_virtual_key(std::string_view key) const = 0;
  virtual std::optional<Bytes> read_virtual_row(View& view, std::string_view key) const = 0;
  virtual std::vector<Row> scan_virtual_rows(View& view, std::string_view begin,
                                             std::string_view end, size_t limit) const = 0;
  // Precedes each write of a key that is not virtual. It may read, and so restart the step.
  virtual void prepare_write(View& view, std::string_view key,
                             const std::optional<Bytes>& value) const = 0;
};

// Maintains rows that are derived from the writes of each step.
class StepObserver {
 public:
  virtual ~StepObserver() = default;

  // Follows the body of a step that has writes to propose. It may add writes, but must not read,
  // because the body may have had side effects.
  virtual void derive_writes(View& view) = 0;
  // The writes of `view` have been proposed.
  virtual void record_proposal(View& view) = 0;
};

// One atomic step on the rows of a shard, at its leader. It sees every write proposed so far,
// committed or not, and its own writes. A read that needs the disk aborts the step with an internal
// exception, and the step runs again when the data is cached.
class View {
 public:
  explicit View(RowCache& cache) : cache_(cache) {}

  // Takes effect with the next step.
  void set_interceptor(const RowInterceptor* interceptor) { interceptor_ = interceptor; }

  std::optional<Bytes> get_value(std::string_view key) { return find_value(key); }
  // Returns up to `limit` rows with begin <= key < end, in key order.
  std::vector<Row> scan_rows(std::string_view begin, std::string_view end, size_t limit);
  // Runs `read_rows`. If that needs the disk, the stored rows of `list_keys()` are loaded with the
  // missing one, so the step restarts once instead of once for each. `list_keys` must not read.
  void read_with_prefetch(absl::FunctionRef<void()> read_rows,
                          absl::FunctionRef<std::vector<std::string>()> list_keys);
  void put_value(std::string_view key, const Bytes& value);
  // Like put_value for a key that is known to be absent. If the row is erased soon afterwards, it
  // never reaches the key-value store.
  void insert_value(std::string_view key, const Bytes& value);
  void erase_row(std::string_view key);
  // Calls `visitor(key, value)` for each write of this step. It must not write.
  void visit_writes(
      absl::FunctionRef<void(std::string_view, const std::optional<Bytes>&)> visitor) const;
  // Returns the value from before this step of a `key` that the step has written. That needs no
  // read if the step has read or inserted the key.
  const std::optional<Bytes>& get_replaced_value(std::string_view key);
  // Forgets the writes of this step.
  void discard_writes();
  // Declares that side effects follow, which a restart would repeat. A later read is a fatal error.
  void end_reads() { has_ended_reads_ = true; }

  template <typename T>
  std::optional<T> get_row(std::string_view key) {
    const std::optional<Bytes>& value = find_value(key);
    if (!value) return std::nullopt;
    return decode_row<T>(*value);
  }
  template <typename T>
  void put_row(std::string_view key, const T& row) {
    stage_write(key, encode_row(row), /*is_known_absent=*/false);
  }
  template <typename T>
  void insert_row(std::string_view key, const T& row) {
    stage_write(key, encode_row(row), /*is_known_absent=*/true);
  }

 private:
  friend class Leadership;
  class StagedCursor;

  struct StagedWrite {
    CachedRow* row = nullptr;
    std::optional<Bytes> value;
    // The key had no row before the step.
    bool was_absent = false;
  };

  // The reference is valid until the next read or write.
  const std::optional<Bytes>& find_value(std::string_view key);

  template <typename Function>
  auto call_interceptor(Function function);

  // A leadership reuses one View, and with it these buffers, for all of its steps.
  void begin_step(AppliedRowReader& reader);
  [[nodiscard]] Bytes encode_writes();
  void move_writes_to_cache(LogIndex index);
  // `value` must own its buffer exclusively.
  void stage_write(std::string_view key, std::optional<Bytes> value, bool is_known_absent);

  template <typename T>
  Bytes encode_row(const T& row) {
    encoding_buffer_.clear();
    Encoder(encoding_buffer_).write_value(row);
    return Bytes::copy_from(encoding_buffer_);
  }

  RowCache& cache_;
  AppliedRowReader* reader_ = nullptr;
  std::vector<StagedWrite> writes_;
  LogIndex newest_read_index_;
  bool has_ended_reads_ = false;
  const RowInterceptor* interceptor_ = nullptr;
  // Null during a call of the interceptor.
  const RowInterceptor* active_interceptor_ = nullptr;
  std::optional<Bytes> virtual_value_;
  bool has_written_virtual_key_ = false;
  std::string encoding_buffer_;
};

}  // namespace reelfs::storage
