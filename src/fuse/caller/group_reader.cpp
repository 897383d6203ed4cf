#include "fuse/caller/group_reader.h"

#include <spdlog/spdlog.h>

#include <charconv>

#include "runtime/wait_list.h"

namespace reelfs::fuse {
namespace {

constexpr Duration kNameServiceTimeout = 30s;
constexpr Duration kNameServiceRetryInterval = 100ms;

}  // namespace

Result<std::vector<GroupId>> GroupReader::read_groups(pid_t thread_id) {
  return parse_status_groups(status_files_.read_file(thread_id));
}

Task<Result<std::vector<GroupId>>> resolve_user_groups(gateway::GroupResolver& name_service,
                                                       UserId user) {
  const TimePoint deadline = get_loop().get_time() + kNameServiceTimeout;
  while (true) {
    auto groups = co_await name_service.resolve_groups(user);
    if (groups) co_return groups;
    if (get_loop().get_time() >= deadline) break;
    co_await sleep_for(kNameServiceRetryInterval);
  }
  spdlog::error("the name service has not returned the groups of user {} within {} s", user,
                kNameServiceTimeout / 1s);
  co_return make_error(ErrorCode::kIoError);
}

Result<std::vector<GroupId>> parse_status_groups(std::string_view status) {
  // The kernel escapes newlines in the thread's name, so the name cannot forge this line.
  constexpr std::string_view kLinePrefix = "\nGroups:\t";
  const size_t line_start = status.find(kLinePrefix);
  if (line_start == std::string_view::npos) return make_error(ErrorCode::kIoError);
  const char* position = status.data() + line_start + kLinePrefix.size();
  const char* end = status.data() + status.size();
  std::vector<GroupId> groups;
  while (groups.size() <= kMaximumGroupCount) {
    GroupId group;
    const auto [next, error] = std::from_chars(position, end, group.value);
    if (error != std::errc() || next == end) return groups;
    groups.push_back(group);
    position = next + 1;
  }
  return make_error(ErrorCode::kInvalidArgument);
}

}  // namespace reelfs::fuse
