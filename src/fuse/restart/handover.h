// Replaces a mount's daemon while its callers wait; see handover_channel.h for the steps, and
// journal/design/mount-restart.md. The main thread calls these functions.
#pragma once

#include <optional>

#include "fuse/mount_state.h"
#include "fuse/restart/handover_channel.h"

namespace reelfs::fuse {

// Serves MountState::restart_request_id, if there is one. After true, a successor has the mount and
// the session, and `state` can only be stopped. `foreground_descriptor` is -1 or its link.
bool replace_daemon(EventLoop& loop, MountState& state, int foreground_descriptor);

// Returns when this process has the mount and the session of `predecessor`. The caller must then
// run resume_requests on the loop. Exits the process if that fails.
void take_over_mount(EventLoop& loop, MountState& state, Predecessor& predecessor,
                     const fuse_lowlevel_ops& operations, Callback on_unmount);
Task<> resume_requests(MountState& state, const HandoverOffer& offer);

}  // namespace reelfs::fuse
