// Preloaded into a process, this sets its wall clock an hour ahead while the file that
// WRONG_CLOCK_FILE names exists. reelfs deadlocks at its start under libfaketime.
#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>
#include <cstdlib>
#include <ctime>

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" int clock_gettime(clockid_t clock, timespec* time) noexcept {
  const int error_number = errno;
  const char* path = std::getenv("WRONG_CLOCK_FILE");  // NOLINT(concurrency-mt-unsafe)
  const bool is_wrong = clock == CLOCK_REALTIME && path != nullptr && access(path, F_OK) == 0;
  errno = error_number;
  const auto result = static_cast<int>(syscall(SYS_clock_gettime, clock, time));
  if (is_wrong) time->tv_sec += 3600;
  return result;
}
