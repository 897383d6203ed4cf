#include "fuse/caller/thread_file_reader.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <spdlog/spdlog.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>

#include "fuse/caller/background_read.h"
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

ThreadFileReader::ThreadFileReader(std::string file_name, bool may_block)
    : file_name_(std::move(file_name)),
      may_block_(may_block),
      files_(choose_cached_descriptor_count()) {}

std::string_view ThreadFileReader::read_file(pid_t thread_id) {
  if (!is_thread_visible(thread_id)) return {};
  const auto format_path = [&] {
    return fmt::format("/proc/{0}/task/{0}/{1}", thread_id, file_name_);
  };
  if (may_block_) {
    const FileText result = read_unless_blocked(format_path(), buffer_.size());
    report_refusal(thread_id, result.error_number);
    return {buffer_.data(), result.text.copy(buffer_.data(), buffer_.size())};
  }
  ThreadFile& file = files_[thread_id % files_.size()];
  const auto read_start = [&] {
    return pread(file.descriptor.get_value(), buffer_.data(), buffer_.size(), 0);
  };
  ssize_t size = file.thread_id == thread_id ? read_start() : -1;
  if (size < 0) {
    const std::string path = format_path();
    const auto open_file = [&] { return FileDescriptor(open(path.c_str(), O_RDONLY | O_CLOEXEC)); };
    FileDescriptor descriptor = open_file();
    if (!descriptor.is_open() && (errno == EMFILE || errno == ENFILE)) {
      for (ThreadFile& cached_file : files_) cached_file = {};
      descriptor = open_file();
    }
    if (!descriptor.is_open()) report_refusal(thread_id, errno);
    file = {thread_id, std::move(descriptor)};
    size = read_start();
    if (size < 0) report_refusal(thread_id, errno);
  }
  return {buffer_.data(), static_cast<size_t>(std::max<ssize_t>(size, 0))};
}

void ThreadFileReader::report_refusal(pid_t thread_id, int error_number) {
  // A daemon without root can never read a stack, so that is no misconfiguration.
  if (has_reported_refusal_ || (file_name_ == "stack" && geteuid() != 0)) return;
  // The option hidepid makes a live thread look absent.
  has_reported_refusal_ = error_number == EACCES || error_number == EPERM ||
                          (error_number == ENOENT && getpgid(thread_id) >= 0);
  if (!has_reported_refusal_) return;
  spdlog::warn(
      "cannot inspect a caller: /proc/{}/{}: {}. Such callers get the weaker guarantees under "
      "\"Containers\" in configuration.md; "
      "to avoid that, run the daemon as root with CAP_SYS_PTRACE, CAP_SYS_ADMIN and "
      "CAP_DAC_OVERRIDE",
      thread_id, file_name_, std::generic_category().message(error_number));
}

}  // namespace reelfs::fuse
