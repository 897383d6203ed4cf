#include "fuse/page_cache/end_readers.h"

#include <gmock/gmock.h>
#include <unistd.h>

namespace reelfs::fuse {
namespace {

TEST(EndReaders, AdditionsRemoveOnlyExitedThreads) {
  // PID_MAX_LIMIT of Linux.
  constexpr pid_t kFirstUnusedId = 1 << 22;
  EndReaders readers;
  readers.add_thread(gettid());
  for (int index = 0; index < 1000; ++index) readers.add_thread(kFirstUnusedId + index);
  EXPECT_LT(readers.list_threads().size(), 20);
  EXPECT_THAT(readers.list_threads(), testing::Contains(gettid()));
}

}  // namespace
}  // namespace reelfs::fuse
