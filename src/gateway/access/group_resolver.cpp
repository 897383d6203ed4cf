#include "gateway/access/group_resolver.h"

#include <grp.h>
#include <pwd.h>

#include "protocol/permissions.h"

namespace reelfs::gateway {
namespace {

constexpr Duration kGroupRefreshAge = 1min;
// An older answer is not used, not even while the name service is down.
constexpr Duration kMaximumGroupAge = 10min;
constexpr Duration kGroupLookupTimeout = 1s;
constexpr size_t kMaximumCachedUserCount = 65536;
constexpr size_t kUserRecordSize = size_t{64} << 10;

bool is_recent(std::optional<TimePoint> time, Duration maximum_age) {
  return time && get_loop().get_time() - *time < maximum_age;
}

}  // namespace

Result<std::vector<GroupId>> look_up_system_groups(UserId user) {
  passwd record{};
  passwd* found_record = nullptr;
  std::vector<char> buffer(kUserRecordSize);
  if (const int error_number =
          getpwuid_r(user.value, &record, buffer.data(), buffer.size(), &found_record);
      error_number != 0) {
    return make_error(ErrorCode::kUnavailable, "getpwuid_r of user {} failed with errno {}", user,
                      error_number);
  }
  if (found_record == nullptr) return make_error(ErrorCode::kNotFound);
  std::vector<gid_t> groups(kMaximumGroupCount);
  auto group_count = static_cast<int>(groups.size());
  // A longer list is truncated.
  if (getgrouplist(record.pw_name, record.pw_gid, groups.data(), &group_count) >= 0)
    groups.resize(group_count);
  return std::vector<GroupId>(groups.begin(), groups.end());
}

Task<Result<std::vector<GroupId>>> GroupResolver::resolve_groups(UserId user) {
  if (users_.size() >= kMaximumCachedUserCount && !users_.contains(user)) {
    absl::erase_if(users_, [](const auto& entry) { return !entry.second.completion; });
    if (users_.size() >= kMaximumCachedUserCount) co_return make_error(ErrorCode::kUnavailable);
  }
  CachedUser* cached = &users_[user];
  if (!cached->completion && !is_recent(cached->answer_time, kGroupRefreshAge) &&
      !is_recent(cached->lookup_time, kGroupLookupTimeout)) {
    cached->lookup_time = get_loop().get_time();
    cached->completion.emplace();
    tasks_.spawn_task(refresh_user(user));
  }
  if (cached->completion && !is_recent(cached->answer_time, kMaximumGroupAge)) {
    const Future<bool> completion = *cached->completion;
    co_await completion.wait_for(kGroupLookupTimeout);
    cached = &users_[user];
  }
  if (!is_recent(cached->answer_time, kMaximumGroupAge))
    co_return make_error(ErrorCode::kUnavailable);
  co_return cached->groups;
}

Task<Result<ResolvedGroups>> GroupResolver::resolve_caller(UserId user) {
  CO_ASSIGN_OR_RETURN(const std::vector<GroupId> groups, co_await resolve_groups(user));
  std::vector<GroupId> squashed_groups = groups;
  if (user == kRootUser) {
    CO_ASSIGN_OR_RETURN(squashed_groups, co_await resolve_groups(UserId(kAnonymousId)));
  }
  co_return ResolvedGroups{groups, squashed_groups};
}

Task<> GroupResolver::refresh_user(UserId user) {
  Result<std::vector<GroupId>> groups =
      co_await run_blocking(pool_, [lookup = lookup_, user] { return lookup(user); });
  CachedUser& cached = users_.at(user);
  // glibc returns only the status of the last service, so an outage can look like an unknown user.
  const bool keeps_groups =
      !cached.groups.empty() && is_recent(cached.answer_time, kMaximumGroupAge);
  if (groups || (has_error(groups, ErrorCode::kNotFound) && !keeps_groups)) {
    cached.groups = std::move(groups).value_or(std::vector<GroupId>());
    cached.answer_time = get_loop().get_time();
  }
  std::exchange(cached.completion, {}).value().set_value(true);
}

}  // namespace reelfs::gateway
