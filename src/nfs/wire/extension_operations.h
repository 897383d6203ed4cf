// The operations that NFSv4.2 adds (RFC 7862 and RFC 8276).
#pragma once

#include <optional>
#include <string_view>
#include <vector>

#include "nfs/wire/file_operations.h"

namespace reelfs::nfs {

struct AllocateOperation {
  static constexpr Opcode kOpcode = Opcode::kAllocate;
  NfsStateId state;
  uint64_t offset = 0;
  uint64_t length = 0;
};

struct DeallocateOperation {
  static constexpr Opcode kOpcode = Opcode::kDeallocate;
  AllocateOperation range;
};

struct SeekOperation {
  static constexpr Opcode kOpcode = Opcode::kSeek;
  enum class Content : uint32_t { kData, kHole };
  struct Response {
    bool is_end_of_file = false;
    uint64_t offset = 0;
  };

  NfsStateId state;
  uint64_t offset = 0;
  Content content = Content::kData;
};

// Copies from the saved file to the current one.
struct CopyOperation {
  static constexpr Opcode kOpcode = Opcode::kCopy;
  // The server answers with a short length beyond this, and the client continues.
  static constexpr uint64_t kMaximumLength = uint64_t{8} << 20;
  struct Response {
    std::optional<NfsStateId> callback_state;
    uint64_t length = 0;
    Stability stability = Stability::kFileSync;
    uint64_t verifier = 0;
    bool is_consecutive = true;
    bool is_synchronous = true;
  };

  NfsStateId source_state;
  NfsStateId destination_state;
  uint64_t source_offset = 0;
  uint64_t destination_offset = 0;
  // 0 copies up to the end of the source.
  uint64_t length = 0;
  bool is_consecutive = true;
  bool is_synchronous = true;
  // The addresses of other servers follow. They are not decoded, because the operation then fails.
  uint32_t source_server_count = 0;
};

// Names lack the prefix "user.".
struct GetExtendedAttributeOperation {
  static constexpr Opcode kOpcode = Opcode::kGetExtendedAttribute;
  using Response = std::string_view;
  std::string_view name;
};

struct SetExtendedAttributeOperation {
  static constexpr Opcode kOpcode = Opcode::kSetExtendedAttribute;
  using Response = ChangeInfo;
  enum class Mode : uint32_t { kEither, kCreate, kReplace };

  Mode mode = Mode::kEither;
  std::string_view name;
  std::string_view value;
};

struct ListExtendedAttributesOperation {
  static constexpr Opcode kOpcode = Opcode::kListExtendedAttributes;
  struct Response {
    uint64_t cookie = 0;
    std::vector<std::string_view> names;
    bool is_last_page = true;
  };

  uint64_t cookie = 0;
  // Of the encoded Response.
  uint32_t maximum_size = 0;
};

struct RemoveExtendedAttributeOperation {
  static constexpr Opcode kOpcode = Opcode::kRemoveExtendedAttribute;
  using Response = ChangeInfo;
  std::string_view name;
};

}  // namespace reelfs::nfs
