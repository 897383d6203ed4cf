// Operations on the attributes of an inode. A reclaimed inode gives kStaleInode.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "protocol/lost_range.h"
#include "protocol/types.h"
#include "rpc/method.h"

namespace reelfs {

inline constexpr std::string_view kUserAttributePrefix = "user.";

struct GetAttributesRequest {
  static constexpr MethodId kMethod{310};
  using Response = Attributes;

  InodeId inode;
  RequestCapabilities capabilities;
};

struct TimeUpdate {
  // Absent for the server's current time, which needs only write permission.
  std::optional<FileTime> time;
};

struct SetAttributesRequest {
  static constexpr MethodId kMethod{311};
  using Response = Attributes;

  RequestId id;
  Credentials credentials;
  InodeId inode;
  // Set for ftruncate.
  std::optional<OpenToken> token;
  std::optional<uint16_t> mode;
  std::optional<UserId> user;
  std::optional<GroupId> group;
  std::optional<uint64_t> size;
  std::optional<TimeUpdate> access_time;
  std::optional<TimeUpdate> modification_time;
  RequestCapabilities capabilities;
  // An empty ACL removes the stored one. access_acl is applied after `mode`. Both require
  // ClusterFeatures::has_acls.
  std::optional<Acl> access_acl;
  std::optional<Acl> default_acl;
  // Instead of all other changes, and with the rights of a write. It changes no attribute.
  // Requires feature version 5.
  std::optional<LossMark> loss_mark;
  // The token of any open of the file. It grants no right, but replaces the check that the file is
  // in the client's export. Requires feature version 5.
  std::optional<OpenToken> open_proof;
};

// For the requests with `open_proof`. A refused loss mark would let a rename publish the file.
template <typename Request>
bool needs_export_check([[maybe_unused]] const Request& request) {
  if constexpr (std::is_same_v<Request, SetAttributesRequest>) {
    return !request.token && !request.loss_mark;
  } else {
    return true;
  }
}

[[nodiscard]] inline bool has_attribute_changes(const SetAttributesRequest& request) {
  return request.size || request.mode || request.user || request.group || request.access_time ||
         request.modification_time || request.access_acl || request.default_acl;
}

struct CheckAccessRequest {
  static constexpr MethodId kMethod{312};
  using Response = rpc::Empty;

  Credentials credentials;
  InodeId inode;
  uint8_t access_mask = 0;
  RequestCapabilities capabilities;
};

struct ReadSymlinkRequest {
  static constexpr MethodId kMethod{313};
  using Response = std::string;

  InodeId inode;
  RequestCapabilities capabilities;
};

struct GetExtendedAttributeRequest {
  static constexpr MethodId kMethod{314};
  using Response = std::string;

  Credentials credentials;
  InodeId inode;
  std::string name;
  RequestCapabilities capabilities;
  // See SetAttributesRequest::open_proof.
  std::optional<OpenToken> open_proof;

  [[nodiscard]] static size_t estimate_response_size() { return kMaximumInlineResponseSize; }
};

struct ListExtendedAttributesRequest {
  static constexpr MethodId kMethod{315};
  using Response = std::vector<std::string>;

  Credentials credentials;
  InodeId inode;
  RequestCapabilities capabilities;
  // See SetAttributesRequest::open_proof.
  std::optional<OpenToken> open_proof;

  [[nodiscard]] static size_t estimate_response_size() { return kMaximumInlineResponseSize; }
};

enum class ExtendedAttributeMode : uint8_t { kSet, kCreate, kReplace, kRemove };

struct SetExtendedAttributeRequest {
  static constexpr MethodId kMethod{316};
  using Response = rpc::Empty;

  RequestId id;
  Credentials credentials;
  InodeId inode;
  std::string name;
  std::string value;
  ExtendedAttributeMode mode = ExtendedAttributeMode::kSet;
  RequestCapabilities capabilities;
  // See SetAttributesRequest::open_proof.
  std::optional<OpenToken> open_proof;
};

struct FileSystemUsage {
  // Usable capacity, after replication.
  uint64_t total_bytes = 0;
  uint64_t available_bytes = 0;
  uint64_t inode_count = 0;
  // Set if a quota limits the entries. Not sent to older releases.
  std::optional<uint64_t> free_inode_count;
};

struct GetUsageRequest {
  static constexpr MethodId kMethod{317};
  using Response = FileSystemUsage;
};

}  // namespace reelfs
