// A library for LD_PRELOAD. A pread of a file blocks while the path in REELFS_HUNG_FILE resolves to
// that file.
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cstdlib>

namespace {

bool is_file_hung(int descriptor) {
  const char* const path = std::getenv("REELFS_HUNG_FILE");  // NOLINT(concurrency-mt-unsafe)
  struct stat hung_file{};
  struct stat file{};
  return path != nullptr && stat(path, &hung_file) == 0 && fstat(descriptor, &file) == 0 &&
         file.st_dev == hung_file.st_dev && file.st_ino == hung_file.st_ino;
}

}  // namespace

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" ssize_t pread(int descriptor, void* buffer, size_t size, off_t offset) {
  while (is_file_hung(descriptor)) usleep(10'000);
  return syscall(SYS_pread64, descriptor, buffer, size, offset);
}
