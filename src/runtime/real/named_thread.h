#pragma once

#include <pthread.h>

#include <string>
#include <thread>

#include "runtime/event_loop.h"

namespace reelfs {

// Starts a thread whose `name`, truncated to the kernel's limit, appears in top, perf and gdb.
inline std::thread start_named_thread(const std::string& name, Callback body) {
  constexpr size_t kMaximumNameLength = 15;
  return std::thread([name = name.substr(0, kMaximumNameLength), body = std::move(body)]() mutable {
    pthread_setname_np(pthread_self(), name.c_str());
    body();
  });
}

}  // namespace reelfs
