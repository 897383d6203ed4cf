// The operations that NFSv4.2 adds (RFC 7862 and RFC 8276).
#pragma once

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
