#pragma once

#include <type_traits>

#include "metadata/file/leader_state.h"
#include "metadata/shard_leader.h"
#include "metadata/usage/leader_state.h"

namespace reelfs::metadata::file {

// Runs `edit`, a function Result<Response>(View&, InodeRow&, ContentEditor&), exactly once for `id`
// and stores the row. An edit that is blocked by background work waits for it and runs again.
template <typename Edit,
          typename Reply = std::invoke_result_t<Edit&, storage::View&, InodeRow&, ContentEditor&>>
Task<Reply> edit_file(ShardLeader& leader, RequestId id, InodeId inode, Edit edit) {
  ContentMaintenance& maintenance = leader.get_files().get_maintenance();
  const TimePoint deadline = get_loop().get_time() + kLockTimeout;
  usage::QuotaEnforcer& quotas = leader.get_usage().quotas;
  std::optional<Status> quota_status;
  while (true) {
    EditOutcome outcome;
    // Set if the step needs quota_status.
    std::optional<InodeId> unchecked_directory;
    Reply reply = co_await leader.mutate_inode(id, inode, [&](storage::View& view) -> Reply {
      outcome = {};
      unchecked_directory.reset();
      ASSIGN_OR_RETURN(InodeRow row, load_inode(view, inode));
      const uint64_t old_size = row.size;
      const uint64_t old_stored_bytes = usage::get_stored_bytes(row);
      ContentEditor editor(view, inode, row, leader.get_options().files, outcome);
      Reply edit_reply = edit(view, row, editor);
      if (const Status status = maintenance.check_can_progress(outcome); !status) {
        outcome = {};
        return make_error(status.error());
      }
      if (!edit_reply) return edit_reply;
      const auto admission = quotas.admit_edit(old_size, old_stored_bytes, row, quota_status);
      if (!admission) unchecked_directory = row.link_directory;
      RETURN_IF_ERROR(admission.value_or(make_error(ErrorCode::kConflict)));
      view.put_row(make_inode_key(inode), row);
      return edit_reply;
    });
    if (unchecked_directory) {
      quota_status =
          co_await quotas.check_directory(*unchecked_directory, QuotaLevel::kRefusesGrowth);
      continue;
    }
    if (reply || outcome.is_blocked) maintenance.handle_outcome(outcome);
    if (!outcome.is_blocked ||
        !co_await maintenance.wait_for_progress(deadline - get_loop().get_time()) ||
        get_loop().get_time() >= deadline) {
      co_return reply;
    }
  }
}

}  // namespace reelfs::metadata::file
