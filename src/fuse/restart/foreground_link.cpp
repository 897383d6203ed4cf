#include "fuse/restart/foreground_link.h"

#include <sys/socket.h>

#include <atomic>
#include <thread>

#include "fuse/restart/restart_request.h"
#include "runtime/real/real_event_loop.h"

namespace reelfs::fuse {

Status ForegroundLink::create_channel() {
  ASSIGN_OR_RETURN(std::tie(daemon_end_, command_end_), HandoverChannel::create_pair());
  return {};
}

void ForegroundLink::start_watching(Callback on_stop) {
  if (get_daemon_descriptor() < 0) return;
  watcher_.emplace(RealEventLoop::get_current().get_poller(), get_daemon_descriptor());
  watcher_->wait_until_readable(std::move(on_stop));
}

Status ForegroundLink::wait_for_last_daemon(const BlockedSignals& signals) {
  daemon_end_ = HandoverChannel(FileDescriptor());
  // The next daemon is a child, and so are later ones if this process has the id 1.
  std::ignore = std::signal(SIGCHLD, SIG_IGN);
  Status status;
  std::atomic<bool> has_status = false;
  std::thread receiver([&] {
    status = command_end_.receive_status();
    has_status = true;
    kill(getpid(), kRestartSignal);
  });
  while (!has_status) {
    if (signals.wait_for_signal() != kRestartSignal)
      shutdown(command_end_.get_descriptor(), SHUT_WR);
  }
  receiver.join();
  return status;
}

}  // namespace reelfs::fuse
