#include "runtime/real/network/record_assembler.h"

#include <boost/endian/conversion.hpp>

#include "runtime/record_network.h"

namespace reelfs {
namespace {

constexpr uint32_t kLastFragmentFlag = 1U << 31;

}  // namespace

RecordMark encode_record_mark(size_t record_size) {
  RecordMark mark{};
  boost::endian::store_big_u32(mark.data(), kLastFragmentFlag | record_size);
  return mark;
}

Status RecordAssembler::append_input(std::string_view input, std::deque<Bytes>& records) {
  while (!input.empty()) {
    if (mark_size_ < mark_.size()) {
      mark_[mark_size_++] = input.front();
      input.remove_prefix(1);
      if (mark_size_ < mark_.size()) continue;
      RETURN_IF_ERROR(begin_fragment());
    }
    const std::string_view part = input.substr(0, missing_byte_count_);
    record_.append(part);
    input.remove_prefix(part.size());
    missing_byte_count_ -= part.size();
    if (missing_byte_count_ > 0) break;
    mark_size_ = 0;
    if (is_last_fragment_) records.emplace_back(std::exchange(record_, {}));
  }
  return {};
}

Status RecordAssembler::begin_fragment() {
  const uint32_t mark = boost::endian::load_big_u32(mark_.data());
  is_last_fragment_ = (mark & kLastFragmentFlag) != 0;
  missing_byte_count_ = mark & ~kLastFragmentFlag;
  const size_t record_size = record_.size() + missing_byte_count_;
  if (record_size > kMaximumRecordSize) {
    return make_error(ErrorCode::kCorruptData, "received a record of {} bytes; the limit is {}",
                      record_size, kMaximumRecordSize);
  }
  record_.reserve(record_size);
  return {};
}

}  // namespace reelfs
