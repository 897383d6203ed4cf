#include "metadata/file/leader_state.h"

#include "metadata/shard_leader.h"

namespace reelfs::metadata::file {

Task<Status> LeaderState::recover_state() {
  leader_.spawn_task(maintenance_.run_erasures());
  co_return Status();
}

}  // namespace reelfs::metadata::file
