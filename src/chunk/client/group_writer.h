#pragma once

#include <map>
#include <memory>

#include "chunk/client/group_selector.h"
#include "chunk/client/member_writer.h"
#include "chunk/messages.h"
#include "runtime/task_scope.h"
#include "runtime/wait_list.h"

namespace reelfs::chunk {

// The write of one chunk or stripe to one group. Its calls continue after the writer stops waiting.
struct WriteAttempt {
  enum class Outcome : uint8_t { kUnsent, kPending, kStored, kFailed, kFull };

  struct Member {
    StorageTarget target;
    Outcome outcome = Outcome::kUnsent;
    // Members that were already slow are awaited only while the chunk is not durable.
    bool is_responsive = true;
    // Released when the writer stops waiting.
    std::optional<WriteChunkRequest> request;
  };

  [[nodiscard]] size_t count_members(Outcome outcome) const {
    return std::ranges::count(members, outcome, &Member::outcome);
  }
  [[nodiscard]] bool is_complete() const {
    return count_members(Outcome::kStored) == members.size();
  }

  ChunkReference chunk;
  std::vector<Member> members;
  Error last_error{ErrorCode::kTimeout};
  bool is_finished = false;
  bool is_accepted = false;
  WaitList progress;
};

// Sends copies or fragments to the members of a group, and reports their behavior to `selector`.
class GroupWriter {
 public:
  GroupWriter(const Peers& peers, const ClientOptions& options, GroupSelector& selector)
      : peers_(peers), options_(options), selector_(selector) {}

  // `contents` has the fragments of a stripe, or the data of a replicated chunk. Waits while
  // further answers are worth it, and adds the members that lack their part to `exclusions`.
  Task<std::shared_ptr<WriteAttempt>> write_to_group(ChunkReference chunk,
                                                     std::span<const Bytes> contents,
                                                     const std::optional<ChunkLabel>& label,
                                                     WriteQuorum quorum,
                                                     WriteExclusions& exclusions);
  // True if the attempt satisfies WriteQuorum::kDurable, and repair can complete it.
  [[nodiscard]] bool is_acceptable(const WriteAttempt& attempt) const;
  // Has the members that fail, now or later, repair themselves.
  void accept_attempt(WriteAttempt& attempt);

 private:
  [[nodiscard]] bool is_durable(const WriteAttempt& attempt,
                                bool counts_pending_members = false) const;
  // Writes to the members that were full. Returns false if one still is, which makes the attempt
  // unacceptable. Otherwise each retry would leave garbage on the other members.
  Task<bool> probe_full_members(std::shared_ptr<WriteAttempt> attempt);
  // Writes to the members whose last write failed, if a majority needs any of them. Returns whether
  // the other members can then complete one. Otherwise each retry would leave a copy on those.
  Task<bool> probe_failed_members(std::shared_ptr<WriteAttempt> attempt);
  void start_call(const std::shared_ptr<WriteAttempt>& attempt, size_t member_index);
  Task<> wait_for_members(WriteAttempt& attempt, WriteQuorum quorum);
  Task<> call_member(std::shared_ptr<WriteAttempt> attempt, size_t member_index);
  void finish_attempt(WriteAttempt& attempt, WriteExclusions& exclusions);
  // Tells `target`, as soon as it is reachable, that it has missed writes.
  void request_repair(StorageTarget target);
  Task<> deliver_repair_requests(StorageTarget target);

  const Peers& peers_;
  const ClientOptions options_;
  GroupSelector& selector_;
  MemberWriter member_writer_{peers_, options_.call_timeout};
  // Has an entry while deliver_repair_requests runs for the target. True if it must send again.
  std::map<StorageTarget, bool> has_undelivered_repair_request_;
  TaskScope background_calls_;
};

}  // namespace reelfs::chunk
