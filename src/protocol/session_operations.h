// The life cycle of a session.
#pragma once

#include <string>
#include <vector>

#include "base/hash.h"
#include "protocol/name_hash.h"
#include "protocol/types.h"
#include "rpc/method.h"
#include "runtime/network.h"

namespace reelfs {

using ReportRound = StrongId<struct ReportRoundTag, uint64_t>;

struct CreateSessionResponse {
  SessionId session;
  Duration keep_alive_interval{};
  Capability capability;
  // The server replaces the ids of root, so a client that checks permissions must do the same.
  bool squashes_root = false;
};

struct CreateSessionRequest {
  static constexpr MethodId kMethod{340};
  using Response = CreateSessionResponse;

  // Shown to administrators.
  std::string client_name;
  // Random, and the same in every copy of one request, so that a resend finds the session of an
  // earlier copy. An unused session would delay all reclamation until it expired. 0 for none.
  uint64_t creation_id = 0;
  // Set by the gateway.
  PeerIdentity credential;
};

// Renews the session and reports the inodes that it holds open. The response is the home shard's
// current round. A session that sends round R asserts that held_inodes contains every inode that
// it has opened, or may open by a request that it first sent before it received R. An unlinked
// inode is reclaimed when every session has reported, without it, a round begun after the unlink.
struct KeepAliveRequest {
  static constexpr MethodId kMethod{341};
  using Response = ReportRound;
  static constexpr size_t kMaximumHeldDirectoryCount = kMaximumSlotCount;

  SessionId session;
  // ReportRound() asserts nothing.
  ReportRound round;
  std::vector<InodeId> held_inodes;
  RequestCapabilities capabilities;
  // The directories of the creates that have no reply yet. The session also holds every inode that
  // was created in one of them.
  std::vector<InodeId> held_directories;
};

// Ends the session and releases its locks. Succeeds if it has already ended.
struct CloseSessionRequest {
  static constexpr MethodId kMethod{342};
  using Response = rpc::Empty;

  SessionId session;
  RequestCapabilities capabilities;
};

// Makes the sender's certificate that of the session, which then outlasts the revocation of the
// previous one. Fails with kUnauthenticated unless the two have the same name, role and export.
// Releases before 0.5.0 lack it.
struct AdoptSessionRequest {
  static constexpr MethodId kMethod{380};
  using Response = rpc::Empty;

  SessionId session;
  RequestCapabilities capabilities;
  // Set by the gateway.
  PeerIdentity credential;
};

struct NodeDirectory {
  std::vector<std::string> addresses;
  uint16_t metadata_lane_count = 1;
  uint16_t data_lane_count = 1;
  // For each shard, the index in `addresses` of its preferred leader.
  std::vector<uint32_t> leader_indexes;
  HashKey name_hash_key{};
  // Not sent to older releases, which then mispredict the shards of names with capital letters.
  NameHashVersion name_hash_version = NameHashVersion::kCaseSensitive;
};

// Returns what a client needs to connect to any lane. Lane 0 always exists.
struct ListNodesRequest {
  static constexpr MethodId kMethod{343};
  using Response = NodeDirectory;
};

// A one-way message that a demoted or stopping node sends for each request, which it still serves.
// The client prefers the other nodes for `duration`. Not sent to older releases.
struct AvoidNodeNotice {
  static constexpr MethodId kMethod{390};

  // As in NodeDirectory::addresses.
  std::string address;
  Duration duration{};
};

struct ClusterFeatures {
  // These three are always true. Mounts of release 0.4.0 read them.
  bool has_wide_times = false;
  bool has_held_directories = false;
  bool has_leases = false;
  // A sequential writer uploads aligned pieces of this size.
  uint32_t upload_size = 0;
  // The low bits of the cluster's id. 0 before feature version 4, and for release 0.4.0.
  uint32_t fingerprint = 0;
  // True from feature version 5. Not sent to older releases.
  bool has_acls = false;
};

struct GetClusterFeaturesRequest {
  static constexpr MethodId kMethod{344};
  using Response = ClusterFeatures;
};

}  // namespace reelfs
