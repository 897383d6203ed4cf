#include "metadata/content/append_queue.h"

#include "metadata/content/content_editor.h"
#include "metadata/file/leader_state.h"
#include "metadata/shard_leader.h"
#include "runtime/test_hooks.h"

namespace reelfs::metadata::file {
namespace {

// Only the first append of a file's queue polls.
constexpr Duration kTailPollInterval = 1ms;
// The append then stores its own chunk, and so gets the error if that is impossible.
constexpr Duration kTailMoveTimeout = 250ms;

}  // namespace

Task<Status> wait_for_tail_space(ShardLeader& leader, const CommitWriteRequest& request) {
  const WriteRequest& write = request.write;
  const Options& options = leader.get_options().files;
  if (write.offset || request.chunk || write.data.empty() ||
      write.data.size() > options.tail_limit || leader.get_space().is_restricted()) {
    co_return Status();
  }
  LockHolder queue_position(leader.get_locks(), leader.make_age());
  CO_RETURN_IF_ERROR(co_await queue_position.acquire_locks(
      {{{LockScope::kPlanning, write.inode}, LockMode::kExclusive}}, WaitPolicy::kWaitForAny,
      kLockTimeout));
  const auto has_full_tail = [&](storage::View& view) -> Result<bool> {
    const Result<InodeRow> row = load_inode(view, write.inode);
    return row && row->tail.data.size() + write.data.size() > get_tail_capacity(options);
  };
  const TimePoint deadline = get_loop().get_time() + kTailMoveTimeout;
  while (co_await leader.get_leadership().evaluate_step(has_full_tail) == true &&
         get_loop().get_time() < deadline) {
    record_coverage("file.append_awaits_tail_move");
    leader.get_files().get_maintenance().handle_outcome({.due_tail = write.inode});
    co_await sleep_for(kTailPollInterval);
  }
  co_return Status();
}

}  // namespace reelfs::metadata::file
