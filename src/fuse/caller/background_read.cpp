#include "fuse/caller/background_read.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <condition_variable>
#include <list>
#include <mutex>
#include <optional>

#include "fuse/caller/own_thread.h"
#include "runtime/real/file_descriptor.h"
#include "runtime/real/named_thread.h"

namespace reelfs::fuse {
namespace {

constexpr Duration kReaderPollInterval = 200us;
// A page fault can block a reader for a few polls.
constexpr int kBlockedReaderPollCount = 10;
constexpr size_t kMaximumIdleReaderCount = 4;

FileText read_file_start(const std::string& path, size_t size_limit) {
  const FileDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file.is_open()) return {.error_number = errno};
  std::string text(size_limit, '\0');
  const ssize_t size = read(file.get_value(), text.data(), text.size());
  if (size < 0) return {.error_number = errno};
  text.resize(size);
  return {std::move(text)};
}

// The thread is detached, because it may be blocked when this object is destroyed.
class ReaderThread {
 public:
  ReaderThread() = default;
  ReaderThread(const ReaderThread&) = delete;
  ReaderThread& operator=(const ReaderThread&) = delete;
  ~ReaderThread() {
    const std::scoped_lock lock(state_->mutex);
    state_->is_stopping = true;
    state_->changed.notify_all();
  }

  bool try_start() {
    std::thread thread =
        try_start_named_thread("proc-read", [state = state_] { run_reads(*state); });
    if (!thread.joinable()) return false;
    thread.detach();
    return true;
  }

  [[nodiscard]] bool is_idle() const {
    const std::scoped_lock lock(state_->mutex);
    return !state_->request;
  }

  // Requires is_idle.
  FileText read_file(const std::string& path, size_t size_limit) {
    {
      const std::scoped_lock lock(state_->mutex);
      state_->request = {path, size_limit};
    }
    state_->changed.notify_all();
    for (int blocked_poll_count = 0; blocked_poll_count < kBlockedReaderPollCount;) {
      if (std::optional<FileText> result = wait_for_result()) return std::move(*result);
      const pid_t thread_id = state_->proc_thread_id;
      const bool is_blocked = thread_id >= 0 && read_own_thread_state(thread_id) != 'R';
      blocked_poll_count = is_blocked ? blocked_poll_count + 1 : 0;
    }
    return wait_for_result().value_or(FileText{.error_number = EAGAIN});
  }

 private:
  struct SharedState {
    std::mutex mutex;
    std::condition_variable changed;
    // The path and the size limit. Set until `result` is complete.
    std::optional<std::pair<std::string, size_t>> request;
    FileText result;
    bool is_stopping = false;
    // Negative until the thread runs.
    std::atomic<pid_t> proc_thread_id = -1;
  };

  static void run_reads(SharedState& state) {
    state.proc_thread_id = read_own_proc_thread_id();
    std::unique_lock lock(state.mutex);
    while (true) {
      state.changed.wait(lock, [&] { return state.is_stopping || state.request; });
      if (!state.request) return;
      const auto [path, size_limit] = *state.request;
      lock.unlock();
      FileText result = read_file_start(path, size_limit);
      lock.lock();
      state.result = std::move(result);
      state.request.reset();
      state.changed.notify_all();
    }
  }

  std::optional<FileText> wait_for_result() {
    std::unique_lock lock(state_->mutex);
    if (!state_->changed.wait_for(lock, kReaderPollInterval, [&] { return !state_->request; }))
      return std::nullopt;
    return std::move(state_->result);
  }

  std::shared_ptr<SharedState> state_ = std::make_shared<SharedState>();
};

}  // namespace

// Blocked readers would exhaust a pool of a fixed size.
FileText read_unless_blocked(const std::string& path, size_t size_limit) {
  thread_local std::list<ReaderThread> readers;
  size_t idle_count = 0;
  std::erase_if(readers, [&](const ReaderThread& reader) {
    return reader.is_idle() && ++idle_count > kMaximumIdleReaderCount;
  });
  const auto idle_reader = std::ranges::find_if(readers, &ReaderThread::is_idle);
  if (idle_reader != readers.end()) return idle_reader->read_file(path, size_limit);
  if (readers.emplace_back().try_start()) return readers.back().read_file(path, size_limit);
  readers.pop_back();
  return {.error_number = EAGAIN};
}

}  // namespace reelfs::fuse
