// A restart is requested by reading an extended attribute of the mount, which no listing contains.
// That reaches the daemon from any namespace and on a read-only mount, tells it the caller, and
// needs no server.
#pragma once

#include <csignal>
#include <cstdint>
#include <string>
#include <string_view>

#include "base/result.h"
#include "runtime/real/blocked_signals.h"

namespace reelfs::fuse {

struct MountState;

// The main thread of a daemon waits for these signals. The others stop it.
inline constexpr int kRestartSignal = SIGUSR1;
inline BlockedSignals block_daemon_signals() { return {SIGTERM, SIGINT, SIGHUP, kRestartSignal}; }

// Returns when a new daemon serves the mount. After an error the previous one does.
Status request_restart(const std::string& mount_point);

// Returns false unless `request`, in the kernel's format, is that of request_restart. Otherwise it
// sets MountState::restart_request_id and raises kRestartSignal, or refuses the request.
bool try_accept_restart_request(MountState& state, std::string_view request);
void reply_to_restart_request(int device_descriptor, uint64_t request_id, Status status);

}  // namespace reelfs::fuse
