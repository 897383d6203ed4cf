// A lock on one file protects the buffered writes to another.
#include "support/cluster_test.h"

namespace reelfs::gateway {
namespace {

class SeparateLockFileTest : public ClusterTest {
 protected:
  void SetUp() override {
    start_cluster(make_options(3));
    lock_file_ = &create_file("lock");
    data_file_ = &create_file("data");
  }

  client::OpenFile& create_file(const std::string& name) {
    return client_->process.adopt_object(
        run_client(session_->create_file({}, {kRootInode, name})).value());
  }
  void set_lock(LockType type, uint64_t byte = 0) {
    const FileLock lock{
        .owner = LockOwnerId(1), .type = type, .first_byte = byte, .last_byte = byte};
    EXPECT_FALSE(run_client(lock_file_->set_lock(lock)).value().has_value());
  }
  void write_record() {
    EXPECT_TRUE(is_ok(run_client(data_file_->write_at(0, Bytes(std::string("record"))))));
  }
  bool is_record_committed() {
    return run_client(session_->call(GetAttributesRequest{data_file_->get_inode()})).value().size >
           0;
  }

  client::OpenFile* lock_file_ = nullptr;
  client::OpenFile* data_file_ = nullptr;
};

TEST_F(SeparateLockFileTest, ReleaseOfASharedLockCommitsTheWrite) {
  set_lock(LockType::kShared);
  write_record();
  set_lock(LockType::kUnlock);
  EXPECT_TRUE(is_record_committed());
}

TEST_F(SeparateLockFileTest, CloseWithASharedLockCommitsTheWrite) {
  set_lock(LockType::kShared);
  write_record();
  ASSERT_TRUE(is_ok(run_client(lock_file_->close_file())));
  EXPECT_TRUE(is_record_committed());
}

TEST_F(SeparateLockFileTest, ReleaseCommitsAWriteFromBeforeAnUpgrade) {
  set_lock(LockType::kShared);
  write_record();
  simulator_.run_for(1ms);
  set_lock(LockType::kExclusive);
  set_lock(LockType::kUnlock);
  EXPECT_TRUE(is_record_committed());
}

TEST_F(SeparateLockFileTest, ReleaseCommitsAWriteFromBeforeAMergeOfRanges) {
  set_lock(LockType::kShared);
  write_record();
  simulator_.run_for(1ms);
  set_lock(LockType::kShared, 1);
  set_lock(LockType::kUnlock);
  EXPECT_TRUE(is_record_committed());
}

TEST_F(SeparateLockFileTest, ReleaseDoesNotWaitForAWriteFromBeforeItsRangeWasLocked) {
  set_lock(LockType::kExclusive);
  write_record();
  simulator_.run_for(1ms);
  set_lock(LockType::kExclusive, 2);
  set_lock(LockType::kUnlock, 2);
  EXPECT_FALSE(is_record_committed());
  set_lock(LockType::kShared);
  EXPECT_TRUE(is_record_committed());
}

TEST_F(SeparateLockFileTest, ReleaseDoesNotWaitForWritesThatFollowItsCall) {
  const std::array files{data_file_, &create_file("other")};
  const auto write_files = [&](uint64_t offset) {
    for (client::OpenFile* file : files)
      EXPECT_TRUE(is_ok(run_client(file->write_at(offset, Bytes(std::string("x"))))));
  };
  set_lock(LockType::kExclusive);
  write_files(0);
  const auto release = start_on_loop(client_->process.get_main_loop(), lock_file_->close_file());
  write_files(1);
  ASSERT_TRUE(is_ok(simulator_.run_task(release.get_value())));
  for (client::OpenFile* file : files)
    EXPECT_EQ(run_client(session_->call(GetAttributesRequest{file->get_inode()})).value().size, 1);
}

}  // namespace
}  // namespace reelfs::gateway
