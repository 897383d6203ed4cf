#include "fuse/kernel/fence_process.h"

#include <absl/strings/numbers.h>
#include <fcntl.h>
#include <poll.h>
#include <sched.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>

#include "client/session/cancelled_mutations.h"
#include "fuse/kernel/kernel_request.h"
#include "runtime/real/run_on_loop.h"

namespace reelfs::fuse {
namespace {

constexpr const char* kFenceTableVariable = "REELFS_FENCE_TABLE";
// A detached mount has no path for umount -f. A cluster that works has ended the session by then.
constexpr Duration kFenceTimeout = 5min;
constexpr Duration kFenceProcessPollInterval = 5ms;
// The kernel refuses a read into less than the largest request.
constexpr size_t kRefusedRequestCapacity = size_t{2} * kMaximumTransferSize;

void* map_fence_table(int descriptor) {
  return mmap(nullptr, sizeof(client::FenceTable), PROT_READ | PROT_WRITE, MAP_SHARED, descriptor,
              0);
}

std::vector<char*> make_pointer_array(std::vector<std::string>& strings) {
  std::vector<char*> pointers(strings.size() + 1);
  std::ranges::transform(strings, pointers.begin(), [](std::string& text) { return text.data(); });
  return pointers;
}

// The kernel ignores the reply to a request that needs none.
void refuse_next_request(int device_descriptor, char* buffer) {
  if (read(device_descriptor, buffer, kRefusedRequestCapacity) <= 0) return;
  const fuse_in_header header = parse_request_header(buffer);
  if (header.opcode == FUSE_FLUSH || header.opcode == FUSE_FSYNC || header.unique == 0) return;
  const fuse_out_header reply{.len = sizeof(reply), .error = -ENOTCONN, .unique = header.unique};
  std::ignore = write(device_descriptor, &reply, sizeof(reply));
}

}  // namespace

FenceProcess::~FenceProcess() {
  if (table_ != nullptr) munmap(table_, sizeof(client::FenceTable));
}

Status FenceProcess::prepare_process(const MountOptions& options) {
  table_file_ = FileDescriptor(memfd_create("reelfs-fences", MFD_CLOEXEC));
  if (!table_file_.is_open() || ftruncate(get_descriptor(), sizeof(client::FenceTable)) != 0)
    return make_system_error("create", "the table of fences");
  void* const address = map_fence_table(get_descriptor());
  if (address == MAP_FAILED) return make_system_error("map", "the table of fences");
  // Value initialization would touch every page.
  table_ = new (address) client::FenceTable;
  arguments_ = {"reelfs", "mount", "--config", options.command.config_path, options.mount_point};
  if (const std::string& address = options.client.preferred_address; !address.empty())
    arguments_.push_back("--server=" + address);
  environment_ = {fmt::format("{}={}", kFenceTableVariable, get_descriptor())};
  for (char** variable = environ; *variable != nullptr; ++variable)
    environment_.emplace_back(*variable);
  argument_pointers_ = make_pointer_array(arguments_);
  environment_pointers_ = make_pointer_array(environment_);
  return {};
}

void FenceProcess::send_fences(int device_descriptor) const {
  if (table_->is_empty()) return;
  void* const buffer = mmap(nullptr, kRefusedRequestCapacity, PROT_READ | PROT_WRITE,
                            MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (buffer == MAP_FAILED) return;
  // Callers that repeat a refused request must not keep a real-time process busy.
  const sched_param parameters = {};
  sched_setscheduler(0, SCHED_OTHER, &parameters);
  const pid_t child = fork();
  if (child < 0) return;
  if (child == 0) execute_program();
  const auto deadline = std::chrono::steady_clock::now() + kFenceTimeout;
  pollfd device{.fd = device_descriptor, .events = POLLIN};
  while (waitpid(child, nullptr, WNOHANG) == 0 && std::chrono::steady_clock::now() < deadline) {
    if (poll(&device, 1, static_cast<int>(kFenceProcessPollInterval / 1ms)) != 1) continue;
    if ((device.revents & POLLERR) != 0) {
      // The connection has ended, as by an unmount. Other clients still need the marks.
      device.fd = -1;
    } else {
      refuse_next_request(device_descriptor, static_cast<char*>(buffer));
    }
  }
}

void FenceProcess::execute_program() const {
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  fcntl(get_descriptor(), F_SETFD, 0);
  // The supervisor has closed the standard descriptors.
  for (int descriptor = STDIN_FILENO; descriptor <= STDERR_FILENO; ++descriptor)
    open("/dev/null", O_RDWR);  // NOLINT(android-cloexec-open)
  // Unlike its path, this is of the daemon's release.
  execve("/proc/self/exe", argument_pointers_.data(), environment_pointers_.data());
  _exit(EXIT_FAILURE);
}

std::optional<int> find_inherited_fence_table() {
  const char* const text = std::getenv(kFenceTableVariable);
  int descriptor = -1;
  if (text == nullptr || !absl::SimpleAtoi(text, &descriptor)) return std::nullopt;
  return descriptor;
}

Status send_inherited_fences(int table_descriptor, const MountOptions& options,
                             const ProcessFactory& create_process) {
  void* const address = map_fence_table(table_descriptor);
  if (address == MAP_FAILED) return make_system_error("map", "the table of fences");
  client::FenceTable& table = *static_cast<client::FenceTable*>(address);
  ASSIGN_OR_RETURN(auto requests, table.list_fences());
  ASSIGN_OR_RETURN(const std::unique_ptr<RealProcess> process, create_process());
  EventLoop& loop = process->create_loop("fence");
  auto client = run_on_loop(loop, [&] {
    return std::make_unique<client::Client>(process->get_network(), options.client);
  });
  Status status = run_task_on_loop(loop, client::send_fence_requests(*client, std::move(requests)));
  // A write that applied after its mark would shorten that.
  if (status)
    status = run_task_on_loop(
        loop, client::store_mark_records(*client, table.get_marks().list_records()));
  run_on_loop(loop, [&] { client.reset(); });
  process->stop_threads();
  return status;
}

}  // namespace reelfs::fuse
