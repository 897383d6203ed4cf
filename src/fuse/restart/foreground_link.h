// `reelfs mount --foreground` must last as long as its mount, because its exit can end a service or
// a container. So after a restart its process remains, linked to the current daemon by a channel.
// The daemon stops when the channel becomes readable, and sends its final Status.
#pragma once

#include <optional>

#include "fuse/restart/handover_channel.h"
#include "runtime/real/blocked_signals.h"
#include "runtime/real/poller.h"

namespace reelfs::fuse {

// Without --foreground it has no channel.
class ForegroundLink {
 public:
  // `daemon_end` is inherited from the previous daemon.
  explicit ForegroundLink(FileDescriptor daemon_end = {}) : daemon_end_(std::move(daemon_end)) {}
  // For the first daemon, which has both ends.
  Status create_channel();

  // Returns -1 if there is no channel.
  [[nodiscard]] int get_daemon_descriptor() const { return daemon_end_.get_descriptor(); }
  // The event loop calls these two.
  void start_watching(Callback on_stop);
  void stop_watching() { watcher_.reset(); }
  void send_result(const Status& status) { std::ignore = daemon_end_.send_value(status); }

  // Returns the result of the mount's last daemon. Each of `signals` but kRestartSignal stops that.
  Status wait_for_last_daemon(const BlockedSignals& signals);

 private:
  HandoverChannel daemon_end_;
  HandoverChannel command_end_{FileDescriptor()};
  std::optional<DescriptorWatcher> watcher_;
};

}  // namespace reelfs::fuse
