/* LD_PRELOAD library that injects disk faults. The file $DISK_FAULT_RULE is a FaultRule that all processes map.
 * `operations` has r for reads, w for writes, s for syncs and m for changes of directories or sizes. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <fnmatch.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/uio.h>
#include <unistd.h>

typedef struct {
  /* A matching call waits for delay_ms, and then fails with EIO with a probability of error_permille. */
  volatile int is_enabled, delay_ms, error_permille, remaining_error_count, injected_error_count;
  char operations[12], path_pattern[480];
} FaultRule;

enum { kPollIntervalMs = 5 };
static FaultRule *rule;

__attribute__((constructor)) static void map_rule(void) {
  const int descriptor = open(getenv("DISK_FAULT_RULE"), O_RDWR);
  if (descriptor < 0) return;
  rule = mmap(NULL, sizeof(FaultRule), PROT_READ | PROT_WRITE, MAP_SHARED, descriptor, 0);
  close(descriptor);
}

static int inject_fault(int descriptor, char operation) {
  if (rule == NULL || !rule->is_enabled || strchr(rule->operations, operation) == NULL) return 0;
  char link_path[64], path[1024] = "";
  snprintf(link_path, sizeof(link_path), "/proc/self/fd/%d", descriptor);
  if (readlink(link_path, path, sizeof(path) - 1) < 0 || fnmatch(rule->path_pattern, path, 0) != 0) return 0;
  for (int elapsed_ms = 0; rule->is_enabled && elapsed_ms < rule->delay_ms; elapsed_ms += kPollIntervalMs) usleep(kPollIntervalMs * 1000);
  if ((int)arc4random_uniform(1000) >= rule->error_permille || __sync_fetch_and_sub(&rule->remaining_error_count, 1) <= 0) return 0;
  __sync_fetch_and_add(&rule->injected_error_count, 1);
  errno = EIO;
  return 1;
}

/* The operation b<OFFSET> matches only a pread that includes the byte at OFFSET. */
static char get_read_operation(off_t offset, size_t size) {
  if (rule == NULL || rule->operations[0] != 'b') return 'r';
  const off_t bad_offset = atol(rule->operations + 1);
  return offset <= bad_offset && bad_offset < offset + (off_t)size ? 'b' : 'r';
}

#define INTERPOSE(operation, type, name, parameters, arguments)          \
  type name parameters {                                                 \
    static type(*next_function) parameters;                              \
    if (next_function == NULL) next_function = dlsym(RTLD_NEXT, #name);  \
    return inject_fault(fd, operation) ? -1 : next_function arguments;   \
  }

INTERPOSE('r', ssize_t, read, (int fd, void *buffer, size_t size), (fd, buffer, size))
INTERPOSE(get_read_operation(offset, size), ssize_t, pread, (int fd, void *buffer, size_t size, off_t offset), (fd, buffer, size, offset))
INTERPOSE(get_read_operation(offset, size), ssize_t, pread64, (int fd, void *buffer, size_t size, off_t offset), (fd, buffer, size, offset))
INTERPOSE('w', ssize_t, write, (int fd, const void *buffer, size_t size), (fd, buffer, size))
INTERPOSE('w', ssize_t, pwritev, (int fd, const struct iovec *vectors, int count, off_t offset), (fd, vectors, count, offset))
INTERPOSE('w', ssize_t, pwritev64, (int fd, const struct iovec *vectors, int count, off_t offset), (fd, vectors, count, offset))
INTERPOSE('s', int, fdatasync, (int fd), (fd))
INTERPOSE('s', int, fsync, (int fd), (fd))
INTERPOSE('m', int, ftruncate, (int fd, off_t size), (fd, size))
INTERPOSE('m', int, unlinkat, (int fd, const char *path, int flags), (fd, path, flags))
INTERPOSE('m', int, renameat, (int fd, const char *source, int destination_fd, const char *destination), (fd, source, destination_fd, destination))
