// The arguments and results of the operations on names, attributes and data (RFC 8881, section 18).
// `Response` is what follows the status NFS4_OK; an operation without it has an empty result.
#pragma once

#include <string_view>
#include <vector>

#include "nfs/wire/attribute_types.h"
#include "nfs/wire/onc_rpc.h"
#include "nfs/wire/opcode.h"
#include "protocol/nfs_types.h"

namespace reelfs::nfs {

// change_info4
struct ChangeInfo {
  bool is_atomic = false;
  uint64_t before = 0;
  uint64_t after = 0;
};

struct PutHandleOperation {
  static constexpr Opcode kOpcode = Opcode::kPutHandle;
  std::string_view handle;
};

struct PutRootHandleOperation {
  static constexpr Opcode kOpcode = Opcode::kPutRootHandle;
};

struct PutPublicHandleOperation {
  static constexpr Opcode kOpcode = Opcode::kPutPublicHandle;
};

struct GetHandleOperation {
  static constexpr Opcode kOpcode = Opcode::kGetHandle;
  using Response = std::string_view;
};

struct SaveHandleOperation {
  static constexpr Opcode kOpcode = Opcode::kSaveHandle;
};

struct RestoreHandleOperation {
  static constexpr Opcode kOpcode = Opcode::kRestoreHandle;
};

struct LookupOperation {
  static constexpr Opcode kOpcode = Opcode::kLookup;
  std::string_view name;
};

struct LookupParentOperation {
  static constexpr Opcode kOpcode = Opcode::kLookupParent;
};

struct SecurityInfoOperation {
  static constexpr Opcode kOpcode = Opcode::kSecurityInfo;
  using Response = std::vector<AuthFlavor>;
  std::string_view name;
};

struct SecurityInfoNoNameOperation {
  static constexpr Opcode kOpcode = Opcode::kSecurityInfoNoName;
  using Response = std::vector<AuthFlavor>;
  bool is_for_parent = false;
};

struct AccessOperation {
  static constexpr Opcode kOpcode = Opcode::kAccess;
  static constexpr uint32_t kRead = 0x01;
  static constexpr uint32_t kLookup = 0x02;
  static constexpr uint32_t kModify = 0x04;
  static constexpr uint32_t kExtend = 0x08;
  static constexpr uint32_t kDelete = 0x10;
  static constexpr uint32_t kExecute = 0x20;
  static constexpr uint32_t kReadExtendedAttribute = 0x40;
  static constexpr uint32_t kWriteExtendedAttribute = 0x80;
  static constexpr uint32_t kListExtendedAttributes = 0x100;
  struct Response {
    uint32_t supported_rights = 0;
    uint32_t granted_rights = 0;
  };

  uint32_t rights = 0;
};

struct GetAttributesOperation {
  static constexpr Opcode kOpcode = Opcode::kGetAttributes;
  using Response = AttributeList;
  Bitmap attributes;
};

// Its Response follows every status.
struct SetAttributesOperation {
  static constexpr Opcode kOpcode = Opcode::kSetAttributes;
  using Response = Bitmap;
  NfsStateId state;
  AttributeList attributes;
};

struct VerifyOperation {
  static constexpr Opcode kOpcode = Opcode::kVerify;
  AttributeList attributes;
};

struct VerifyDifferentOperation {
  static constexpr Opcode kOpcode = Opcode::kVerifyDifferent;
  AttributeList attributes;
};

struct CreateOperation {
  static constexpr Opcode kOpcode = Opcode::kCreate;
  struct Response {
    ChangeInfo change;
    Bitmap set_attributes;
  };

  ObjectType type = ObjectType::kDirectory;
  std::string_view symlink_target;
  DeviceNumber device;
  std::string_view name;
  AttributeList attributes;

  template <typename Coder>
  void transfer_fields(Coder& coder) {
    coder.transfer_values(type);
    if (type == ObjectType::kSymlink) coder.transfer_values(symlink_target);
    if (type == ObjectType::kBlockDevice || type == ObjectType::kCharacterDevice) {
      coder.transfer_values(device);
    }
    coder.transfer_values(name, attributes);
  }
};

// Links the saved handle into the current one.
struct LinkOperation {
  static constexpr Opcode kOpcode = Opcode::kLink;
  using Response = ChangeInfo;
  std::string_view name;
};

struct RemoveOperation {
  static constexpr Opcode kOpcode = Opcode::kRemove;
  using Response = ChangeInfo;
  std::string_view name;
};

// Moves an entry from the saved handle to the current one.
struct RenameOperation {
  static constexpr Opcode kOpcode = Opcode::kRename;
  struct Response {
    ChangeInfo source_change;
    ChangeInfo destination_change;
  };

  std::string_view source_name;
  std::string_view destination_name;
};

struct ReadLinkOperation {
  static constexpr Opcode kOpcode = Opcode::kReadLink;
  using Response = std::string_view;
};

struct ReadDirectoryOperation {
  static constexpr Opcode kOpcode = Opcode::kReadDirectory;
  struct Entry {
    uint64_t cookie = 0;
    std::string_view name;
    AttributeList attributes;
  };
  // For decoding only. The server encodes entries until the reply is full.
  struct Response {
    uint64_t cookie_verifier = 0;
    std::vector<Entry> entries;
    bool is_last_page = false;

    template <typename Decoder>
    void transfer_fields(Decoder& decoder) {
      decoder.transfer_values(cookie_verifier);
      while (decoder.template read_value<bool>()) decoder.transfer_values(entries.emplace_back());
      decoder.transfer_values(is_last_page);
    }
  };

  uint64_t cookie = 0;
  uint64_t cookie_verifier = 0;
  uint32_t name_bytes_hint = 0;
  uint32_t maximum_size = 0;
  Bitmap attributes;
};

struct ReadOperation {
  static constexpr Opcode kOpcode = Opcode::kRead;
  struct Response {
    bool is_end_of_file = false;
    std::string_view data;
  };

  NfsStateId state;
  uint64_t offset = 0;
  uint32_t length = 0;
};

// stable_how4
enum class Stability : uint32_t { kUnstable, kDataSync, kFileSync };

struct WriteOperation {
  static constexpr Opcode kOpcode = Opcode::kWrite;
  struct Response {
    uint32_t length = 0;
    Stability stability = Stability::kFileSync;
    uint64_t verifier = 0;
  };

  NfsStateId state;
  uint64_t offset = 0;
  Stability stability = Stability::kFileSync;
  std::string_view data;
};

struct CommitOperation {
  static constexpr Opcode kOpcode = Opcode::kCommit;
  // The verifier.
  using Response = uint64_t;
  uint64_t offset = 0;
  uint32_t length = 0;
};

}  // namespace reelfs::nfs
