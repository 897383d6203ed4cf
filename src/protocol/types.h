// The values that file system operations exchange.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/file_time.h"
#include "base/ids.h"
#include "base/time.h"

namespace reelfs {

inline constexpr size_t kMaximumNameLength = 255;
inline constexpr size_t kMaximumSymlinkLength = 4095;
inline constexpr size_t kMaximumGroupCount = 1024;
inline constexpr uint32_t kMaximumLinkCount = 65000;
inline constexpr uint32_t kMaximumTransferSize = 1U << 20;
inline constexpr uint64_t kMaximumFileSize = (uint64_t{1} << 63) - 1;
inline constexpr uint32_t kMaximumSlotCount = 256;
inline constexpr size_t kMaximumHeldInodeCount = size_t{1} << 20;
// The most content that the response to an open or to an extended attribute request carries.
inline constexpr size_t kMaximumInlineResponseSize = size_t{64} << 10;

using UserId = StrongId<struct UserIdTag, uint32_t>;
using GroupId = StrongId<struct GroupIdTag, uint32_t>;
using SlotIndex = StrongId<struct SlotIndexTag, uint32_t>;
using SequenceNumber = StrongId<struct SequenceNumberTag, uint64_t>;
using RequestDigest = StrongId<struct RequestDigestTag, uint64_t>;
// A position in a directory, valid on every node and after its entry is gone. 0 is the start.
// Cookies of entries are at least 3 and below 2^63.
using DirectoryCookie = StrongId<struct DirectoryCookieTag, uint64_t>;
// Distinguishes the links to one inode. A rename preserves it, except for the lowest bit: the
// replacement flag, which is set if the link's name existed before the link was renamed to it.
using LinkId = StrongId<struct LinkIdTag, uint64_t>;

constexpr bool has_replacement_flag(LinkId link) { return (link.value & 1) != 0; }
constexpr LinkId assign_replacement_flag(LinkId link, bool is_set) {
  return LinkId((link.value & ~uint64_t{1}) | (is_set ? 1 : 0));
}

// A MAC that a gateway gave to a client, and that the client hands back; see
// protocol/capabilities.h.
using Capability = StrongId<struct CapabilityTag, uint64_t>;

// Is in every directory while snapshots exist, unless that has an entry with this name.
inline constexpr std::string_view kSnapshotDirectoryName = ".snapshot";

inline constexpr UserId kRootUser{0};

// The client library fills these in. Only requests with the role kClient need the capabilities.
struct RequestCapabilities {
  Capability session;
  std::array<Capability, 2> inodes;
  // Otherwise a node of release 0.4.0 clamps the response's times to the range of WallTime.
  bool accepts_wide_times = false;
  // The SnapshotEpoch that the tag of the request's inode must still have, or 0 for any. Requires
  // feature version 5.
  uint64_t snapshot_epoch = 0;
};

// The identity of a mutation. A slot has one request outstanding, which is resent with the same
// identity until it gets a reply that is not transient. The next request of the slot has a higher
// sequence. Sequences start at 1.
struct RequestId {
  SessionId session;
  SlotIndex slot;
  SequenceNumber sequence;
  // A shard that owned the request's entry before the request was first sent, if the sender knows
  // one. No earlier owner can have run the request, so that shard need not ask them.
  std::optional<ShardId> prior_owner;
  // A hash of the arguments, from a sender that may reuse the sequence of an abandoned request.
  // Different digests identify different requests, and 0 matches any.
  RequestDigest digest;
};

struct Credentials {
  UserId user;
  GroupId group;
  std::vector<GroupId> supplementary_groups;
};

enum class FileType : uint8_t {
  kRegular,
  kDirectory,
  kSymlink,
  kFifo,
  kSocket,
  kCharacterDevice,
  kBlockDevice,
};

// Bits of an access mask, with the values of R_OK, W_OK and X_OK.
inline constexpr uint8_t kAccessRead = 4;
inline constexpr uint8_t kAccessWrite = 2;
inline constexpr uint8_t kAccessExecute = 1;
inline constexpr uint8_t kAccessAll = kAccessRead | kAccessWrite | kAccessExecute;

// With the values of Linux.
enum class AclTag : uint8_t {
  kOwner = 1,
  kUser = 2,
  kOwningGroup = 4,
  kGroup = 8,
  kMask = 16,
  kOthers = 32,
};

struct AclEntry {
  AclTag tag = AclTag::kOwner;
  // The user or group of a named entry, and otherwise 0.
  uint32_t id = 0;
  // An access mask.
  uint8_t rights = 0;

  [[nodiscard]] bool is_named() const { return tag == AclTag::kUser || tag == AclTag::kGroup; }
  friend auto operator<=>(const AclEntry&, const AclEntry&) = default;
};

// Ascending. See protocol/acl.h.
using Acl = std::vector<AclEntry>;

// What the POSIX ACLs of an inode add to its mode.
struct InodeAcls {
  // The access ACL's entries for named users, the owning group and named groups. If there are any,
  // the group bits of the mode are their mask.
  Acl masked_entries;
  // Directories only.
  Acl default_acl;

  [[nodiscard]] size_t get_entry_count() const {
    return masked_entries.size() + default_acl.size();
  }
  friend bool operator==(const InodeAcls&, const InodeAcls&) = default;
};

struct Attributes {
  InodeId inode;
  FileType type = FileType::kRegular;
  // The permission, setuid, setgid and sticky bits.
  uint16_t mode = 0;
  UserId user;
  GroupId group;
  uint32_t link_count = 0;
  uint64_t size = 0;
  uint64_t allocated_bytes = 0;
  uint64_t device_number = 0;
  FileTime access_time;
  FileTime modification_time;
  WallTime change_time;
  // Rises with every change of the content or the attributes.
  uint64_t change_counter = 0;
  // A directory's parent; the root is its own. For other types, the directory in which the inode
  // was
  // created, whose lease covers it.
  InodeId parent;
  // Set for a directory whose times, link count and change_counter may lack recent entry changes.
  // GetAttributesRequest always returns complete attributes.
  bool has_partial_times = false;
  // Set for a client that is limited to a subdirectory.
  Capability capability;
  // From feature version 5.
  InodeAcls acls;
};

// Capability that a session passed the permission check of an open. It stays valid after a chmod.
struct OpenToken {
  SessionId session;
  uint8_t access_mask = 0;
  uint64_t signature = 0;
};

}  // namespace reelfs
