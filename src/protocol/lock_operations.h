// Advisory locks. They are replicated on the inode's shard and last until they are released or
// their session ends.
#pragma once

#include <limits>
#include <optional>

#include "protocol/types.h"
#include "rpc/method.h"

namespace reelfs {

using LockOwnerId = StrongId<struct LockOwnerIdTag, uint64_t>;

enum class LockType : uint8_t { kUnlock, kShared, kExclusive };
// As on Linux, byte-range locks (POSIX and OFD) and flock locks do not conflict with each other.
// An NFS client sends both as byte-range locks, so its locks conflict with both families.
enum class LockFamily : uint8_t { kByteRange, kFlock };

// FileLock::process_id of every lock of an NFS client.
inline constexpr uint32_t kNfsProcessId = 0;
// The native front end substitutes this for a process id of 0.
inline constexpr uint32_t kUnknownProcessId = std::numeric_limits<uint32_t>::max();

struct FileLock {
  SessionId session;
  LockOwnerId owner;
  LockFamily family = LockFamily::kByteRange;
  LockType type = LockType::kUnlock;
  uint64_t first_byte = 0;
  uint64_t last_byte = std::numeric_limits<uint64_t>::max();
  uint32_t process_id = kNfsProcessId;

  // Returns the value for F_GETLK and administrators, which is 0 if the process is not known.
  [[nodiscard]] uint32_t get_reported_process_id() const {
    return process_id == kUnknownProcessId ? 0 : process_id;
  }

  [[nodiscard]] bool covers_whole_file() const {
    return first_byte == 0 && last_byte == std::numeric_limits<uint64_t>::max();
  }

  friend bool operator==(const FileLock&, const FileLock&) = default;
};

// The size of a file that an NFS client has learned, and the file's change counter at that time.
struct CachedSize {
  uint64_t size = 0;
  uint64_t change_counter = 0;
};

// Replaces the owner's locks in the range. Returns a conflicting lock, in which case nothing
// changed. lock.session must equal id.session.
struct SetLockRequest {
  static constexpr MethodId kMethod{330};
  using Response = std::optional<FileLock>;

  RequestId id;
  InodeId inode;
  FileLock lock;
  RequestCapabilities capabilities;
  // For an exclusive lock. If the size has changed since within its range, the request fails with
  // NFS4ERR_NOT_SAME; see LockReservations::claim_lock. From feature version 5.
  std::optional<CachedSize> cached_size;
  // That failure is NFS4ERR_DELAY instead, without a claim. From feature version 5.
  bool postpones_size_refresh = false;
};

// Returns a lock that conflicts with `lock`. While there is one, the reply is delayed for up to
// wait_timeout (at most 1 s). A blocking lock alternates this request with SetLockRequest.
struct TestLockRequest {
  static constexpr MethodId kMethod{331};
  using Response = std::optional<FileLock>;

  InodeId inode;
  FileLock lock;
  Duration wait_timeout{};
  RequestCapabilities capabilities;
};

}  // namespace reelfs
