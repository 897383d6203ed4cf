// Timeouts, in ticks, and size limits. A process that is paused or overloaded counts fewer ticks,
// so it does not blame its peers for its own delay.
#pragma once

#include <cstddef>
#include <cstdint>

namespace reelfs::raft {

using TickCount = uint64_t;

inline constexpr TickCount kHeartbeatTicks = 2;
// A leader sends a heartbeat to an idle follower only if nothing has confirmed it for this long.
inline constexpr TickCount kIdleHeartbeatTicks = 4;
// A follower refuses pre-votes for this long after it has heard from its leader. It is shorter than
// kElectionTicks, because the followers of one leader hear from it at different times.
inline constexpr TickCount kLeaderStickinessTicks = 7;
inline constexpr TickCount kElectionTicks = 10;
inline constexpr TickCount kElectionJitterTicks = 3;
inline constexpr TickCount kCheckQuorumTicks = 18;
// A joint election proceeds without a voter that has been silent for this long. With that voter it
// would tolerate one more restored disk.
inline constexpr TickCount kAbsentVoterTicks = 600;
// A peer that exchanges Raft messages with a lane, but has had no working connection to it for this
// long, counts as unable to call it.
inline constexpr TickCount kCallFailureTicks = 40;
inline constexpr TickCount kTransferTicks = 20;
inline constexpr TickCount kMembershipQueryTicks = 20;
// How long a follower that needs a snapshot may postpone the compaction of the leader's log
// without progress in the transfer.
inline constexpr TickCount kCompactionHoldTicks = 6000;

// With three voters, using both followers shortens commits and reads for few packets.
inline constexpr size_t kMaximumUnbatchedVoterCount = 3;

// Each limit on bytes may be exceeded by one entry.
inline constexpr size_t kAppendByteLimit = size_t{512} << 10;
inline constexpr size_t kInFlightByteLimit = size_t{2} << 20;
// Durable entries beyond this size are dropped from memory, and read again if they are needed.
inline constexpr size_t kEntryCacheByteLimit = size_t{4} << 20;
// A follower ignores further entries while this many bytes wait for its disk.
inline constexpr size_t kUnsyncedByteLimit = size_t{16} << 20;

}  // namespace reelfs::raft
