// NFS opens are logged, but never wait for the write rate of a nearly full metadata disk.
#include "unit/nfs/nfs_test.h"

namespace reelfs::nfs {
namespace {

class NfsWriteRate : public NfsTest {
 protected:
  NfsWriteRate() : NfsTest(make_small_log_options()) {}

  static simulation::ClusterOptions make_small_log_options() {
    simulation::ClusterOptions options;
    options.node.log.segment_bytes = 64 << 10;
    options.node.log.reserve_bytes = 64 << 10;
    options.node.log.retained_segment_count = 2;
    return options;
  }

  void TearDown() override {
    cluster_.get_host(NodeId(2)).get_data_disk().set_capacity(uint64_t{1} << 40);
    NfsTest::TearDown();
  }

  // Returns one directory of each shard, one of which is the home shard of the NFS client.
  std::vector<InodeId> create_directory_per_shard() {
    const size_t shard_count = cluster_.collect_status().value().map->shards.size();
    std::set<ShardId> shards;
    std::vector<InodeId> directories;
    for (size_t index = 0; shards.size() < shard_count; ++index) {
      const InodeId directory = native_.create_directory(kRootInode, std::to_string(index));
      if (shards.insert(get_home_shard(directory)).second) directories.push_back(directory);
    }
    return directories;
  }

  // That is below the margin, so each shard gets a few KiB per second.
  void leave_two_mebibytes_available() {
    constexpr uint64_t kDiskBytes = uint64_t{48} << 20;
    SimulatedDisk& disk = cluster_.get_host(NodeId(2)).get_data_disk();
    const uint64_t filler_bytes = kDiskBytes - (2 << 20) - disk.get_used_bytes();
    ASSERT_TRUE(is_ok(
        disk.open_file("filler", OpenMode::kCreateIfMissing).value()->set_size(filler_bytes)));
    disk.set_capacity(kDiskBytes);
    simulator_.run_for(5s);
  }
};

TEST_F(NfsWriteRate, OpensDoNotDelayTheReclamation) {
  const OpenedFile texture = nfs_.open_file("texture");
  nfs_.close_file(texture);
  std::map<InodeId, InodeId> files_by_directory;
  for (const InodeId directory : create_directory_per_shard())
    files_by_directory[directory] = native_.create_file(directory, "cache");
  ASSERT_NO_FATAL_FAILURE(leave_two_mebibytes_available());
  // A leader counts its steps from its first admitted change.
  for (const auto& [directory, file] : files_by_directory)
    ASSERT_TRUE(is_ok(native_.run_task(session_.set_attributes({.inode = file, .mode = 0600}))));

  OpenOperation open = NfsClient::make_open("texture", kNfsShareRead);
  open.should_create = false;
  for (int count = 0; count < 4000; ++count) {
    const auto reply = nfs_.run_compound(PutRootHandleOperation(), open);
    ASSERT_EQ(reply.status, NfsStatus::kOk);
    nfs_.close_file({texture.handle, reply.get_result().state});
  }
  for (const auto& [directory, file] : files_by_directory)
    ASSERT_TRUE(is_ok(native_.run_task(session_.remove_entry({}, {directory, "cache"}))));
  simulator_.run_for(30s);
  for (const auto& [directory, file] : files_by_directory)
    EXPECT_TRUE(has_error(native_.run_task(session_.get_attributes(file)), ErrorCode::kStaleInode));
}

}  // namespace
}  // namespace reelfs::nfs
