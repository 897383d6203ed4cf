// Invariant: no workload takes a disk to 0 bytes, and deletions always end a full cluster's errors.
#include <gtest/gtest.h>

#include "admin/snapshots.h"
#include "runtime/wait_for_all.h"
#include "support/acl_examples.h"
#include "support/cluster_test.h"

namespace reelfs::server {
namespace {

enum class FileChange : uint8_t { kMode, kRename, kTruncation, kHole, kLock, kRemoval, kCount };

class SmallMetadataDiskTest : public ClusterTest {
 protected:
  static constexpr uint64_t kDiskBytes = uint64_t{24} << 20;
  static constexpr size_t kWorkerCount = 16;
  static constexpr size_t kTailBytes = 2000;

  struct File {
    EntryName entry;
    InodeId inode;
    uint64_t size = 0;
  };
  struct Worker {
    InodeId directory;
    std::vector<File> files;
  };

  explicit SmallMetadataDiskTest(uint64_t seed = 1) : ClusterTest(seed) {}

  // The other nodes have large disks.
  void start_with_small_disks(size_t node_count, size_t small_disk_count) {
    simulation::ClusterOptions options = make_options(node_count);
    options.node.log.reserve_bytes = kDiskBytes / 16;
    options.node.metadata.files.inline_limit = 64 << 10;
    start_cluster(options);
    for (NodeId node; node.value < small_disk_count; node = node.get_next()) {
      disks_.push_back(&cluster_->get_host(node).get_data_disk());
      disks_.back()->set_capacity(kDiskBytes);
    }
    for (size_t index = 0; index < kWorkerCount; ++index) {
      workers_.push_back(
          {run_client(client::create_directories(*session_, {}, fmt::format("/{}/", index)))
               .value()});
    }
    simulator_.run_for(5s);
  }

  // Each file has `inline_bytes` of inline data, and a tail.
  void fill_cluster(size_t inline_bytes) {
    run_workers([&](Worker& worker) { return create_files(worker, inline_bytes); });
  }
  // A worker stops at its first ENOSPC. Returns the number of those errors.
  size_t change_all_files(FileChange change) {
    return run_workers([&](Worker& worker) { return change_files(worker, change); });
  }
  // Like change_all_files.
  size_t set_all_acls(const Acl& acl) {
    return run_workers([&](Worker& worker) { return set_acls(worker, acl); });
  }
  void create_snapshot() {
    snapshots_.push_back(fmt::format("snapshot-{}", name_count_++));
    EXPECT_TRUE(is_ok(simulator_.run_task(
        admin::create_snapshot(cluster_->get_admin_connection(), snapshots_.back()))));
  }
  void expect_recovery_by_deletion() {
    ASSERT_FALSE(HasFailure());
    for (const std::string& name : snapshots_) {
      ASSERT_TRUE(is_ok(
          simulator_.run_task(admin::delete_snapshot(cluster_->get_admin_connection(), name))));
    }
    EXPECT_EQ(change_all_files(FileChange::kRemoval), 0);
    ASSERT_FALSE(HasFailure());
    ASSERT_TRUE(wait_for_status([](const admin::ClusterStatus& status) {
      return status.capacity.available_bytes > kDiskBytes / 4;
    }));
    simulator_.run_for(5s);
    EXPECT_TRUE(is_ok(run_client(publish_file("/new", 100 << 10))));
    check_disks();
    expect_intact_files();
  }

 private:
  void check_disks() {
    for (const SimulatedDisk* disk : disks_) EXPECT_LT(disk->get_used_bytes(), kDiskBytes);
    // Every write of the log or of the store that finds its disk full releases reserved space.
    EXPECT_EQ(simulator_.get_hooks().get_coverage_count("raft.log.reserve_released"), 0);
  }

  size_t run_workers(const std::function<Task<Status>(Worker&)>& run_worker) {
    if (HasFailure()) return 0;
    std::vector<Task<Status>> tasks;
    tasks.reserve(workers_.size());
    for (Worker& worker : workers_) tasks.push_back(run_worker(worker));
    const auto results =
        start_on_loop(client_->process.get_main_loop(), wait_for_all(std::move(tasks)));
    last_reply_time_ = simulator_.get_time();
    while (!results.is_ready()) {
      simulator_.run_for(100ms);
      check_disks();
      EXPECT_LT((simulator_.get_time() - last_reply_time_) / 1s, 60) << "no call returns";
      if (HasFailure()) return 0;
    }
    size_t error_count = 0;
    for (const Status& status : simulator_.run_task(results.get_value())) {
      EXPECT_TRUE(status || has_error(status, ErrorCode::kNoSpace)) << is_ok(status).message();
      if (!status) ++error_count;
    }
    return error_count;
  }

  Task<Status> create_files(Worker& worker, size_t inline_bytes) {
    while (true) {
      const EntryName entry{worker.directory, std::to_string(name_count_++)};
      CO_ASSIGN_OR_RETURN(const auto open_file, co_await session_->create_file({}, entry));
      CO_RETURN_IF_ERROR(co_await open_file->close_file());
      File& file = worker.files.emplace_back(File{entry, open_file->get_inode()});
      for (const size_t size : {inline_bytes, kTailBytes}) {
        const WriteRequest append{.inode = file.inode, .data = Bytes(std::string(size, 'x'))};
        CO_RETURN_IF_ERROR(co_await session_->call(append));
        file.size += size;
      }
      last_reply_time_ = simulator_.get_time();
    }
  }

  Task<Status> change_files(Worker& worker, FileChange change) {
    for (size_t index = worker.files.size(); index-- > 0;) {
      CO_RETURN_IF_ERROR(co_await change_file(worker.files[index], change));
      if (change == FileChange::kRemoval) worker.files.pop_back();
      last_reply_time_ = simulator_.get_time();
    }
    co_return Status();
  }

  Task<Status> set_acls(Worker& worker, Acl acl) {
    for (const File& file : worker.files) {
      CO_RETURN_IF_ERROR(
          co_await session_->set_attributes({.inode = file.inode, .access_acl = acl}));
      last_reply_time_ = simulator_.get_time();
    }
    co_return Status();
  }

  Task<Status> change_file(File& file, FileChange change) {
    if (change == FileChange::kMode) {
      CO_RETURN_IF_ERROR(co_await session_->set_attributes({.inode = file.inode, .mode = 0600}));
    } else if (change == FileChange::kRename) {
      const EntryName entry{file.entry.directory, fmt::format("{:0>250}", name_count_++)};
      CO_RETURN_IF_ERROR(co_await session_->rename_entry({}, file.entry, entry));
      file.entry = entry;
    } else if (change == FileChange::kTruncation) {
      file.size -= file.size / 8;
      CO_RETURN_IF_ERROR(
          co_await session_->set_attributes({.inode = file.inode, .size = file.size}));
    } else if (change == FileChange::kHole) {
      CO_RETURN_IF_ERROR(co_await session_->call(AllocateRequest{.inode = file.inode,
                                                                 .offset = 1,
                                                                 .length = 1,
                                                                 .keeps_size = true,
                                                                 .zeroes_range = true}));
    } else if (change == FileChange::kLock) {
      for (const LockType type : {LockType::kShared, LockType::kUnlock}) {
        SetLockRequest request{.inode = file.inode};
        request.lock.session = session_->get_id();
        request.lock.type = type;
        CO_RETURN_IF_ERROR(co_await session_->call(request));
      }
    } else {
      CO_RETURN_IF_ERROR(co_await session_->remove_entry({}, file.entry));
    }
    co_return Status();
  }

  std::vector<SimulatedDisk*> disks_;
  std::vector<Worker> workers_;
  std::vector<std::string> snapshots_;
  size_t name_count_ = 0;
  Duration last_reply_time_{};
};

TEST_F(SmallMetadataDiskTest, ModeChangesUnderASnapshotEndWithAnError) {
  start_with_small_disks(3, 3);
  fill_cluster(2048);
  for (int pass = 0; pass < 2; ++pass) {
    create_snapshot();
    change_all_files(FileChange::kMode);
  }
  EXPECT_GT(change_all_files(FileChange::kMode), 0);
  expect_recovery_by_deletion();
}

TEST_F(SmallMetadataDiskTest, GrowingAclsEndWithAnErrorAndCanBeRemoved) {
  start_with_small_disks(3, 3);
  fill_cluster(2048);
  EXPECT_GT(set_all_acls(make_large_acl(kMaximumAclEntryCount)), 0);
  EXPECT_EQ(set_all_acls({}), 0);
  expect_recovery_by_deletion();
}

TEST_F(SmallMetadataDiskTest, RewritesWithoutASnapshotSucceed) {
  start_with_small_disks(3, 3);
  fill_cluster(60 << 10);
  for (const FileChange change : {FileChange::kHole, FileChange::kTruncation, FileChange::kMode})
    EXPECT_EQ(change_all_files(change), 0);
  expect_recovery_by_deletion();
}

TEST_F(SmallMetadataDiskTest, LocksAndRemovalsUnderASnapshotSucceed) {
  start_with_small_disks(3, 3);
  fill_cluster(2048);
  create_snapshot();
  for (const FileChange change : {FileChange::kLock, FileChange::kRemoval})
    EXPECT_EQ(change_all_files(change), 0);
  expect_recovery_by_deletion();
}

TEST_F(SmallMetadataDiskTest, LeadersWithLargeDisksDoNotFillAFollower) {
  start_with_small_disks(3, 1);
  fill_cluster(60 << 10);
  create_snapshot();
  change_all_files(FileChange::kHole);
  expect_recovery_by_deletion();
}

TEST_F(SmallMetadataDiskTest, FullVoterKeepsItsReserveWhileTheClusterHasSpace) {
  start_with_small_disks(5, 1);
  for (NodeId node(1); node.value < 5; node = node.get_next())
    cluster_->get_host(node).get_data_disk().set_capacity(6 * kDiskBytes);
  simulator_.run_for(5s);
  fill_cluster(60 << 10);
  expect_recovery_by_deletion();
}

// The parameter is the seed.
class RandomSmallMetadataDiskTest : public testing::WithParamInterface<uint64_t>,
                                    public SmallMetadataDiskTest {
 protected:
  RandomSmallMetadataDiskTest() : SmallMetadataDiskTest(GetParam()) {}
};

TEST_P(RandomSmallMetadataDiskTest, NoWorkloadExhaustsADisk) {
  auto& random = simulator_.get_random();
  const auto node_count = random.choose_value<size_t>({3, 3, 4, 5});
  start_with_small_disks(node_count, node_count - random.choose_value<size_t>({0, 1, 2}));
  for (int phase = 0; phase < 6; ++phase) {
    if (phase % 3 == 0) fill_cluster(random.choose_value<size_t>({2048, 8 << 10, 60 << 10}));
    if (random.generate_bool() && !HasFailure()) create_snapshot();
    change_all_files(
        static_cast<FileChange>(random.generate_below(static_cast<uint64_t>(FileChange::kCount))));
  }
  expect_recovery_by_deletion();
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomSmallMetadataDiskTest, testing::Range<uint64_t>(1, 4));

}  // namespace
}  // namespace reelfs::server
