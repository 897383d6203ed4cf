#pragma once

#include <csignal>
#include <initializer_list>

namespace reelfs {

// Signals that only wait_for_signal receives. Threads inherit the mask, so this must be constructed
// before the first thread is started.
class BlockedSignals {
 public:
  BlockedSignals(std::initializer_list<int> signal_numbers) {
    sigemptyset(&signals_);
    for (const int signal_number : signal_numbers) sigaddset(&signals_, signal_number);
    pthread_sigmask(SIG_BLOCK, &signals_, nullptr);
  }

  // Returns the signal's number.
  int wait_for_signal() const {
    int signal_number = 0;
    sigwait(&signals_, &signal_number);
    return signal_number;
  }

 private:
  sigset_t signals_{};
};

}  // namespace reelfs
