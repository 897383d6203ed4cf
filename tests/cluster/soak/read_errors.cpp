// A library for LD_PRELOAD. While the path in REELFS_READ_ERROR_TRIGGER exists, a random fraction
// of the pread calls on its file system fail with EIO.
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>
#include <cstdint>
#include <cstdio>
#include <cstdlib>

namespace {

constexpr uint32_t kReadsPerError = 200;

bool should_fail_read(int descriptor) {
  static const char* const kTriggerPath = std::getenv("REELFS_READ_ERROR_TRIGGER");
  struct stat trigger{};
  struct stat file{};
  return kTriggerPath != nullptr && arc4random_uniform(kReadsPerError) == 0 &&
         stat(kTriggerPath, &trigger) == 0 && fstat(descriptor, &file) == 0 &&
         file.st_dev == trigger.st_dev;
}

}  // namespace

extern "C" ssize_t pread(int descriptor, void* buffer, size_t size, off_t offset) {
  if (!should_fail_read(descriptor)) return syscall(SYS_pread64, descriptor, buffer, size, offset);
  std::fputs("injected read error\n", stderr);
  errno = EIO;
  return -1;
}
