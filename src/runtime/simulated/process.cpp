#include "runtime/simulated/process.h"

#include "runtime/simulated/host.h"
#include "runtime/simulated/network.h"
#include "runtime/simulated/socket.h"

namespace reelfs {

SimulatedProcess::SimulatedProcess(SimulatedNetwork& network, SimulatedHost& host,
                                   PeerIdentity identity)
    : network_(network), host_(host), identity_(std::move(identity)) {
  create_loop("main");
}

SimulatedLoop& SimulatedProcess::create_loop(const std::string& /*name*/) {
  return loops_.emplace_back(network_.get_scheduler(), host_.get_clock(), *this);
}

WorkerPool& SimulatedProcess::create_worker_pool(const std::string& name, size_t thread_count) {
  return create_disk_pool(host_.get_data_disk(), name, thread_count);
}

WorkerPool& SimulatedProcess::create_disk_pool(Disk& disk, const std::string& /*name*/,
                                               size_t thread_count) {
  return pools_.emplace_back(network_.get_scheduler(), *this, static_cast<SimulatedDisk&>(disk),
                             thread_count);
}

std::shared_ptr<Disk> SimulatedProcess::create_disk(const std::string& path) {
  // The host owns the disk.
  return {std::shared_ptr<void>(), &host_.get_disk(path)};
}

Disk& SimulatedProcess::get_data_disk() { return host_.get_data_disk(); }

Disk& SimulatedProcess::get_volatile_disk() { return host_.get_volatile_disk(); }

HashKey SimulatedProcess::generate_secret() {
  HashKey secret;
  for (uint8_t& byte : secret) byte = network_.get_scheduler().get_random().generate_bits();
  return secret;
}

void SimulatedProcess::exit_with_error(const std::string& message) {
  if (!is_alive_) return;
  exit_message_ = message;
  host_.kill_process();
}

void SimulatedProcess::set_paused(bool is_paused) {
  is_paused_ = is_paused;
  schedule_pending_work();
}

void SimulatedProcess::reset_connections() {
  for (const auto& socket : sockets_) socket->reset_connection();
}

void SimulatedProcess::add_socket(std::shared_ptr<SimulatedSocket> socket) {
  if (sockets_.size() == sockets_.capacity()) {
    std::erase_if(sockets_, [](const auto& candidate) { return candidate->is_closed(); });
  }
  sockets_.push_back(std::move(socket));
}

SimulatedProcess::Acceptor* SimulatedProcess::find_acceptor(const std::string& address,
                                                            LaneIndex lane) {
  const auto found = acceptors_.find(lane);
  return address == listen_address_ && found != acceptors_.end() ? &found->second : nullptr;
}

std::unique_ptr<Connection> SimulatedProcess::connect_to(const std::string& address,
                                                         LaneIndex lane) {
  return SimulatedSocket::connect_to(network_, get_simulated_loop(), address, lane);
}

Status SimulatedProcess::listen_on(const std::string& address) {
  listen_address_ = address;
  network_.bind_address(address, host_);
  return {};
}

void SimulatedProcess::accept_connections(LaneIndex lane, AcceptHandler handler) {
  acceptors_[lane] = {&get_simulated_loop(), std::move(handler)};
}

void SimulatedProcess::schedule_pending_work() {
  for (SimulatedLoop& loop : loops_) loop.schedule_wakeup();
  for (SimulatedWorkerPool& pool : pools_) pool.resume_threads();
}

void SimulatedProcess::stop_execution(bool is_power_loss) {
  is_alive_ = false;
  for (const auto& socket : sockets_) {
    is_power_loss ? socket->abandon_socket() : socket->close_socket();
  }
}

void SimulatedProcess::destroy_objects() {
  get_main_loop().call_function([this] {
    for (SimulatedLoop& loop : loops_) loop.tasks_.cancel_tasks();
    while (!objects_.empty()) objects_.pop_back();
    for (SimulatedWorkerPool& pool : pools_) pool.clear_work();
    for (SimulatedLoop& loop : loops_) loop.clear_callbacks();
    acceptors_.clear();
  });
}

void SimulatedProcess::release_sockets() {
  for (const auto& socket : std::exchange(sockets_, {})) socket->release_peer();
}

}  // namespace reelfs
