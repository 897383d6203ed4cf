#include "fuse/group_reader.h"

#include <charconv>

namespace reelfs::fuse {

std::vector<GroupId> GroupReader::read_groups(pid_t thread_id) {
  return parse_status_groups(status_files_.read_file(thread_id));
}

std::vector<GroupId> parse_status_groups(std::string_view status) {
  // The kernel escapes newlines in the thread's name, so the name cannot forge this line.
  constexpr std::string_view kLinePrefix = "\nGroups:\t";
  const size_t line_start = status.find(kLinePrefix);
  if (line_start == std::string_view::npos) return {};
  const char* position = status.data() + line_start + kLinePrefix.size();
  const char* end = status.data() + status.size();
  std::vector<GroupId> groups;
  while (groups.size() < kMaximumGroupCount) {
    GroupId group;
    const auto [next, error] = std::from_chars(position, end, group.value);
    if (error != std::errc() || next == end) break;
    groups.push_back(group);
    position = next + 1;
  }
  return groups;
}

}  // namespace reelfs::fuse
