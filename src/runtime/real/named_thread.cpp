#include "runtime/real/named_thread.h"

#include <pthread.h>
#include <spdlog/spdlog.h>

#include <atomic>
#include <bit>
#include <exception>
#include <system_error>

#include "runtime/real/thread_pair_boost.h"

namespace reelfs {
namespace {

[[noreturn]] void exit_at_thread_limit() {
  spdlog::critical(
      "exiting: cannot start a thread; raise the limit on tasks (TasksMax, pids.max or ulimit -u) "
      "or on memory");
  spdlog::default_logger()->flush();
  std::_Exit(EXIT_FAILURE);
}

bool is_thread_failure(const std::exception_ptr& exception) {
  if (!exception) return false;
  try {
    std::rethrow_exception(exception);
  } catch (const std::system_error& error) {
    // Other sources of this code add their own text.
    return error.code() == std::errc::resource_unavailable_try_again &&
           error.what() == error.code().message();
  } catch (...) {
    return false;
  }
}

}  // namespace

std::thread try_start_named_thread(const std::string& name, Callback body) {
  constexpr size_t kMaximumNameLength = 15;
  end_thread_pair_boost();
  try {
    return std::thread(
        [name = name.substr(0, kMaximumNameLength), body = std::move(body)]() mutable {
          pthread_setname_np(pthread_self(), name.c_str());
          body();
        });
  } catch (const std::system_error& error) {
    static std::atomic<uint64_t> failure_count = 0;
    if (const uint64_t count = ++failure_count; std::has_single_bit(count))
      spdlog::warn("cannot start a thread '{}' (failure {}): {}", name, count, error.what());
    return {};
  }
}

std::thread start_named_thread(const std::string& name, Callback body) {
  std::thread thread = try_start_named_thread(name, std::move(body));
  if (!thread.joinable()) exit_at_thread_limit();
  return thread;
}

void install_thread_failure_handler() {
  static const std::terminate_handler kPreviousHandler = std::get_terminate();
  std::set_terminate([] {
    if (is_thread_failure(std::current_exception())) exit_at_thread_limit();
    kPreviousHandler();
  });
}

}  // namespace reelfs
