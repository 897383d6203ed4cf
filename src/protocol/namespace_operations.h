// Operations on directory entries. Any lane of any node accepts them. A request with a RequestId is
// a mutation and is applied exactly once. An operation on a removed directory gets kStaleInode.
#pragma once

#include <algorithm>
#include <optional>
#include <string>
#include <vector>

#include "protocol/name_hash.h"
#include "protocol/types.h"
#include "rpc/method.h"

namespace reelfs {

struct EntryName {
  InodeId directory;
  std::string name;
};

struct LookupRequest {
  static constexpr MethodId kMethod{300};
  using Response = Attributes;

  Credentials credentials;
  EntryName entry;
  RequestCapabilities capabilities;
};

struct CreateResponse {
  Attributes attributes;
  // False if a request without is_exclusive found an existing entry, which may have any type. The
  // caller then opens it with OpenRequest.
  bool was_created = true;
  // Set if the request created a regular file and had an open_access_mask.
  std::optional<OpenToken> token;
};

// Creates a file, directory, symbolic link or special file.
struct CreateRequest {
  static constexpr MethodId kMethod{301};
  using Response = CreateResponse;

  RequestId id;
  Credentials credentials;
  EntryName entry;
  FileType type = FileType::kRegular;
  // The umask is already applied.
  uint16_t mode = 0;
  bool is_exclusive = true;
  uint8_t open_access_mask = 0;
  uint64_t device_number = 0;
  std::string symlink_target;
  // Default: the current time.
  std::optional<FileTime> access_time;
  std::optional<FileTime> modification_time;
  RequestCapabilities capabilities;
  // O_TMPFILE: the regular file has no link until its first LinkRequest, and entry.name only
  // selects a partition.
  bool is_anonymous = false;
  // From an NFS front end: the slot of the request that will log the open
  // of the file. See metadata::CreatingOpen.
  std::optional<SlotIndex> open_slot;
  // The bits that the umask has removed from `mode`. A default ACL overrides the umask. Requires
  // ClusterFeatures::has_acls.
  uint16_t umasked_bits = 0;
};

struct LinkRequest {
  static constexpr MethodId kMethod{302};
  using Response = Attributes;

  RequestId id;
  Credentials credentials;
  EntryName entry;
  InodeId inode;
  RequestCapabilities capabilities;
};

enum class RemoveKind : uint8_t { kFile, kDirectory, kAny };

struct RemoveRequest {
  static constexpr MethodId kMethod{303};
  using Response = rpc::Empty;

  RequestId id;
  Credentials credentials;
  EntryName entry;
  RemoveKind kind = RemoveKind::kFile;
  RequestCapabilities capabilities;
};

enum class RenameMode : uint8_t { kReplace, kNoReplace, kExchange };

struct RenameRequest {
  static constexpr MethodId kMethod{304};
  using Response = rpc::Empty;

  RequestId id;
  Credentials credentials;
  // The destination.
  EntryName entry;
  EntryName source;
  RenameMode mode = RenameMode::kReplace;
  RequestCapabilities capabilities;
};

struct DirectoryEntry {
  std::string name;
  InodeId inode;
  FileType type = FileType::kRegular;
  LinkId link;
  DirectoryCookie cookie;
  // Absent if not requested, if the caller may not search the directory, or if the inode was
  // removed or unavailable.
  std::optional<Attributes> attributes;
};

struct ReadDirectoryResponse {
  // Not empty unless is_last_page. "." and ".." are not included.
  std::vector<DirectoryEntry> entries;
  bool is_last_page = false;
};

// Returns the entries after `cookie`. An entry that exists during a whole listing appears once.
struct ReadDirectoryRequest {
  static constexpr MethodId kMethod{305};
  static constexpr uint32_t kMaximumEntryCount = 1024;
  using Response = ReadDirectoryResponse;

  Credentials credentials;
  InodeId directory;
  DirectoryCookie cookie;
  uint32_t entry_limit = kMaximumEntryCount;
  bool with_attributes = false;
  RequestCapabilities capabilities;
  // From an OpenDirectoryRequest. If it is valid, the directory's permissions are not checked, and
  // no attributes are returned.
  Capability listing_capability;
  // Each name that a rename has replaced is returned with its previous target, and no entry has
  // attributes.
  bool returns_replaced_targets = false;

  [[nodiscard]] size_t estimate_response_size() const {
    return std::min(entry_limit, kMaximumEntryCount) *
           (sizeof(DirectoryEntry) + kMaximumNameLength);
  }
};

// Returns a committed layout, or an empty one for a missing directory.
struct GetDirectoryLayoutRequest {
  static constexpr MethodId kMethod{309};
  using Response = DirectoryLayout;

  InodeId inode;
  RequestCapabilities capabilities;
};

}  // namespace reelfs
