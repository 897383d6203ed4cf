#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <optional>
#include <vector>

#include "base/result.h"
#include "gateway/access/authorization.h"
#include "runtime/task_scope.h"
#include "runtime/worker_pool.h"

namespace reelfs::gateway {

// Blocks, and returns the groups of a user. Fails with kNotFound for an unknown user, and with
// kUnavailable if the name service fails.
using GroupLookup = std::function<Result<std::vector<GroupId>>(UserId)>;

// The GroupLookup of this machine's name service.
Result<std::vector<GroupId>> look_up_system_groups(UserId user);

// One lane's cache of users' groups, for exports that do not rely on the 16 of AUTH_SYS.
class GroupResolver {
 public:
  GroupResolver(WorkerPool& pool, GroupLookup lookup) : pool_(pool), lookup_(std::move(lookup)) {}

  // Returns no groups for an unknown user. Fails with kUnavailable if the name service neither
  // answers nor has answered recently.
  Task<Result<std::vector<GroupId>>> resolve_groups(UserId user);
  // The same for every identity that an export can give to `user`.
  Task<Result<ResolvedGroups>> resolve_caller(UserId user);

 private:
  struct CachedUser {
    std::vector<GroupId> groups;
    std::optional<TimePoint> answer_time;
    std::optional<TimePoint> lookup_time;
    // Set while a lookup runs.
    std::optional<Future<bool>> completion;
  };

  Task<> refresh_user(UserId user);

  WorkerPool& pool_;
  GroupLookup lookup_;
  absl::flat_hash_map<UserId, CachedUser> users_;
  TaskScope tasks_;
};

}  // namespace reelfs::gateway
