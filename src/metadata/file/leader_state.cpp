#include "metadata/file/leader_state.h"

#include "metadata/leader_context.h"

namespace reelfs::metadata::file {

Task<Status> LeaderState::recover_state() {
  leader_.spawn_task(maintenance_.run_erasures());
  leader_.spawn_task(maintenance_.trim_inline_rows());
  leader_.spawn_task(auditor_.run_audits());
  leader_.spawn_task(releaser_.run_scans());
  leader_.spawn_task(encoder_.run_rounds());
  leader_.spawn_task(chunk_recovery_.run_recovery());
  co_return Status();
}

}  // namespace reelfs::metadata::file
