// The runtime on real threads, sockets and files.
#pragma once

#include <filesystem>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "runtime/process.h"
#include "runtime/real/tls/credentials.h"

namespace reelfs {

class RealEventLoop;
class ThreadPool;
class TlsNetwork;

struct NetworkOptions {
  // If set, listen_on binds this address, and its argument is only the one that peers use.
  std::string bind_address;
  // 0 chooses a count from the number of cores.
  size_t handshake_thread_count = 0;
  Duration handshake_timeout = 10s;
  // A connection replaces the keys of both directions after this many TLS records. RFC 8446,
  // section 5.5, allows 2^24.5 per AES-GCM key.
  uint64_t key_update_record_count = uint64_t{1} << 22;
};

struct RealProcessOptions {
  // Required by get_network.
  std::optional<TlsCredentials> credentials;
  NetworkOptions network;
  // Existing directories, required by get_data_disk and get_volatile_disk.
  std::filesystem::path data_directory;
  std::filesystem::path volatile_directory;
  // The longest time for which an event loop polls before it sleeps. See BusyPollPolicy.
  Duration busy_poll_limit{};
};

// To shut down, call stop_threads, destroy the objects that use the process, then destroy it.
class RealProcess final : public Process {
 public:
  // Also ignores SIGPIPE and raises the limit on open files. Threads do not survive fork, so a
  // daemon forks first.
  static Result<std::unique_ptr<RealProcess>> create(const RealProcessOptions& options);
  ~RealProcess() override;

  EventLoop& create_loop(const std::string& name) override;
  WorkerPool& create_worker_pool(const std::string& name, size_t thread_count) override;
  WorkerPool& create_disk_pool(Disk& disk, const std::string& name, size_t thread_count) override;
  std::shared_ptr<Disk> create_disk(const std::string& path) override;
  Network& get_network() override;
  Disk& get_data_disk() override;
  Disk& get_volatile_disk() override;
  HashKey generate_secret() override;
  void exit_with_error(const std::string& message) override;

  // A pool that has threads only while it has work.
  WorkerPool& create_on_demand_pool(const std::string& name, size_t thread_count);
  // Joins every loop and pool. Not to be called from one of them.
  void stop_threads();

 private:
  explicit RealProcess(Duration busy_poll_limit);

  Duration busy_poll_limit_;
  std::mutex mutex_;
  std::vector<std::unique_ptr<RealEventLoop>> loops_;
  std::vector<std::unique_ptr<ThreadPool>> pools_;
  std::unique_ptr<TlsNetwork> network_;
  std::unique_ptr<Disk> data_disk_;
  std::unique_ptr<Disk> volatile_disk_;
};

}  // namespace reelfs
