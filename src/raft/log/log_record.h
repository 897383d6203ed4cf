// A record is one batch of writes, made durable by one fdatasync. See docs/formats/raft-log.md.
#pragma once

#include <cstdint>
#include <optional>
#include <string_view>
#include <vector>

#include "base/bytes.h"
#include "raft/log/shared_log.h"

namespace reelfs::raft {

inline constexpr size_t kRecordHeaderSize = 28;

// Identifies a record and, because checksums are chained, the history before it.
struct RecordId {
  uint64_t sequence = 0;
  uint32_t checksum = 0;

  friend bool operator==(const RecordId&, const RecordId&) = default;
};

// The state of a group, except for its entries, at the start of a segment.
struct GroupCheckpoint {
  ShardId shard;
  HardState hard_state;
  SnapshotMetadata base;
  LogIndex last_index;
};

struct RecordBody {
  std::vector<GroupCheckpoint> checkpoints;
  std::vector<LogWrite> writes;
};

struct LogRecord {
  RecordId id;
  RecordId previous_id;
  // The header and the body.
  Bytes content;
};

// Returns an upper estimate of the space that `writes` need in a record.
size_t estimate_encoded_size(const std::vector<LogWrite>& writes);
LogRecord encode_record(uint64_t record_tag, RecordId previous_id, const RecordBody& body);
// Returns the size of the record that starts with `header`, or 0 if that is not a record header.
size_t get_record_size(uint64_t record_tag, std::string_view header);
// Returns std::nullopt unless `input` starts with an intact record.
std::optional<LogRecord> parse_record(uint64_t record_tag, const Bytes& input);
// The payloads are slices of record.content.
Result<RecordBody> decode_record_body(const LogRecord& record);
// Searches all offsets of `input` for an intact record whose sequence is greater than `sequence`.
bool contains_later_record(uint64_t record_tag, const Bytes& input, uint64_t sequence);

}  // namespace reelfs::raft
