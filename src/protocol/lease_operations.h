// Leases let a client cache what it reads and stay linearizable. See journal/design/leases.md.
//
// A read grants the keys that cover its result, and a key stays granted until it is recalled. The
// holder may use all of its keys during its one lease, which it renews at one gateway. Nothing that
// a key covers changes until each holder has acknowledged the recall or its lease has expired.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "protocol/namespace_operations.h"
#include "protocol/permissions.h"

namespace reelfs {

// A holder counts this time on its own monotonic clock, from before it sends its renewal.
inline constexpr Duration kLeaseDuration = 1s;
// How long grantors wait for a silent holder. The margin allows for clock rates that differ by 10%.
inline constexpr Duration kLeaseExpiryWait = kLeaseDuration * 11 / 10;

// What a key of a directory covers.
enum class LeaseScope : uint8_t {
  // Its names, misses, permissions and attributes, and the attributes and content of the files that
  // were created in it (Attributes::parent).
  kContent,
  // Its permissions, and the subdirectory entry LeaseKey::name unless that is empty.
  kPath,
  // Its permissions, and that LeaseKey::name does not exist.
  kAbsence,
  // That no directory moves into or out of its subtree. Only gateways hold it, from feature
  // version 5.
  kSubtree,
};

struct LeaseKey {
  InodeId directory;
  LeaseScope scope = LeaseScope::kContent;
  std::string name;

  friend auto operator<=>(const LeaseKey&, const LeaseKey&) = default;
  template <typename Hash>
  friend Hash AbslHashValue(Hash hash,
                            const LeaseKey& key) {  // NOLINT(readability-identifier-naming)
    return Hash::combine(std::move(hash), key.directory, key.scope, key.name);
  }
};

// `type` is that of the entry's target, or absent for a miss.
inline LeaseKey make_entry_lease_key(const EntryName& entry, std::optional<FileType> type,
                                     bool leases_absence = false) {
  if (!type && leases_absence) return {entry.directory, LeaseScope::kAbsence, entry.name};
  if (type == FileType::kDirectory) return {entry.directory, LeaseScope::kPath, entry.name};
  return {entry.directory, LeaseScope::kContent};
}

inline LeaseKey make_inode_lease_key(const Attributes& attributes, LeaseScope directory_scope) {
  if (attributes.type == FileType::kDirectory) return {attributes.inode, directory_scope};
  return {attributes.parent, LeaseScope::kContent};
}

// Random, and chosen by the client.
using LeaseHolderId = StrongId<struct LeaseHolderIdTag, uint64_t>;
// Random, and chosen by the gateway. A holder that receives another epoch has lost all of its keys.
using LeaseEpoch = StrongId<struct LeaseEpochTag, uint64_t>;

struct LeaseHolder {
  LeaseHolderId id;
  LeaseEpoch epoch;
};

// The registration of the broker that has granted a lease. Clients only pass it on.
struct LeaseRegistration {
  ShardId registry_shard;
  uint64_t incarnation = 0;

  friend bool operator==(const LeaseRegistration&, const LeaseRegistration&) = default;
};

// Consecutive recalls of one holder. The gateway also sends each as a one-way message, on the
// connection of the holder's last renewal.
struct RecallBatch {
  static constexpr MethodId kMethod{355};

  LeaseEpoch epoch;
  // The number of earlier recalls.
  uint64_t first_index = 0;
  std::vector<LeaseKey> keys;
  // Only in the response to a renewal, from feature version 5. Not sent to older releases.
  std::optional<LeaseRegistration> registration;
};

// Returns all unacknowledged recalls, which the holder applies before it extends its lease.
struct RenewLeaseRequest {
  static constexpr MethodId kMethod{353};
  using Response = RecallBatch;

  LeaseHolder holder;
  uint64_t acknowledged_count = 0;
};

struct AcknowledgeRecallsRequest {
  static constexpr MethodId kMethod{354};
  using Response = rpc::Empty;

  LeaseHolder holder;
  uint64_t acknowledged_count = 0;
  // Gives up the lease and all keys.
  bool is_final = false;
};

// Gives up a lease of another gateway, which may have failed. The client must never use the keys of
// `holder` again, nor renew it under `registration`.
struct ReleaseLeaseRequest {
  static constexpr MethodId kMethod{391};
  using Response = rpc::Empty;

  LeaseHolder holder;
  LeaseRegistration registration;
};

// Methods 350 to 352 are reserved.

struct LeaseOptions {
  // Which key of a directory covers the attributes that the read returns for it.
  LeaseScope directory_scope = LeaseScope::kContent;
  // Otherwise a miss is granted only if its key has other holders: most misses precede a create.
  bool leases_miss = false;
  // A miss requests the key of its name instead of the directory's content.
  bool leases_absence = false;

  friend bool operator==(const LeaseOptions&, const LeaseOptions&) = default;
  template <typename Hash>
  friend Hash AbslHashValue(Hash hash,
                            const LeaseOptions& options) {  // NOLINT(readability-identifier-naming)
    return Hash::combine(std::move(hash), options.directory_scope, options.leases_miss,
                         options.leases_absence);
  }
};

struct LeaseGrant {
  // The holder discards the grant if it has applied more recalls than this.
  uint64_t recall_count = 0;
  // Of the directory of a lookup or a listing.
  Permissions directory_permissions;
  // A listing's grant covers the attributes of the directory's files on these shards only.
  std::vector<ShardId> shards;
  // A miss is covered by LeaseScope::kAbsence.
  bool has_absence_key = false;
};

template <typename Response>
struct LeasedResponse {
  // Absent in place of kNotFound.
  std::optional<Response> read_response;
  std::optional<LeaseGrant> grant;
  // Set if a shard has refused a key, because what it covers is changing.
  bool is_refused = false;
  // With the grant of a lookup: directories below the one that it found, each after its
  // Attributes::parent. Their path keys are granted too.
  std::vector<std::pair<std::string, Attributes>> descendants;
};

// A LookupRequest, GetAttributesRequest or ReadDirectoryRequest that requests the keys of its
// result. The gateway may answer from its own cache, so the holder's lease must not have expired
// before the start of the call.
template <typename Request>
struct LeasedRequest {
  static constexpr MethodId kMethod{Request::kMethod.value + 60};
  using Response = LeasedResponse<typename Request::Response>;

  LeaseHolder holder;
  Request read_request;
  LeaseOptions options;

  [[nodiscard]] size_t estimate_response_size() const
    requires std::is_same_v<Request, ReadDirectoryRequest>
  {
    return read_request.estimate_response_size();
  }
};

}  // namespace reelfs
