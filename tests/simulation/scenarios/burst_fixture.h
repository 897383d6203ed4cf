#pragma once

#include "client/path.h"
#include "simulation/scenarios/lease_fixture.h"

namespace reelfs::simulation {

class BurstTest : public LeaseTest {
 protected:
  InodeId create_path(const std::string& path) {
    return client_.run_task(client::create_directories(session_, {}, path)).value();
  }

  // Each miss is in another directory, so that none starts a prefetch.
  void begin_burst() {
    const InodeId parent = create_path("/burst");
    constexpr int kMissCount = 2 * client::PrefetchThrottle::kBurstMissCount;
    for (int index = 0; index < kMissCount; ++index)
      client_.create_directory(parent, std::to_string(index));
    simulator_.run_for(2s);
    for (int index = 0; index < kMissCount; ++index)
      reader_.find_inode(parent, std::to_string(index));
  }

  void list_and_wait(InodeId directory) {
    reader_.list_names(directory);
    simulator_.run_for(200ms);
  }
};

}  // namespace reelfs::simulation
