// ONC RPC record marking: each fragment is preceded by a big-endian 32-bit integer, which holds its
// size and, in the top bit, whether it ends the record.
#pragma once

#include <array>
#include <cstdint>
#include <deque>
#include <string>
#include <string_view>

#include "base/bytes.h"
#include "base/result.h"

namespace reelfs {

using RecordMark = std::array<unsigned char, sizeof(uint32_t)>;

// Returns the mark of a record that is sent as one fragment.
RecordMark encode_record_mark(size_t record_size);

// Splits a stream into records. It holds no buffer between records.
class RecordAssembler {
 public:
  // Appends the records that `input` completes. Fails if one exceeds kMaximumRecordSize.
  Status append_input(std::string_view input, std::deque<Bytes>& records);

 private:
  Status begin_fragment();

  RecordMark mark_{};
  size_t mark_size_ = 0;
  size_t missing_byte_count_ = 0;
  bool is_last_fragment_ = false;
  std::string record_;
};

}  // namespace reelfs
