// The arguments and results of the operations on opens and locks (RFC 8881, section 18). NFSv4.1
// ignores the fields named unused_sequence.
#pragma once

#include <limits>
#include <string_view>
#include <vector>

#include "nfs/wire/file_operations.h"

namespace reelfs::nfs {

// The special state ids of RFC 8881, section 8.2.3.
inline constexpr uint32_t kAllOnes = std::numeric_limits<uint32_t>::max();
inline constexpr NfsStateId kAnonymousStateId{};
inline constexpr NfsStateId kBypassStateId{kAllOnes, InodeId(~uint64_t{0}), kAllOnes};
inline constexpr NfsStateId kCurrentStateId{.sequence = 1};
inline constexpr NfsStateId kInvalidStateId{.sequence = kAllOnes};

// A lock of this length extends to the end of any file.
inline constexpr uint64_t kUnlimitedLockLength = std::numeric_limits<uint64_t>::max();

// state_owner4
struct StateOwner {
  SessionId client;
  std::string_view name;
};

// open_delegation4, without the forms that grant a delegation.
struct DelegationRefusal {
  enum class Kind : uint32_t { kWithoutReason = 0, kWithReason = 3 };
  enum class Reason : uint32_t { kNotWanted = 0, kNotSupportedForType = 3, kCancelled = 7 };

  Kind kind = Kind::kWithoutReason;
  Reason reason = Reason::kNotWanted;

  template <typename Coder>
  void transfer_fields(Coder& coder) {
    coder.transfer_values(kind);
    if (kind != Kind::kWithoutReason) coder.transfer_values(reason);
  }
};

struct OpenOperation {
  static constexpr Opcode kOpcode = Opcode::kOpen;
  // The part of share_access that asks for a delegation, and two of its values.
  static constexpr uint32_t kDelegationPreferenceMask = 0xff00;
  static constexpr uint32_t kPreferNoDelegation = 0x0400;
  static constexpr uint32_t kCancelPreference = 0x0500;
  static constexpr uint32_t kDelegationSignalMask = 0x30000;
  // Flags of the result.
  static constexpr uint32_t kHasPosixLocks = 4;
  static constexpr uint32_t kPreservesUnlinked = 8;
  static constexpr uint32_t kMayNotifyLock = 0x20;

  enum class CreateMode : uint32_t { kUnchecked, kGuarded, kExclusive, kExclusiveWithAttributes };
  enum class Claim : uint32_t {
    kName,
    kReclaim,
    kDelegationByName,
    kPreviousDelegationByName,
    kHandle,
    kDelegationByHandle,
    kPreviousDelegationByHandle,
  };
  struct Response {
    NfsStateId state;
    ChangeInfo change;
    uint32_t flags = 0;
    Bitmap set_attributes;
    DelegationRefusal delegation;
  };

  uint32_t share_access = kNfsShareRead;
  uint32_t share_deny = 0;
  StateOwner owner;
  bool should_create = false;
  CreateMode create_mode = CreateMode::kUnchecked;
  uint64_t verifier = 0;
  AttributeList attributes;
  Claim claim = Claim::kName;
  std::string_view name;

  template <typename Coder>
  void transfer_fields(Coder& coder) {
    uint32_t unused_sequence = 0;
    coder.transfer_values(unused_sequence, share_access, share_deny, owner, should_create);
    if (should_create) {
      coder.transfer_values(create_mode);
      coder.require_condition(create_mode <= CreateMode::kExclusiveWithAttributes);
      if (create_mode >= CreateMode::kExclusive) coder.transfer_values(verifier);
      if (create_mode != CreateMode::kExclusive) coder.transfer_values(attributes);
    }
    coder.transfer_values(claim);
    coder.require_condition(claim <= Claim::kPreviousDelegationByHandle);
    uint32_t delegation_type = 0;
    NfsStateId delegation;
    if (claim == Claim::kReclaim) coder.transfer_values(delegation_type);
    if (claim == Claim::kDelegationByName || claim == Claim::kDelegationByHandle) {
      coder.transfer_values(delegation);
    }
    if (claim != Claim::kReclaim && claim < Claim::kHandle) coder.transfer_values(name);
  }
};

struct DowngradeOpenOperation {
  static constexpr Opcode kOpcode = Opcode::kDowngradeOpen;
  using Response = NfsStateId;
  NfsStateId state;
  uint32_t unused_sequence = 0;
  uint32_t share_access = 0;
  uint32_t share_deny = 0;
};

struct CloseOperation {
  static constexpr Opcode kOpcode = Opcode::kClose;
  using Response = NfsStateId;
  uint32_t unused_sequence = 0;
  NfsStateId state;
};

// nfs_lock_type4
enum class RangeLockType : uint32_t { kRead = 1, kWrite, kBlockingRead, kBlockingWrite };

// LOCK4denied, which follows the status NFS4ERR_DENIED.
struct LockConflict {
  uint64_t offset = 0;
  uint64_t length = 0;
  RangeLockType type = RangeLockType::kRead;
  StateOwner owner;
};

struct LockOperation {
  static constexpr Opcode kOpcode = Opcode::kLock;
  using Response = NfsStateId;

  RangeLockType type = RangeLockType::kWrite;
  bool is_reclaim = false;
  uint64_t offset = 0;
  uint64_t length = kUnlimitedLockLength;
  bool is_new_owner = true;
  // The state of an open if is_new_owner, and otherwise the owner's lock state.
  NfsStateId state;
  StateOwner owner;

  template <typename Coder>
  void transfer_fields(Coder& coder) {
    uint32_t unused_sequence = 0;
    coder.transfer_values(type, is_reclaim, offset, length, is_new_owner);
    if (is_new_owner) coder.transfer_values(unused_sequence);
    coder.transfer_values(state, unused_sequence);
    if (is_new_owner) coder.transfer_values(owner);
  }
};

struct TestLockOperation {
  static constexpr Opcode kOpcode = Opcode::kTestLock;
  RangeLockType type = RangeLockType::kWrite;
  uint64_t offset = 0;
  uint64_t length = kUnlimitedLockLength;
  StateOwner owner;
};

struct UnlockOperation {
  static constexpr Opcode kOpcode = Opcode::kUnlock;
  using Response = NfsStateId;
  RangeLockType type = RangeLockType::kWrite;
  uint32_t unused_sequence = 0;
  NfsStateId state;
  uint64_t offset = 0;
  uint64_t length = kUnlimitedLockLength;
};

struct FreeStateIdOperation {
  static constexpr Opcode kOpcode = Opcode::kFreeStateId;
  NfsStateId state;
};

struct TestStateIdsOperation {
  static constexpr Opcode kOpcode = Opcode::kTestStateIds;
  using Response = std::vector<NfsStatus>;
  std::vector<NfsStateId> states;
};

}  // namespace reelfs::nfs
