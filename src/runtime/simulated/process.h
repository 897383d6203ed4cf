#pragma once

#include <deque>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "runtime/process.h"
#include "runtime/simulated/loop.h"
#include "runtime/simulated/worker_pool.h"

namespace reelfs {

class SimulatedHost;
class SimulatedNetwork;
class SimulatedSocket;

// One run of a program on a host. The object, its loops and its pools stay valid until the
// simulation ends, but no callback runs after the process has ended.
class SimulatedProcess final : public Process, private Network {
 public:
  struct Acceptor {
    SimulatedLoop* loop = nullptr;
    AcceptHandler handler;
  };

  SimulatedProcess(SimulatedNetwork& network, SimulatedHost& host, PeerIdentity identity);

  SimulatedLoop& create_loop(const std::string& name) override;
  WorkerPool& create_worker_pool(const std::string& name, size_t thread_count) override;
  WorkerPool& create_disk_pool(Disk& disk, const std::string& name, size_t thread_count) override;
  std::shared_ptr<Disk> create_disk(const std::string& path) override;
  Network& get_network() override { return *this; }
  Disk& get_data_disk() override;
  Disk& get_volatile_disk() override;
  HashKey generate_secret() override;
  void exit_with_error(const std::string& message) override;

  SimulatedLoop& get_main_loop() { return loops_.front(); }
  // Constructs an object on the main loop. The process destroys its objects, newest first, when it
  // ends.
  template <typename T, typename... Arguments>
  T& create_object(Arguments&&... arguments) {
    return adopt_object(get_main_loop().call_function(
        [&] { return std::make_unique<T>(std::forward<Arguments>(arguments)...); }));
  }
  template <typename T>
  T& adopt_object(std::unique_ptr<T> object) {
    T& reference = *object;
    objects_.push_back(std::move(object));
    return reference;
  }

  // While paused, no callback or work item runs. Clocks advance and frames queue.
  void set_paused(bool is_paused);
  [[nodiscard]] bool is_alive() const { return is_alive_; }
  [[nodiscard]] bool is_running() const { return is_alive_ && !is_paused_; }
  // The argument of exit_with_error, or empty.
  [[nodiscard]] const std::string& get_exit_message() const { return exit_message_; }
  [[nodiscard]] SimulatedHost& get_host() const { return host_; }
  [[nodiscard]] const PeerIdentity& get_identity() const { return identity_; }
  void reset_connections();

  // These two serve sockets.
  void add_socket(std::shared_ptr<SimulatedSocket> socket);
  Acceptor* find_acceptor(const std::string& address, LaneIndex lane);

 private:
  friend class SimulatedHost;

  std::unique_ptr<Connection> connect_to(const std::string& address, LaneIndex lane) override;
  Status listen_on(const std::string& address) override;
  void accept_connections(LaneIndex lane, AcceptHandler handler) override;

  void schedule_pending_work();
  void stop_execution(bool is_power_loss);
  void destroy_objects();
  void release_sockets();

  SimulatedNetwork& network_;
  SimulatedHost& host_;
  PeerIdentity identity_;
  std::string listen_address_;
  std::string exit_message_;
  bool is_alive_ = true;
  bool is_paused_ = false;
  std::deque<SimulatedLoop> loops_;
  std::deque<SimulatedWorkerPool> pools_;
  std::map<LaneIndex, Acceptor> acceptors_;
  std::vector<std::shared_ptr<SimulatedSocket>> sockets_;
  std::vector<std::shared_ptr<void>> objects_;
};

// Requires that a Simulator exists on this thread.
inline SimulatedLoop& get_simulated_loop() { return static_cast<SimulatedLoop&>(get_loop()); }

}  // namespace reelfs
