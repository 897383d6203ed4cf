#include "fuse/kernel_cache/fill_thread.h"

#include <absl/cleanup/cleanup.h>
#include <poll.h>
#include <sched.h>
#include <sys/fsuid.h>
#include <sys/mount.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/stat.h>

#include <algorithm>
#include <array>

#include "fuse/kernel/kernel_connection.h"
#include "fuse/mount_point.h"
#include "runtime/real/named_thread.h"
#include "runtime/real/real_event_loop.h"
#include "runtime/real/thread_pair_boost.h"

namespace reelfs::fuse {
namespace {

// A thread that waits for a lock after a fill sends no request that would show its return.
constexpr Duration kReturnPollInterval = 10ms;
// On a saturated machine, a refill without a boost takes most of a lease. The walks that it has not
// reached are uncached, which keeps the machine saturated. See journal/performance/refills.md.
constexpr size_t kMinimumBoostedNameCount = 24;
constexpr Duration kMaximumBoostDuration = 50ms;

template <typename Value, typename NewValue>
Value exchange_locked(std::mutex& mutex, Value& value, NewValue&& new_value) {
  const std::scoped_lock lock(mutex);
  return std::exchange(value, std::forward<NewValue>(new_value));
}

// A full socket is readable anyway.
void send_wakeup(int socket) { send(socket, "", 1, MSG_NOSIGNAL); }

bool receive_wakeups(int socket) {
  std::array<char, 64> bytes;
  ssize_t size = recv(socket, bytes.data(), bytes.size(), 0);
  const bool has_wakeup = size > 0;
  while (std::cmp_equal(size, bytes.size())) size = recv(socket, bytes.data(), bytes.size(), 0);
  return has_wakeup;
}

// The working directory would keep the clone, and with it the file system, alive.
FileDescriptor open_node_in_clone(const FileDescriptor& clone, KernelNodeId id,
                                  uint32_t generation) {
  FileDescriptor node = open_node(clone, id, generation, O_PATH);
  const int error_number = errno;
  std::ignore = chdir("/");
  errno = error_number;
  return node;
}

Status make_clone_error(std::string_view call, const std::string& mount_point) {
  const bool is_unsupported = errno == EPERM || errno == ENOSYS;
  Error error = make_system_error(call, mount_point).value();
  if (is_unsupported) error.code = ErrorCode::kNotSupported;
  return make_error(std::move(error));
}

}  // namespace

FillThread::FillThread(OwnMount mount, std::function<void()> on_progress)
    : mount_(std::move(mount)), on_progress_(std::move(on_progress)) {}

FillThread::~FillThread() {
  if (!thread_.joinable()) return;
  send_wakeup(loop_socket_.get_value());
  thread_.join();
}

Task<Status> FillThread::walk_paths(std::vector<FillPath> paths) {
  if (!thread_.joinable()) CO_RETURN_IF_ERROR(start_thread());
  size_t name_count = 0;
  for (const FillPath& path : paths) name_count += path.names.size();
  if (name_count >= kMinimumBoostedNameCount && has_clone()) begin_thread_pair_boost(thread_id_);
  const absl::Cleanup end_boost = end_thread_pair_boost;
  const TimePoint boost_end_time = get_loop().get_time() + kMaximumBoostDuration;
  exchange_locked(mutex_, next_paths_, std::move(paths));
  send_wakeup(loop_socket_.get_value());
  while (true) {
    co_await reports_.wait_for(kReturnPollInterval);
    on_progress_();
    if (get_loop().get_time() >= boost_end_time) end_thread_pair_boost();
    if (auto result = exchange_locked(mutex_, result_, std::nullopt)) co_return *result;
  }
}

Status FillThread::start_thread() {
  std::array<int, 2> sockets = {};
  if (socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0, sockets.data()) != 0)
    return make_system_error("create", "a socket pair");
  loop_socket_ = FileDescriptor(sockets[0]);
  thread_socket_ = FileDescriptor(sockets[1]);
  thread_ = try_start_named_thread("cache-fill", [this] { run_thread(); });
  if (!thread_.joinable()) return make_system_error("start", "the fill thread", EAGAIN);
  watcher_.emplace(RealEventLoop::get_current().get_poller(), loop_socket_.get_value());
  receive_reports();
  return {};
}

void FillThread::receive_reports() {
  receive_wakeups(loop_socket_.get_value());
  reports_.notify_all();
  watcher_->wait_until_readable([this] { receive_reports(); });
}

void FillThread::run_thread() {
  // With the device's descriptor, this thread would keep a killed daemon's connection alive.
  socket_ = thread_socket_.get_value();
  Status setup;
  if (unshare(CLONE_FILES | CLONE_FS) == 0) {
    socket_ = dup2(socket_, 0);
    closefrom(socket_ + 1);
  } else {
    setup = make_clone_error("unshare the descriptors of", mount_.mount_point);
  }
  thread_id_ = gettid();
  while (true) {
    std::array<pollfd, 2> events = {{{socket_, POLLIN}, {mount_table_.get_value(), POLLPRI}}};
    poll(events.data(), events.size(), /*timeout=*/-1);
    // The clone must not keep the file system alive after its unmount.
    if (events[1].revents != 0 && !find_mount_table_line(mount_.device)) close_clone();
    if (!receive_wakeups(socket_)) continue;
    auto paths = exchange_locked(mutex_, next_paths_, std::nullopt);
    if (!paths) break;
    Status status = setup && !clone_.is_open() ? open_clone() : setup;
    if (status) {
      std::ranges::sort(*paths);
      walk_sorted_paths(*paths);
    }
    exchange_locked(mutex_, result_, std::move(status));
    send_wakeup(socket_);
  }
  close_clone();
}

void FillThread::close_clone() {
  clone_descriptor_ = -1;
  clone_ = {};
  mount_table_ = {};
}

std::string FillThread::format_clone_path() const {
  return fmt::format("/proc/self/task/{}/fd/{}/", thread_id_.load(), clone_descriptor_.load());
}

Status FillThread::open_clone() {
  const std::string& path = mount_.mount_point;
  mount_table_ = FileDescriptor(open("/proc/self/mountinfo", O_RDONLY | O_CLOEXEC));
  if (!mount_table_.is_open()) return make_system_error("open", "/proc/self/mountinfo");
  FileDescriptor clone(open_tree(AT_FDCWD, path.c_str(), OPEN_TREE_CLONE | AT_NO_AUTOMOUNT));
  if (!clone.is_open()) return make_clone_error("clone the mount at", path);
  if (find_device_number(clone.get_value(), "") != mount_.device)
    return make_error(ErrorCode::kNotFound, "the mount is no longer at {}", path);
  // The invalidation of an entry needs that call.
  if (!can_open_handles_ && !open_node_in_clone(clone, kRootNode, /*generation=*/0).is_open())
    return make_clone_error("open a file handle of", path);
  can_open_handles_ = true;
  // A remount does not reach the clone, in which DirectoryRelocator renames. The flag of the
  // superblock still applies.
  mount_attr flags{.attr_clr = MOUNT_ATTR_RDONLY};
  mount_setattr(clone.get_value(), "", AT_EMPTY_PATH, &flags, sizeof(flags));
  clone_ = std::move(clone);
  clone_descriptor_ = clone_.get_value();
  return {};
}

// Another user than root has no capability for files. A failure only costs requests.
void FillThread::switch_user(UserId user) {
  if (std::exchange(user_, user) == user || geteuid() != 0) return;
  // The change disables core dumps of the whole process. No check of ptrace uses this user id.
  const int dump_mode = prctl(PR_GET_DUMPABLE);
  setfsuid(user.value);
  prctl(PR_SET_DUMPABLE, dump_mode);
}

// Each call resolves one component, so that nothing but the scheduler delays its return.
void FillThread::walk_sorted_paths(const std::vector<FillPath>& paths) {
  // The start of the previous path, and as many of its components as could be opened.
  std::vector<FileDescriptor> nodes;
  const FillPath* previous = nullptr;
  for (const FillPath& path : paths) {
    if (previous != nullptr && previous->start == path.start) {
      const size_t shared_count =
          std::ranges::mismatch(path.names, previous->names).in1 - path.names.begin();
      nodes.resize(std::min(nodes.size(), shared_count + 1));
    } else {
      nodes.clear();
      switch_user(kRootUser);
      nodes.push_back(path.start == kRootNode
                          ? FileDescriptor(fcntl(clone_.get_value(), F_DUPFD_CLOEXEC, 0))
                          : open_node_in_clone(clone_, path.start, mount_.node_generation));
    }
    previous = &path;
    while (nodes.back().is_open() && nodes.size() <= path.names.size()) {
      const auto& [name, user] = path.names[nodes.size() - 1];
      switch_user(user);
      const int node =
          openat(nodes.back().get_value(), name.c_str(), O_PATH | O_NOFOLLOW | O_CLOEXEC);
      is_return_expected_ = false;
      nodes.emplace_back(node);
    }
    if (nodes.back().is_open() && path.moved_child) {
      switch_user(kRootUser);
      moved_child_ = path.moved_child->value;
      // Unlike rmdir, this takes the lock on a read-only mount too.
      mkdirat(nodes.back().get_value(), ".reelfs-lock", 0);
      moved_child_ = 0;
    }
    if (!nodes.back().is_open() || !path.fills_attributes) continue;
    struct statx attributes = {};
    is_in_statx_ = true;
    statx(nodes.back().get_value(), "", AT_EMPTY_PATH, STATX_BASIC_STATS, &attributes);
    is_in_statx_ = false;
    is_return_expected_ = false;
  }
  switch_user(kRootUser);
}

}  // namespace reelfs::fuse
