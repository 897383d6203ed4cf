#include "fuse/group_reader.h"

#include <fcntl.h>
#include <unistd.h>

#include <charconv>

#include "fuse/calling_thread.h"

namespace reelfs::fuse {
namespace {

// Holds the lines before the groups, and kMaximumGroupCount ids of ten digits.
constexpr size_t kStatusBufferSize = size_t{16} << 10;

}  // namespace

std::vector<GroupId> GroupReader::read_groups(pid_t thread_id) {
  if (!is_thread_visible(thread_id)) return {};
  StatusFile& file = status_files_[thread_id % kCachedDescriptorCount];
  std::array<char, kStatusBufferSize> buffer;
  const auto read_status = [&] {
    return pread(file.descriptor.get_value(), buffer.data(), buffer.size(), 0);
  };
  ssize_t size = file.thread_id == thread_id ? read_status() : -1;
  if (size < 0) {
    const std::string path = fmt::format("/proc/{0}/task/{0}/status", thread_id);
    file = {thread_id, FileDescriptor(open(path.c_str(), O_RDONLY | O_CLOEXEC))};
    size = read_status();
  }
  if (size < 0) return {};
  return parse_status_groups({buffer.data(), static_cast<size_t>(size)});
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
