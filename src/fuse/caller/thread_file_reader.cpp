#include "fuse/caller/thread_file_reader.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>

#include "fuse/caller/calling_thread.h"

namespace reelfs::fuse {
namespace {

size_t choose_cached_descriptor_count() {
  constexpr rlim_t kMaximumCount = 256;
  constexpr rlim_t kLimitDivisor = 16;
  rlimit limit = {};
  getrlimit(RLIMIT_NOFILE, &limit);
  return std::clamp<rlim_t>(limit.rlim_cur / kLimitDivisor, 1, kMaximumCount);
}

}  // namespace

ThreadFileReader::ThreadFileReader(std::string file_name)
    : file_name_(std::move(file_name)), files_(choose_cached_descriptor_count()) {}

std::string_view ThreadFileReader::read_file(pid_t thread_id) {
  if (!is_thread_visible(thread_id)) return {};
  ThreadFile& file = files_[thread_id % files_.size()];
  const auto read_start = [&] {
    return pread(file.descriptor.get_value(), buffer_.data(), buffer_.size(), 0);
  };
  ssize_t size = file.thread_id == thread_id ? read_start() : -1;
  if (size < 0) {
    const std::string path = fmt::format("/proc/{0}/task/{0}/{1}", thread_id, file_name_);
    const auto open_file = [&] { return FileDescriptor(open(path.c_str(), O_RDONLY | O_CLOEXEC)); };
    FileDescriptor descriptor = open_file();
    if (!descriptor.is_open() && (errno == EMFILE || errno == ENFILE)) {
      for (ThreadFile& cached_file : files_) cached_file = {};
      descriptor = open_file();
    }
    file = {thread_id, std::move(descriptor)};
    size = read_start();
  }
  return {buffer_.data(), static_cast<size_t>(std::max<ssize_t>(size, 0))};
}

}  // namespace reelfs::fuse
