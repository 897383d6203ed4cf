#include "raft/log/log_record.h"

#include <array>
#include <bit>
#include <boost/endian/buffers.hpp>
#include <cstring>

#include "base/codec.h"
#include "base/hash.h"

namespace reelfs::raft {
namespace {

constexpr size_t kEstimatedWriteOverhead = 256;
constexpr size_t kEstimatedEntryOverhead = 24;

struct RecordHeader {
  boost::endian::little_uint64_buf_t tag;
  // Covers the rest of the record.
  boost::endian::little_uint32_buf_t checksum;
  boost::endian::little_uint32_buf_t previous_checksum;
  boost::endian::little_uint64_buf_t sequence;
  boost::endian::little_uint32_buf_t body_size;
};
static_assert(sizeof(RecordHeader) == kRecordHeaderSize);

// Requires that `input` has at least kRecordHeaderSize bytes.
RecordHeader read_record_header(std::string_view input) {
  RecordHeader header{};
  std::memcpy(&header, input.data(), sizeof(header));
  return header;
}

uint32_t compute_record_checksum(std::string_view content) {
  return compute_crc32c(content.substr(offsetof(RecordHeader, previous_checksum)));
}

}  // namespace

size_t estimate_encoded_size(const std::vector<LogWrite>& writes) {
  size_t size = 0;
  for (const LogWrite& write : writes) {
    size += kEstimatedWriteOverhead;
    for (const Entry& entry : write.entries) size += kEstimatedEntryOverhead + entry.payload.size();
  }
  return size;
}

LogRecord encode_record(uint64_t record_tag, RecordId previous_id, const RecordBody& body) {
  std::string content;
  content.reserve(kRecordHeaderSize + estimate_encoded_size(body.writes));
  content.resize(kRecordHeaderSize);
  Encoder(content).write_value(body);

  RecordHeader header{};
  header.tag = record_tag;
  header.previous_checksum = previous_id.checksum;
  header.sequence = previous_id.sequence + 1;
  header.body_size = content.size() - kRecordHeaderSize;
  std::memcpy(content.data(), &header, sizeof(header));
  header.checksum = compute_record_checksum(content);
  std::memcpy(content.data(), &header, sizeof(header));
  return {
      {header.sequence.value(), header.checksum.value()}, previous_id, Bytes(std::move(content))};
}

size_t get_record_size(uint64_t record_tag, std::string_view header) {
  if (header.size() < kRecordHeaderSize) return 0;
  const RecordHeader fields = read_record_header(header);
  return fields.tag.value() == record_tag ? kRecordHeaderSize + fields.body_size.value() : 0;
}

std::optional<LogRecord> parse_record(uint64_t record_tag, const Bytes& input) {
  const size_t size = get_record_size(record_tag, input.get_view());
  if (size == 0 || size > input.size()) return std::nullopt;
  const RecordHeader header = read_record_header(input.get_view());
  Bytes content = input.get_slice(0, size);
  if (compute_record_checksum(content.get_view()) != header.checksum.value()) return std::nullopt;
  return LogRecord{{header.sequence.value(), header.checksum.value()},
                   {header.sequence.value() - 1, header.previous_checksum.value()},
                   std::move(content)};
}

Result<RecordBody> decode_record_body(const LogRecord& record) {
  return decode_value<RecordBody>(record.content.get_slice(kRecordHeaderSize));
}

bool contains_later_record(uint64_t record_tag, const Bytes& input, uint64_t sequence) {
  const auto tag_bytes =
      std::bit_cast<std::array<char, 8>>(boost::endian::little_uint64_buf_t(record_tag));
  const std::string_view tag(tag_bytes.data(), tag_bytes.size());
  const std::string_view content = input.get_view();
  for (size_t offset = content.find(tag); offset != std::string_view::npos;
       offset = content.find(tag, offset + 1)) {
    const std::optional<LogRecord> record = parse_record(record_tag, input.get_slice(offset));
    if (record && record->id.sequence > sequence) return true;
  }
  return false;
}

}  // namespace reelfs::raft
