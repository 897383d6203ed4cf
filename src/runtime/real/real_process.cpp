#include "runtime/real/real_process.h"

#include <openssl/rand.h>
#include <spdlog/spdlog.h>
#include <sys/resource.h>

#include <csignal>
#include <cstdlib>

#include "base/check.h"
#include "runtime/real/posix_disk.h"
#include "runtime/real/real_event_loop.h"
#include "runtime/real/thread_pool.h"
#include "runtime/real/tls/tls_network.h"

namespace reelfs {
namespace {

void raise_open_file_limit() {
  rlimit limit{};
  if (getrlimit(RLIMIT_NOFILE, &limit) != 0) return;
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
}

template <typename T>
T generate_secure_random() {
  T value{};
  const int result = RAND_bytes(reinterpret_cast<unsigned char*>(&value), sizeof(value));
  REELFS_CHECK(result == 1, "RAND_bytes failed: {}", take_openssl_error());
  return value;
}

// Returns null if `index` is past the end. The mutex is not held while the element is used,
// because a thread that is being joined may be creating a loop or a pool.
template <typename T>
T* get_element_under_lock(std::mutex& mutex, const std::vector<std::unique_ptr<T>>& elements,
                          size_t index) {
  const std::scoped_lock lock(mutex);
  return index < elements.size() ? elements[index].get() : nullptr;
}

}  // namespace

RealProcess::RealProcess(Duration busy_poll_limit) : busy_poll_limit_(busy_poll_limit) {}

Result<std::unique_ptr<RealProcess>> RealProcess::create(const RealProcessOptions& options) {
  std::signal(SIGPIPE, SIG_IGN);
  raise_open_file_limit();
  std::unique_ptr<RealProcess> process(new RealProcess(options.busy_poll_limit));
  if (options.credentials) {
    process->network_ = std::make_unique<TlsNetwork>(*process, options.network);
    RETURN_IF_ERROR(process->network_->start_handshake_loops(*options.credentials));
  }
  if (!options.data_directory.empty()) {
    process->data_disk_ = std::make_unique<PosixDisk>(options.data_directory);
  }
  if (!options.volatile_directory.empty()) {
    process->volatile_disk_ = std::make_unique<PosixDisk>(options.volatile_directory);
  }
  return process;
}

RealProcess::~RealProcess() {
  stop_threads();
  network_.reset();
  // The destructor of a callback may use any loop, so all callbacks go before the first loop does.
  for (bool has_callbacks = true; has_callbacks;) {
    has_callbacks = false;
    for (const auto& pool : pools_) has_callbacks |= pool->discard_jobs();
    for (const auto& loop : loops_) has_callbacks |= loop->discard_callbacks();
  }
}

EventLoop& RealProcess::create_loop(const std::string& name) {
  const std::scoped_lock lock(mutex_);
  return *loops_.emplace_back(
      std::make_unique<RealEventLoop>(name, generate_secure_random<uint64_t>(), busy_poll_limit_));
}

WorkerPool& RealProcess::create_worker_pool(const std::string& name, size_t thread_count) {
  const std::scoped_lock lock(mutex_);
  return *pools_.emplace_back(std::make_unique<ThreadPool>(name, thread_count));
}

WorkerPool& RealProcess::create_disk_pool(Disk& disk, const std::string& name,
                                          size_t thread_count) {
  // Starting a thread is negligible only in comparison with the latency of a hard disk.
  if (&disk == data_disk_.get()) return create_worker_pool(name, thread_count);
  return create_on_demand_pool(name, thread_count);
}

WorkerPool& RealProcess::create_on_demand_pool(const std::string& name, size_t thread_count) {
  constexpr Duration kThreadIdleTimeout = 200ms;
  const std::scoped_lock lock(mutex_);
  return *pools_.emplace_back(std::make_unique<ThreadPool>(name, thread_count, kThreadIdleTimeout));
}

std::shared_ptr<Disk> RealProcess::create_disk(const std::string& path) {
  return std::make_shared<PosixDisk>(path);
}

Network& RealProcess::get_network() {
  REELFS_CHECK(network_ != nullptr, "RealProcessOptions::credentials is not set");
  return *network_;
}

Disk& RealProcess::get_data_disk() {
  REELFS_CHECK(data_disk_ != nullptr, "RealProcessOptions::data_directory is not set");
  return *data_disk_;
}

Disk& RealProcess::get_volatile_disk() {
  REELFS_CHECK(volatile_disk_ != nullptr, "RealProcessOptions::volatile_directory is not set");
  return *volatile_disk_;
}

HashKey RealProcess::generate_secret() { return generate_secure_random<HashKey>(); }

void RealProcess::exit_with_error(const std::string& message) {
  spdlog::critical("exiting: {}", message);
  spdlog::default_logger()->flush();
  std::_Exit(EXIT_FAILURE);
}

void RealProcess::stop_threads() {
  for (size_t index = 0; auto* const loop = get_element_under_lock(mutex_, loops_, index);
       ++index) {
    loop->stop_thread();
  }
  for (size_t index = 0; auto* const pool = get_element_under_lock(mutex_, pools_, index);
       ++index) {
    pool->stop_threads();
  }
}

}  // namespace reelfs
