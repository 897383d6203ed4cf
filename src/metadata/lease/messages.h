// Leases between shard leaders and brokers, which hold keys on behalf of a gateway's clients.
#pragma once

#include <optional>

#include "protocol/lease_operations.h"

namespace reelfs::metadata {

// Random, and issued by the registry.
using BrokerIncarnation = StrongId<struct BrokerIncarnationTag, uint64_t>;

// One registration of a broker. It is stored.
struct BrokerId {
  NodeId node;
  LaneIndex lane;
  // The shard whose BrokerRegistry has the registration.
  ShardId registry_shard;
  BrokerIncarnation incarnation;

  friend bool operator==(const BrokerId&, const BrokerId&) = default;
};

// Returns broker.incarnation if that is still registered, and otherwise registers a new one. The
// broker may then grant the renewals that it received before it sent this request.
struct ConfirmBrokerRequest {
  static constexpr MethodId kMethod{424};
  using Response = BrokerIncarnation;

  BrokerId broker;
  // The holders of those renewals, from feature version 5. If absent, they cannot release early.
  std::optional<std::vector<LeaseHolderId>> holders;
};

// See ReleaseLeaseRequest. Only the current leader remembers it.
struct ReleaseHolderRequest {
  static constexpr MethodId kMethod{715};
  using Response = rpc::Empty;

  BrokerIncarnation incarnation;
  LeaseHolderId holder;
};

// Ends a registration, and returns the time until the leases of the broker's clients have expired.
// Unless is_forced, it spares a registration under which a lease may be valid, and returns nothing.
struct FenceBrokerRequest {
  static constexpr MethodId kMethod{425};
  using Response = std::optional<Duration>;

  BrokerId broker;
  bool is_forced = false;
  // Set by the broker itself, once no client can use any of its keys again. The remaining time then
  // becomes zero. A leader before 0.5.0 refuses it, and the leases expire as after a failure.
  bool is_released = false;
  // Counts only the leases of clients that have not released them. The gateway itself may use its
  // keys for longer. From feature version 5.
  bool awaits_only_holders = false;
};

// A mark is a key without its name.
inline LeaseKey make_mark(const LeaseKey& key) { return {key.directory, key.scope}; }

// Succeeds when neither the broker nor its clients use a key that it requested earlier.
// Methods 420 to 423 were the leases of release 0.2.0.
struct RecallKeyRequest {
  static constexpr MethodId kMethod{426};
  using Response = rpc::Empty;

  BrokerIncarnation incarnation;
  LeaseKey key;
  // Also recalls every named key whose mark is `key`. From feature version 5.
  bool includes_named_keys = false;
};

// Sent by a new leader of `shard`. Returns the only keys from its predecessors that the broker and
// its clients may still use.
struct ListHeldKeysRequest {
  static constexpr MethodId kMethod{428};
  using Response = std::vector<LeaseKey>;

  BrokerIncarnation incarnation;
  ShardId shard;
};

// The part of a read that requests the keys of its result.
struct KeyRequest {
  BrokerId broker;
  LeaseOptions options;
};

enum class GrantOutcome : uint8_t { kNotRequested, kGranted, kRefused };

struct LeasedAttributes {
  Attributes attributes;
  GrantOutcome grant = GrantOutcome::kNotRequested;
};

// Reads an inode without asking the other partitions of a directory.
struct LeaseInodeRequest {
  static constexpr MethodId kMethod{427};
  using Response = LeasedAttributes;

  InodeId inode;
  KeyRequest key_request;
};

// Requests the LeaseScope::kSubtree key, also of a removed directory. From feature version 5.
struct LeaseSubtreeRequest {
  static constexpr MethodId kMethod{710};
  using Response = GrantOutcome;

  InodeId directory;
  BrokerId broker;
};

}  // namespace reelfs::metadata
