#pragma once

#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "protocol/data_operations.h"

namespace reelfs::client {

// Ascending ranges that are not adjacent, and their concatenated content.
struct PackedRanges {
  [[nodiscard]] uint64_t get_begin() const { return ranges.front().offset; }
  [[nodiscard]] uint64_t get_end() const { return ranges.back().get_end(); }
  // Removes the first `range_count` ranges and their content.
  void remove_prefix(size_t range_count);

  std::vector<FileRange> ranges;
  Bytes data;
};

// The newest content of the written bytes of a file that are in no request yet. No I/O.
class DirtyRanges {
 public:
  // The write must lie within one aligned range of `piece_size` bytes.
  void add_write(uint64_t offset, std::string_view data, uint64_t piece_size);
  // Removes and returns the runs that start from `begin` up to, and excluding, `end`, but at most
  // UploadRequest::kMaximumRangeCount ranges.
  PackedRanges take_ranges(uint64_t begin, uint64_t end);

  // Returns the size of the run that ends at `offset`, or 0.
  [[nodiscard]] size_t get_run_size_before(uint64_t offset) const;
  [[nodiscard]] bool is_empty() const { return runs_.empty(); }
  [[nodiscard]] size_t get_run_count() const { return runs_.size(); }
  [[nodiscard]] size_t get_byte_count() const { return byte_count_; }
  // Both require !is_empty().
  [[nodiscard]] uint64_t get_begin() const { return runs_.begin()->first; }
  [[nodiscard]] uint64_t get_end() const { return get_run_end(*runs_.rbegin()); }

 private:
  using Runs = std::map<uint64_t, std::string>;

  static uint64_t get_run_end(const Runs::value_type& run) { return run.first + run.second.size(); }

  // Disjoint, by offset. A run grows only at its end, so two runs can be adjacent.
  Runs runs_;
  size_t byte_count_ = 0;
};

}  // namespace reelfs::client
