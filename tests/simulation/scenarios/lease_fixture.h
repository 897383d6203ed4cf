#pragma once

#include "protocol/lease_operations.h"
#include "simulation/scenarios/file_system_test.h"

namespace reelfs::simulation {

class LeaseTest : public FileSystemTest {
 protected:
  // Makes the reader cache the texture and the absence of the override.
  void warm_cache() {
    simulator_.run_for(2s);
    for (int round = 0; round < 3; ++round) {
      reader_.find_inode(directory_, "texture");
      reader_.find_inode(directory_, "override");
      simulator_.run_for(10ms);
    }
    const Duration start = simulator_.get_time();
    EXPECT_EQ(reader_.find_inode(directory_, "texture"), texture_);
    EXPECT_EQ(reader_.find_inode(directory_, "override"), InodeId());
    EXPECT_EQ(reader_.get_attributes(texture_).inode, texture_);
    // One network hop takes longer.
    EXPECT_LT(simulator_.get_time() - start, NetworkConditions().minimum_delay);
  }

  // Creates the override, and returns how long that took.
  Duration create_override() {
    const Duration start = simulator_.get_time();
    override_ = client_.create_file(directory_, "override");
    return simulator_.get_time() - start;
  }

  TestClient reader_{cluster_};
  InodeId directory_ = client_.create_directory(kRootInode, "textures");
  InodeId texture_ = client_.create_file(directory_, "texture");
  InodeId override_;
};

class PathLeaseTest : public LeaseTest {
 protected:
  Task<Result<Attributes>> walk_into_shot(Credentials credentials = {}) {
    return reader_.get_session().lookup_entry(std::move(credentials), {directory_, "shot"},
                                              client::LookupDetail::kDirectoryIdentity);
  }
  Task<bool> is_cached_without_groups() {
    co_return reader_.get_session()
        .find_entry_without_groups({UserId(7), GroupId(7)}, {directory_, "shot"},
                                   client::LookupDetail::kDirectoryIdentity,
                                   [](const Permissions&) { return false; })
        .has_value();
  }
  void SetUp() override {
    simulator_.run_for(2s);
    for (int round = 0; round < 2; ++round) ASSERT_TRUE(is_ok(reader_.run_task(walk_into_shot())));
  }

  InodeId shot_ = client_.create_directory(directory_, "shot");
};

}  // namespace reelfs::simulation
