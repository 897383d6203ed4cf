#include "fuse/locks/fence_reporter.h"

#include <absl/strings/str_join.h>
#include <fcntl.h>
#include <linux/major.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <fstream>
#include <map>
#include <mutex>
#include <optional>
#include <utility>

#include "admin/display_text.h"
#include "fuse/locks/process_inspector.h"
#include "fuse/mount_state.h"
#include "runtime/real/file_descriptor.h"

namespace reelfs::fuse {
namespace {

// A read of /proc can wait for the request that is being refused.
constexpr Duration kReportInspectionTimeout = 2s;
constexpr Duration kTerminalMessageInterval = 10s;
constexpr size_t kMaximumReportedProcessCount = 5;

std::string format_process(pid_t process_id) {
  std::string name;
  std::getline(std::ifstream(fmt::format("/proc/{}/comm", process_id)), name);
  if (name.empty()) return fmt::format("process {}", process_id);
  return fmt::format("process {} ({})", process_id, name);
}

// A descriptor can outlast the requester of its lock, as after `flock 9`.
std::string format_holders(ProcessInspector& inspector, const LostLockDescription& lock) {
  if (!is_thread_visible(lock.requesting_process)) return "a process of another PID namespace";
  std::vector<std::string> holders;
  if (!inspector.read_files(lock.requesting_process).inodes.contains(lock.inode)) {
    for (const pid_t id : inspector.list_processes_with_file(lock.inode)) {
      if (holders.size() < kMaximumReportedProcessCount) holders.push_back(format_process(id));
    }
  }
  return holders.empty() ? format_process(lock.requesting_process) : absl::StrJoin(holders, " or ");
}

std::vector<std::string> format_messages(dev_t device, const std::string& mount_point,
                                         const std::vector<LostLockDescription>& locks) {
  ProcessInspector inspector(device);
  std::vector<std::string> messages;
  messages.reserve(locks.size());
  for (const LostLockDescription& lock : locks) {
    messages.push_back(admin::escape_control_characters(fmt::format(
        "{} has lost its lock on {}; all changes and lock requests in {} fail with EIO until that "
        "file is unlocked or closed",
        format_holders(inspector, lock),
        lock.path.empty() ? fmt::format("inode {}", lock.inode) : lock.path, mount_point)));
  }
  return messages;
}

// Returns the device number of `file` if it is a pseudoterminal or console that `user` may use.
std::optional<dev_t> find_terminal_device(const FileDescriptor& file, UserId user) {
  struct statx attributes = {};
  if (statx(file.get_value(), "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_TYPE | STATX_UID,
            &attributes) != 0 ||
      !S_ISCHR(attributes.stx_mode) || (user != kRootUser && user.value != attributes.stx_uid) ||
      (attributes.stx_rdev_major != UNIX98_PTY_SLAVE_MAJOR &&
       attributes.stx_rdev_major != PTY_SLAVE_MAJOR && attributes.stx_rdev_major != TTY_MAJOR)) {
    return std::nullopt;
  }
  return makedev(attributes.stx_rdev_major, attributes.stx_rdev_minor);
}

}  // namespace

// Thread-safe.
class FenceReporter::NotifiedTerminals {
 public:
  bool try_record_message(dev_t terminal, TimePoint time) {
    const std::scoped_lock lock(mutex_);
    std::erase_if(message_times_, [time](const auto& entry) {
      return time - entry.second >= kTerminalMessageInterval;
    });
    return message_times_.try_emplace(terminal, time).second;
  }

 private:
  std::mutex mutex_;
  std::map<dev_t, TimePoint> message_times_;
};

FenceReporter::FenceReporter(MountState& state)
    : state_(state), terminals_(std::make_shared<NotifiedTerminals>()) {}

Task<> FenceReporter::log_locks(std::vector<LostLockDescription> locks) {
  return run_inspection(
      [device = state_.device, mount_point = state_.options.mount_point, locks = std::move(locks)] {
        for (const std::string& message : format_messages(device, mount_point, locks))
          spdlog::error("{}", message);
      });
}

Task<> FenceReporter::notify_caller(std::vector<LostLockDescription> locks, pid_t thread_id,
                                    UserId user) {
  if (locks.empty() || !is_thread_visible(thread_id)) co_return;
  // The caller may lack the right to list the directories of another user's path.
  for (LostLockDescription& lock : locks) {
    if (user != kRootUser && user != lock.user) lock.path.clear();
  }
  const auto notify = [device = state_.device, mount_point = state_.options.mount_point, locks,
                       thread_id, user, terminals = terminals_, time = get_loop().get_time()] {
    const FileDescriptor target(
        open(fmt::format("/proc/{}/fd/{}", thread_id, STDERR_FILENO).c_str(), O_PATH | O_CLOEXEC));
    const std::optional<dev_t> terminal_device = find_terminal_device(target, user);
    if (!terminal_device || !terminals->try_record_message(*terminal_device, time)) return;
    const FileDescriptor terminal(open(fmt::format("/proc/self/fd/{}", target.get_value()).c_str(),
                                       O_WRONLY | O_NOCTTY | O_NONBLOCK | O_CLOEXEC));
    for (const std::string& message : format_messages(device, mount_point, locks)) {
      const std::string line = fmt::format("reelfs: {}\r\n", message);
      // The log has the same message.
      std::ignore = write(terminal.get_value(), line.data(), line.size());
    }
  };
  co_await run_inspection(notify);
}

Task<> FenceReporter::run_inspection(Callback inspection) {
  const Future<bool> completion =
      state_.kernel.start_work(state_.blocking_inspection_pool, std::move(inspection));
  co_await completion.wait_for(kReportInspectionTimeout);
}

}  // namespace reelfs::fuse
