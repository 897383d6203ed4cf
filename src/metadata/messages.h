// The reads that gateways and transaction coordinators send to metadata shards.
#pragma once

#include <optional>
#include <vector>

#include "metadata/lease/messages.h"
#include "metadata/request_records.h"
#include "metadata/transaction/steps.h"
#include "protocol/namespace_operations.h"

namespace reelfs::metadata {

// Succeeds if the shard has a leader.
struct ProbeShardRequest {
  static constexpr MethodId kMethod{410};
  using Response = rpc::Empty;
};

// The peek requests are for plans, which validate what they read. Their values may be stale;
// their errors are linearizable.
struct PeekEntryRequest {
  static constexpr MethodId kMethod{411};
  using Response = EntryState;

  HashedName entry;
};

struct InodeSnapshot {
  InodeRow row;
  // Directories only.
  std::vector<ShardId> partition_shards;
  bool is_home_partition_empty = false;
};

struct PeekInodeRequest {
  static constexpr MethodId kMethod{412};
  using Response = InodeSnapshot;

  InodeId inode;
};

// kStaleInode if the shard has no partition of the directory.
struct ReadCountersRequest {
  static constexpr MethodId kMethod{414};
  using Response = PartitionCounters;

  InodeId directory;
};

struct EntryDetails {
  Permissions directory_permissions;
  std::optional<EntryTarget> target;
  // Set if the inode is on the same shard and has no intent.
  std::optional<Attributes> attributes;
  GrantOutcome entry_grant = GrantOutcome::kNotRequested;
  GrantOutcome attributes_grant = GrantOutcome::kNotRequested;
};

struct ReadEntryRequest {
  static constexpr MethodId kMethod{415};
  using Response = EntryDetails;

  HashedName entry;
  std::optional<KeyRequest> key_request;
};

// Reads inodes of one shard without asking the other partitions of directories.
struct ReadInodesRequest {
  static constexpr MethodId kMethod{416};
  using Response = std::vector<std::optional<Attributes>>;

  std::vector<InodeId> inodes;
};

struct PartitionPage {
  // Has the attributes of the inodes that are on the same shard.
  std::vector<DirectoryEntry> entries;
  DirectoryCookie next_cookie;
  bool may_read_attributes = false;
  // Set if the directory's content key is granted.
  std::optional<Permissions> granted_permissions;
};

struct ListPartitionRequest {
  static constexpr MethodId kMethod{417};
  using Response = PartitionPage;

  ReadDirectoryRequest listing;
  // Requests the directory's content key.
  std::optional<BrokerId> broker;
};

// Asks a previous owner of a partition whether it ran the request.
struct FindReplyRequest {
  static constexpr MethodId kMethod{418};
  using Response = RequestHistory;

  RequestId id;
};

// Returns the first of kCount consecutive, unused inode numbers.
struct ReserveInodesRequest {
  static constexpr MethodId kMethod{419};
  static constexpr uint64_t kCount = 1024;
  using Response = InodeId;
};

struct ParentPointer {
  InodeId parent;
  // Set if the directory is unlikely to move soon; the read was then linearizable.
  std::optional<uint64_t> change_counter;
};

// kStaleInode if the directory has been removed.
struct ReadParentRequest {
  static constexpr MethodId kMethod{413};
  using Response = ParentPointer;

  InodeId directory;
};

}  // namespace reelfs::metadata
