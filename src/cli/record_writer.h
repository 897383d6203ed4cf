#pragma once

#include <climits>
#include <string>
#include <string_view>

#include "base/result.h"

namespace reelfs::cli {

// Buffered output for a reader that acts on each record. A pipe receives every record of at most
// kMaximumAtomicSize bytes completely or not at all, even if this process is killed.
class RecordWriter {
 public:
  static constexpr size_t kMaximumAtomicSize = PIPE_BUF;

  // Does not own `descriptor`.
  explicit RecordWriter(int descriptor) : descriptor_(descriptor) {}

  [[nodiscard]] bool is_regular_file() const;
  // `record` includes its terminator.
  Status write_record(std::string_view record);
  Status flush_records();

 private:
  int descriptor_;
  std::string buffer_;
};

}  // namespace reelfs::cli
