#include "fuse/kernel/kernel_connection.h"

#include <fcntl.h>
#include <linux/fuse.h>
#include <poll.h>
#include <sched.h>
#include <spdlog/spdlog.h>
#include <sys/mount.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>
#include <sys/uio.h>
#include <unistd.h>

#include <array>
#include <cstring>
#include <thread>

#include "base/check.h"
#include "fuse/mount_point.h"
#include "fuse/mount_state.h"
#include "fuse/restart/restart_request.h"
#include "runtime/real/file_descriptor.h"
#include "runtime/real/named_thread.h"
#include "runtime/real/real_event_loop.h"

namespace reelfs::fuse {
namespace {

constexpr size_t kLookupThreadCount = 4;
constexpr size_t kExpiryThreadCount = 1;
constexpr size_t kReplyThreadCount = 2;
constexpr size_t kRequestHeaderCapacity = 4096;
constexpr size_t kRequestBufferSize = kMaximumTransferSize + kRequestHeaderCapacity;
// Keeps a busy device from delaying the replies that arrive from the cluster.
constexpr int kMaximumRequestsPerBatch = 32;

// libfuse 3.14 never sets these in its reply to FUSE_INIT. The first lets lookups in one directory
// run in parallel. The others leave the clearing of setuid and setgid bits to the server, which
// saves the kernel's getattr before a chown and its getxattr before every write.
constexpr uint32_t kAddedInitializationFlags =
    FUSE_PARALLEL_DIROPS | FUSE_HANDLE_KILLPRIV | FUSE_HANDLE_KILLPRIV_V2;
// FUSE_DIRECT_IO_ALLOW_MMAP of Linux 6.6 permits MAP_SHARED of an O_APPEND descriptor.
constexpr uint64_t kDirectIoAllowMmapFlag = uint64_t{1} << 36;

ssize_t read_device(int descriptor, void* buffer, size_t size, void* /*user_data*/) {
  return read(descriptor, buffer, size);
}

// libfuse 3.14 refuses FUSE_TMPFILE. Its messages are those of FUSE_CREATE, and have O_TMPFILE.
void convert_tmpfile_to_create(char* request) {
  fuse_in_header header = {};
  std::memcpy(&header, request, sizeof(header));
  if (header.opcode != FUSE_TMPFILE) return;
  header.opcode = FUSE_CREATE;
  std::memcpy(request, &header, sizeof(header));
}

// For calls that wait for this daemon's replies. A thread that shared the device's descriptor would
// keep a killed daemon from closing it, and wait for ever. Without a thread, `function` is not
// called.
void run_without_descriptors(absl::FunctionRef<void()> function) {
  std::thread thread = try_start_named_thread("own-call", [function] {
    // CLOSE_RANGE_UNSHARE would need Linux 5.9.
    if (unshare(CLONE_FILES) == 0) closefrom(0);
    function();
  });
  if (thread.joinable()) thread.join();
}

Status remount_unchanged(const std::string& mount_point, dev_t device) {
  const FileDescriptor root(open(mount_point.c_str(), O_PATH | O_CLOEXEC));
  if (!root.is_open() || find_device_number(root.get_value(), "") != device) {
    return make_error(ErrorCode::kNotFound, "the mount is no longer at {}", mount_point);
  }
  const FileDescriptor context(fspick(root.get_value(), "", FSPICK_EMPTY_PATH | FSPICK_CLOEXEC));
  if (!context.is_open() ||
      fsconfig(context.get_value(), FSCONFIG_CMD_RECONFIGURE, nullptr, nullptr, 0) != 0) {
    return make_system_error("remount", mount_point);
  }
  return {};
}

std::optional<struct statx> find_cached_attributes(int directory, const std::string& path,
                                                   unsigned mask) {
  struct statx attributes = {};
  if (statx(directory, path.c_str(), AT_EMPTY_PATH | AT_STATX_DONT_SYNC, mask, &attributes) != 0) {
    return std::nullopt;
  }
  return attributes;
}

// Makes `descriptor` poll like an ended connection.
void replace_with_broken_pipe(int descriptor) {
  std::array<int, 2> ends{};
  if (descriptor < 0 || pipe2(ends.data(), O_CLOEXEC) != 0) return;
  const FileDescriptor read_end(ends[0]);
  const FileDescriptor write_end(ends[1]);
  dup3(write_end.get_value(), descriptor, O_CLOEXEC);
}

}  // namespace

std::optional<dev_t> find_device_number(int directory, const std::string& path) {
  const auto attributes = find_cached_attributes(directory, path, 0);
  if (!attributes) return std::nullopt;
  return makedev(attributes->stx_dev_major, attributes->stx_dev_minor);
}

std::optional<uint64_t> find_cached_size(const std::string& path) {
  const auto attributes = find_cached_attributes(AT_FDCWD, path, STATX_SIZE);
  if (!attributes) return std::nullopt;
  return attributes->stx_size;
}

KernelConnection::KernelConnection(MountState& state, Process& process)
    : state_(state),
      lookup_pool_(process, "size-lookup", kLookupThreadCount),
      expiry_pool_(process.create_worker_pool("expire", kExpiryThreadCount)),
      reply_pool_(process.create_worker_pool("read-reply", kReplyThreadCount)) {}

KernelConnection::~KernelConnection() {
  watcher_.reset();
  if (session_ == nullptr) return;
  // libfuse unmounts by path, unless the connection has ended. Then it only frees memory.
  const bool needs_detach = is_adopted_ && owns_mount_point_ && !has_ended();
  if (!owns_mount_point_) replace_with_broken_pipe(fuse_session_fd(session_));
  if (owns_mount_point_ || has_ended()) fuse_session_unmount(session_);
  fuse_session_destroy(session_);
  // libfuse knows only the mount points at which it has mounted.
  if (needs_detach) detach_mount(state_.options.mount_point);
}

bool KernelConnection::has_ended() const {
  pollfd device{.fd = fuse_session_fd(session_)};
  return poll(&device, 1, 0) == 1;
}

void KernelConnection::create_session(const std::vector<std::string>& arguments,
                                      fuse_lowlevel_ops operations) {
  operations.retrieve_reply = [](fuse_req_t handle, void* connection, fuse_ino_t /*node*/,
                                 off_t /*offset*/, fuse_bufvec* data) {
    auto& retrievals = static_cast<KernelConnection*>(connection)->retrievals_;
    const Future<std::string> retrieval = std::move(retrievals.front());
    retrievals.pop_front();
    retrieval.set_value(std::string(static_cast<const char*>(data->buf[0].mem), data->buf[0].size));
    fuse_reply_none(handle);
  };
  fuse_args parsed_arguments = {};
  fuse_opt_add_arg(&parsed_arguments, "reelfs");
  for (const std::string& argument : arguments)
    fuse_opt_add_arg(&parsed_arguments, argument.c_str());
  session_ = fuse_session_new(&parsed_arguments, &operations, sizeof(operations), this);
  fuse_opt_free_args(&parsed_arguments);
}

Status KernelConnection::mount_device(const std::string& mount_point,
                                      const std::vector<std::string>& flags,
                                      fuse_lowlevel_ops operations, Callback on_unmount) {
  std::string mount_options = "-ofsname=reelfs,subtype=reelfs,noatime,default_permissions";
  if (geteuid() == 0) mount_options += ",allow_other";
  for (const std::string& flag : flags) mount_options += "," + flag;
  create_session({mount_options}, operations);
  const auto mount_session = [&]() -> Status {
    if (session_ != nullptr && fuse_session_mount(session_, mount_point.c_str()) == 0) return {};
    return make_error(ErrorCode::kIoError,
                      "cannot mount FUSE at {}; it needs /dev/fuse, and root or fusermount3",
                      mount_point);
  };
  std::optional<Status> hidden_status;
  if (state_.options.kernel_cache_mode == KernelCacheMode::kFull &&
      BoundRoot::is_useful(state_.options.kernel_flags))
    hidden_status = bound_root_.mount_hidden_directory(mount_point, mount_session);
  owns_mount_point_ = !hidden_status;
  RETURN_IF_ERROR(hidden_status ? *hidden_status : mount_session());
  RETURN_IF_ERROR(attach_device(get_descriptor(), std::move(on_unmount)));
  watch_device();
  return {};
}

Status KernelConnection::adopt_device(int descriptor, std::string_view initialization_request,
                                      fuse_lowlevel_ops operations, Callback on_unmount) {
  is_adopted_ = true;
  create_session({}, operations);
  if (session_ == nullptr) return make_error(ErrorCode::kIoError, "cannot create a FUSE session");
  RETURN_IF_ERROR(attach_device(descriptor, std::move(on_unmount)));
  // libfuse refuses every request before this one. The kernel rejects the second reply.
  dispatch_saved_request(initialization_request);
  return {};
}

void KernelConnection::abandon_device() {
  watcher_.reset();
  owns_mount_point_ = false;
  // libfuse keeps the number, which must not be reused.
  const FileDescriptor substitute(open("/dev/null", O_RDWR | O_CLOEXEC));
  dup3(substitute.get_value(), get_descriptor(), O_CLOEXEC);
}

Status KernelConnection::attach_device(int descriptor, Callback on_unmount) {
  const fuse_custom_io custom_io{.writev = write_reply, .read = read_device};
  if (const int result = fuse_session_custom_io(session_, &custom_io, descriptor); result != 0) {
    return make_system_error("configure", "/dev/fuse", -result);
  }
  if (fcntl(descriptor, F_SETFL, fcntl(descriptor, F_GETFL) | O_NONBLOCK) != 0) {
    return make_system_error("configure", "/dev/fuse");
  }
  on_unmount_ = std::move(on_unmount);
  watcher_.emplace(RealEventLoop::get_current().get_poller(), descriptor);
  return {};
}

Status KernelConnection::attach_mount(const std::string& mount_point) {
  RETURN_IF_ERROR(bound_root_.attach_child(mount_point));
  owns_mount_point_ = true;
  return {};
}

Future<bool> KernelConnection::invalidate_names(std::vector<KernelName> names) {
  for (KernelName& name : names) name.parent = get_kernel_id(name.parent);
  return start_work(expiry_pool_, [session = session_, names = std::move(names)] {
    for (const auto& [parent, name] : names) {
      while (fuse_lowlevel_notify_inval_entry(session, parent.value, name.c_str(), name.size()) ==
             -ENOMEM) {
      }
    }
  });
}

Task<std::optional<uint64_t>> KernelConnection::read_cached_size(std::string path,
                                                                 bool sends_setattr) {
  const auto size = std::make_shared<std::optional<uint64_t>>();
  const auto read_size = [path = std::move(path), sends_setattr, size] {
    run_without_descriptors([&] {
      if (sends_setattr) utimensat(AT_FDCWD, path.c_str(), nullptr, 0);
      *size = find_cached_size(path);
    });
  };
  co_await start_work(lookup_pool_, read_size).get_value();
  co_return *size;
}

Task<Status> KernelConnection::evict_unused_nodes(dev_t device) {
  const auto status = std::make_shared<Status>();
  const auto remount = [mount_point = state_.options.mount_point, device, status] {
    run_without_descriptors([&] { *status = remount_unchanged(mount_point, device); });
  };
  co_await start_work(lookup_pool_, remount).get_value();
  co_return *status;
}

Task<int> KernelConnection::call_own_mount(std::function<int()> function) {
  struct Call {
    std::function<int()> function;
    Future<int> result;
    std::thread thread;
  };
  const auto call = std::make_shared<Call>(Call{std::move(function)});
  call->thread = try_start_named_thread("own-call", [this, call, &loop = get_loop()] {
    int result = EAGAIN;
    run_without_descriptors([&] { result = call->function(); });
    loop.post_from_any_thread([this, call, result] {
      call->thread.join();
      finish_work();
      call->result.set_value(result);
    });
  });
  if (!call->thread.joinable()) co_return EAGAIN;
  ++pending_work_count_;
  co_return co_await call->result.get_value();
}

Future<bool> KernelConnection::start_work(WorkerPool& pool, Callback work,
                                          Future<bool> completion) {
  ++pending_work_count_;
  pool.submit_work(std::move(work), [this, completion] {
    finish_work();
    completion.set_value(true);
  });
  return completion;
}

Future<bool> KernelConnection::reply_in_background(fuse_req_t handle, Bytes data) {
  return start_work(reply_pool_, [handle, data = std::move(data)] {
    fuse_reply_buf(handle, data.data(), data.size());
  });
}

void KernelConnection::finish_work() {
  --pending_work_count_;
  ++finished_work_count_;
  work_waiters_.notify_all();
}

Task<> KernelConnection::wait_for_workers() {
  while (pending_work_count_ > 0) co_await work_waiters_.wait();
}

Task<Status> KernelConnection::wait_for_device_queue(KernelNodeId file) {
  CO_RETURN_IF_ERROR(co_await retrieve_pages(file, 0, 0));
  co_return Status();
}

// The kernel answers a retrieval with a request at the end of its queue.
Task<Result<std::string>> KernelConnection::retrieve_pages(KernelNodeId file, uint64_t offset,
                                                           size_t length) {
  const int result =
      fuse_lowlevel_notify_retrieve(session_, file.value, length, static_cast<off_t>(offset), this);
  if (result == -ENOENT) co_return make_error(ErrorCode::kStaleInode);
  if (result != 0) co_return make_system_error("notify", "/dev/fuse", -result);
  const Future<std::string> retrieval = retrievals_.emplace_back();
  co_return co_await retrieval.get_value();
}

ssize_t KernelConnection::write_reply(int descriptor, iovec* buffers, int buffer_count,
                                      void* user_data) {
  const auto& connection = *static_cast<KernelConnection*>(user_data);
  // Notifications, which come from other threads, have the request id 0.
  const uint64_t request_id = static_cast<fuse_out_header*>(buffers[0].iov_base)->unique;
  if (request_id != 0 && request_id == connection.initialization_request_id_ && buffer_count == 2 &&
      buffers[1].iov_len >= sizeof(fuse_init_out)) {
    auto& reply = *static_cast<fuse_init_out*>(buffers[1].iov_base);
    reply.flags |= connection.offered_flags_ & kAddedInitializationFlags;
    reply.flags2 |= (connection.offered_flags_ & kDirectIoAllowMmapFlag) >> 32;
  }
  return writev(descriptor, buffers, buffer_count);
}

void KernelConnection::watch_device() {
  watcher_->wait_until_readable([this] { read_requests(); });
}

void KernelConnection::read_requests() {
  for (int request_count = 0; request_count < kMaximumRequestsPerBatch; ++request_count) {
    reserve_buffer();
    const ssize_t size = read(fuse_session_fd(session_), buffer_.get(), kRequestBufferSize);
    if (size < 0 && errno == EAGAIN) break;
    // ENOENT means that the request was interrupted before it could be read.
    if (size < 0 && (errno == EINTR || errno == ENOENT)) continue;
    if (size <= 0) {
      on_unmount_();
      return;
    }
    if (!bound_root_.convert_request(get_descriptor(), buffer_.get())) continue;
    const std::string_view request(buffer_.get(), size);
    if (!try_accept_restart_request(state_, request) &&
        !state_.request_gate.try_defer_request(request)) {
      dispatch_buffer(size);
    }
  }
  watch_device();
}

void KernelConnection::reserve_buffer() {
  // A write that is still buffered owns the previous buffer.
  if (buffer_.use_count() != 1)
    buffer_ = std::make_unique_for_overwrite<char[]>(kRequestBufferSize);
}

void KernelConnection::dispatch_saved_request(std::string_view request) {
  REELFS_CHECK(request.size() <= kRequestBufferSize, "a request has {} bytes", request.size());
  reserve_buffer();
  std::ranges::copy(request, buffer_.get());
  dispatch_buffer(request.size());
}

void KernelConnection::dispatch_buffer(size_t request_size) {
  if (initialization_request_id_ == 0) record_initialization(request_size);
  convert_tmpfile_to_create(buffer_.get());
  const fuse_buf request{.size = request_size, .mem = buffer_.get()};
  fuse_session_process_buf(session_, &request);
}

void KernelConnection::record_initialization(size_t request_size) {
  struct {
    fuse_in_header header;
    fuse_init_in body;
  } request = {};
  std::memcpy(&request, buffer_.get(), std::min(request_size, sizeof(request)));
  if (request.header.opcode != FUSE_INIT) return;
  initialization_request_.assign(buffer_.get(), request_size);
  initialization_request_id_ = request.header.unique;
  offered_flags_ = request.body.flags;
  if ((offered_flags_ & FUSE_INIT_EXT) != 0) offered_flags_ |= uint64_t{request.body.flags2} << 32;
}

}  // namespace reelfs::fuse
