#include "fuse/thread_file_reader.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>

#include "fuse/calling_thread.h"

namespace reelfs::fuse {

std::string_view ThreadFileReader::read_file(pid_t thread_id) {
  if (!is_thread_visible(thread_id)) return {};
  ThreadFile& file = files_[thread_id % kCachedDescriptorCount];
  const auto read_start = [&] {
    return pread(file.descriptor.get_value(), buffer_.data(), buffer_.size(), 0);
  };
  ssize_t size = file.thread_id == thread_id ? read_start() : -1;
  if (size < 0) {
    const std::string path = fmt::format("/proc/{0}/task/{0}/{1}", thread_id, file_name_);
    file = {thread_id, FileDescriptor(open(path.c_str(), O_RDONLY | O_CLOEXEC))};
    size = read_start();
  }
  return {buffer_.data(), static_cast<size_t>(std::max<ssize_t>(size, 0))};
}

}  // namespace reelfs::fuse
