// The payload of a log entry of the row store. See docs/formats/row-store.md.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "base/codec.h"

namespace reelfs::storage {

// The first byte of a payload. A new format gets a new value.
enum class CommandKind : uint8_t { kRowWrites = 1, kDigestMarker = 2 };

// kInsert is a kPut of a key that has no row.
enum class WriteKind : uint8_t { kPut, kInsert, kErase };

struct RowWrite {
  WriteKind kind = WriteKind::kPut;
  std::string_view key;
  std::string_view value;
};

inline std::string start_command(CommandKind kind) { return {static_cast<char>(kind)}; }

inline bool has_command_kind(std::string_view payload, CommandKind kind) {
  return payload.starts_with(static_cast<char>(kind));
}

inline void append_row_write(std::string& payload, const RowWrite& write) {
  Encoder encoder(payload);
  encoder.write_value(write.kind);
  encoder.write_string(write.key);
  if (write.kind != WriteKind::kErase) encoder.write_string(write.value);
}

// Calls `visit` with each RowWrite of a kRowWrites payload. Returns false if it is malformed.
template <typename Visitor>
[[nodiscard]] bool visit_row_writes(std::string_view payload, Visitor visit) {
  if (!has_command_kind(payload, CommandKind::kRowWrites)) return false;
  Decoder decoder(payload.substr(1));
  while (!decoder.get_remaining_input().empty()) {
    RowWrite write;
    write.kind =
        static_cast<WriteKind>(decoder.read_varint(static_cast<uint64_t>(WriteKind::kErase)));
    write.key = decoder.read_string();
    if (write.kind != WriteKind::kErase) write.value = decoder.read_string();
    if (!decoder.is_valid()) return false;
    visit(write);
  }
  return true;
}

}  // namespace reelfs::storage
