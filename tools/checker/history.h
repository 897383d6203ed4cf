// What clients sent and received. docs/formats/history.md describes the file format.
#pragma once

#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "base/bytes.h"
#include "base/result.h"
#include "protocol/lock_operations.h"
#include "protocol/namespace_operations.h"

namespace reelfs::checker {

// A machine with one or more sessions.
using ClientId = StrongId<struct ClientIdTag, uint32_t>;
// Reads snapshots. Its intervals contain the instant of a snapshot, and are not durations of calls.
inline constexpr ClientId kSnapshotClient{UINT32_MAX};
// An index into History::scopes.
using ScopeId = StrongId<struct ScopeIdTag, uint32_t>;

// Calls of a namespace scope. One user makes them all and owns every inode.
struct LookupCall {
  static constexpr std::string_view kName = "lookup";
  EntryName entry;
};
struct CreateCall {
  static constexpr std::string_view kName = "create";
  EntryName entry;
  FileType type = FileType::kRegular;
  uint16_t mode = 0755;
  bool is_exclusive = true;
};
struct LinkCall {
  static constexpr std::string_view kName = "link";
  EntryName entry;
  InodeId inode;
};
struct RemoveCall {
  static constexpr std::string_view kName = "remove";
  EntryName entry;
  RemoveKind kind = RemoveKind::kFile;
};
struct RenameCall {
  static constexpr std::string_view kName = "rename";
  EntryName source;
  EntryName destination;
  RenameMode mode = RenameMode::kReplace;
};
struct ChangeModeCall {
  static constexpr std::string_view kName = "change_mode";
  InodeId inode;
  uint16_t mode = 0;
};
struct GetAttributesCall {
  static constexpr std::string_view kName = "get_attributes";
  InodeId inode;
};
struct ListCall {
  static constexpr std::string_view kName = "list";
  InodeId directory;
};

// Calls of a file scope. A buffered write lasts until the call that flushes it returns.
struct ReadCall {
  static constexpr std::string_view kName = "read";
  uint64_t offset = 0;
  uint64_t length = 0;
};
struct GetSizeCall {
  static constexpr std::string_view kName = "get_size";
};
struct WriteCall {
  static constexpr std::string_view kName = "write";
  // Absent for O_APPEND.
  std::optional<uint64_t> offset;
  Bytes data;
};
struct TruncateCall {
  static constexpr std::string_view kName = "truncate";
  uint64_t size = 0;
};
struct PunchHoleCall {
  static constexpr std::string_view kName = "punch_hole";
  uint64_t offset = 0;
  uint64_t length = 0;
};
// A byte-range lock whose owner is the session.
struct LockCall {
  static constexpr std::string_view kName = "lock";
  LockType type = LockType::kUnlock;
  uint64_t first_byte = 0;
  uint64_t last_byte = 0;
  // The call waits for conflicting locks instead of failing.
  bool is_blocking = false;
};
// Never recorded. The checker inserts it where a session may have expired.
struct ExpireCall {
  static constexpr std::string_view kName = "expire";
};

// Calls of a frame scope. A digest stands for the whole content of a file.
struct PublishCall {
  static constexpr std::string_view kName = "publish";
  std::string name;
  // Absent to remove the frame.
  std::optional<uint64_t> digest;
};
struct FetchCall {
  static constexpr std::string_view kName = "fetch";
  std::string name;
  // The worker's own delay between the open and the read.
  Duration hold_time{};
};

// Reads a whole namespace or file scope at one instant. Its interval is the snapshot's creation.
// The outcome has NamespaceTree::describe_tree as data, or SparseContent::compute_digest as value.
struct SnapshotCall {
  static constexpr std::string_view kName = "snapshot";
  std::string name;
};

// A fresh read or a write that is sent to one node, without failover.
struct ProbeCall {
  static constexpr std::string_view kName = "probe";
  NodeId node;
};

using Call = std::variant<LookupCall, CreateCall, LinkCall, RemoveCall, RenameCall, ChangeModeCall,
                          GetAttributesCall, ListCall, ReadCall, GetSizeCall, WriteCall,
                          TruncateCall, PunchHoleCall, LockCall, ExpireCall, PublishCall, FetchCall,
                          ProbeCall, SnapshotCall>;

// The parent of a directory that was observed through a mount or over NFS, which do not report it.
inline constexpr InodeId kUnobservedParent{UINT64_MAX};
// In a listing that has no link twice, but does not tell the links to one inode apart.
inline constexpr LinkId kUnobservedLink{UINT64_MAX - 1};

struct ObservedInode {
  InodeId inode;
  FileType type = FileType::kRegular;
  uint16_t mode = 0;
  uint32_t link_count = 0;
  InodeId parent;
};

struct ListedEntry {
  std::string name;
  InodeId inode;
  LinkId link;
};

// Each call sets the fields that apply to it. A lock conflict is the error kLockConflict.
struct Outcome {
  // Omits names that start with a dot, which are not part of a scope.
  void add_listed_entry(ListedEntry entry) {
    if (!entry.name.starts_with('.')) entries.push_back(std::move(entry));
  }

  std::optional<Error> error;
  // Absent after a successful lookup or create over NFS if the inode was removed during the call.
  std::optional<ObservedInode> inode;
  // A create without is_exclusive found the entry.
  bool has_found_entry = false;
  std::vector<ListedEntry> entries;
  Bytes data;
  // The size of a file, the offset of an append, or the digest of a fetched frame.
  std::optional<uint64_t> value;
  // A mount has read `entries` ahead, so they have no link twice even after a replacing rename.
  bool is_read_ahead = false;
  // The NFS session reconnected during the listing.
  bool has_reconnected = false;
  // The error of a rename on a mount. The other fields describe its repetition by the library.
  std::optional<ErrorCode> mount_error;
};

// Times come from one clock that all clients share.
struct Interval {
  [[nodiscard]] bool overlaps_interval(Interval other) const {
    return start < other.end && other.start < end;
  }

  Duration start{};
  Duration end = Duration::max();
};

struct Operation {
  // False if the call did not return, or returned an error that leaves its effect unknown.
  [[nodiscard]] bool is_outcome_known() const;
  [[nodiscard]] bool has_succeeded() const { return outcome && !outcome->error; }
  [[nodiscard]] bool has_failed() const { return is_outcome_known() && outcome->error; }
  [[nodiscard]] bool has_returned_error(ErrorCode code) const {
    return outcome && outcome->error && outcome->error->code == code;
  }
  // The latest time at which the operation can take effect.
  [[nodiscard]] Duration get_effect_deadline() const {
    return is_outcome_known() ? time.end : Duration::max();
  }

  ScopeId scope;
  ClientId client;
  SessionId session;
  Interval time;
  Call call;
  std::optional<Outcome> outcome;
};

enum class ScopeKind : uint8_t { kNamespace, kFile, kFrames, kProbes };

// A part of the file system that no operation of another scope touches. It starts empty.
struct Scope {
  // Names the promise in reports.
  std::string name;
  ScopeKind kind = ScopeKind::kNamespace;
  // The top directory of a namespace scope. It has the mode 0755.
  InodeId root;
};

// The client was dead, paused or cut off from the cluster.
struct ClientAbsence {
  ClientId client;
  Interval time;
};

// The node ran and was reachable by the probing client, but was in a minority of every shard.
struct NodeIsolation {
  NodeId node;
  Interval time;
};

enum class FaultKind : uint8_t {
  // One node or rack may be down or unreachable. The cluster must serve, also if these overlap.
  kFailure,
  // Any nodes may be down or unreachable, and calls may block.
  kOutage,
  // Too few failure domains have space, so calls that add data or entries may get kNoSpace.
  kFullCluster,
};

struct FaultPeriod {
  FaultKind kind = FaultKind::kFailure;
  Interval time;
};

struct History {
  [[nodiscard]] size_t count_faults_during(FaultKind kind, Interval time) const;
  [[nodiscard]] bool has_fault_during(FaultKind kind, Interval time) const {
    return count_faults_during(kind, time) > 0;
  }

  std::vector<Scope> scopes;
  std::vector<Operation> operations;
  std::vector<ClientAbsence> absences;
  std::vector<NodeIsolation> isolations;
  std::vector<FaultPeriod> faults;
};

// Returns the content of a history file.
[[nodiscard]] std::string encode_history(const History& history);
Result<History> decode_history(std::string_view content);

[[nodiscard]] std::string describe_operation(const Operation& operation);
// Returns one indented line for each call without a reply.
[[nodiscard]] std::string describe_pending_operations(const History& history);
// Prints short data in full, and otherwise its length and checksum.
[[nodiscard]] std::string describe_data(std::string_view data);

}  // namespace reelfs::checker
