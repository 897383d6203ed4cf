#include "metadata/file/leader_state.h"

#include "metadata/leader_context.h"

namespace reelfs::metadata::file {

Task<Status> LeaderState::recover_state() {
  leader_.spawn_restarting_task("erasure of blocks",
                                [this] { return maintenance_.run_erasures(); });
  leader_.spawn_restarting_task("trimming of inline rows",
                                [this] { return maintenance_.trim_inline_rows(); });
  leader_.spawn_restarting_task("audit of released chunks",
                                [this] { return auditor_.run_audits(); });
  leader_.spawn_restarting_task("release of replaced chunks",
                                [this] { return releaser_.run_scans(); });
  leader_.spawn_restarting_task("erasure coding", [this] { return encoder_.run_rounds(); });
  leader_.spawn_task(chunk_recovery_.run_recovery());
  co_return Status();
}

}  // namespace reelfs::metadata::file
