// The files `data` and `lock` on two mounts.
#pragma once

#include <sys/file.h>

#include <string>

#include "cluster/support/mount_open_files_fixture.h"

namespace reelfs::cluster_test {

inline int change_flock(const FileDescriptor& file, int operation) {
  return get_error_number(flock(file.get_value(), operation));
}

class MountLockFileTest : public MountOpenFilesTest {
 protected:
  void SetUp() override {
    MountOpenFilesTest::SetUp();
    ASSERT_TRUE(run_script("printf old >b/data; touch b/lock"));
  }

  [[nodiscard]] FileDescriptor open_locked_file(const std::string& path,
                                                int operation = LOCK_EX) const {
    FileDescriptor file = open_file(path);
    EXPECT_EQ(change_flock(file, operation), 0);
    return file;
  }

  [[nodiscard]] std::string read_under_remote_lock() const {
    const FileDescriptor lock_file = open_locked_file("b/lock", LOCK_SH);
    return read_file_text(open_file("b/data", O_RDONLY));
  }
};

}  // namespace reelfs::cluster_test
