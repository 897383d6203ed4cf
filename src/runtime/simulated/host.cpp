#include "runtime/simulated/host.h"

#include "base/check.h"
#include "runtime/simulated/network.h"

namespace reelfs {

SimulatedHost::SimulatedHost(SimulatedNetwork& network, std::string name)
    : network_(network),
      name_(std::move(name)),
      clock_(network.get_scheduler()),
      data_disk_(network.get_scheduler().get_random()),
      volatile_disk_(network.get_scheduler().get_random()) {
  network.bind_address(name_, *this);
}

Duration SimulatedHost::get_true_time() const { return network_.get_scheduler().get_time(); }

SimulatedProcess& SimulatedHost::start_process(PeerRole role, const std::string& certificate_name) {
  return start_process(PeerIdentity{role, certificate_name});
}

SimulatedProcess& SimulatedHost::start_process(PeerIdentity identity) {
  REELFS_CHECK(get_process() == nullptr, "host {} already has a live process", name_);
  finish_ending_process();
  is_powered_ = true;
  data_disk_.is_locked_ = true;
  data_disk_.reset_monitor();
  for (auto& [path, disk] : disks_by_path_) disk.reset_monitor();
  if (identity.name.empty()) identity.name = name_;
  return processes_.emplace_back(network_, *this, std::move(identity));
}

SimulatedProcess* SimulatedHost::get_process() {
  return !processes_.empty() && processes_.back().is_alive() ? &processes_.back() : nullptr;
}

void SimulatedHost::kill_process() { end_process(/*is_power_loss=*/false); }

void SimulatedHost::cut_power(std::optional<UnsyncedDataFate> fate) {
  is_powered_ = false;
  end_process(/*is_power_loss=*/true);
  data_disk_.discard_unsynced_data(fate);
  for (auto& [path, disk] : disks_by_path_) disk.discard_unsynced_data(fate);
  volatile_disk_.wipe_content();
}

void SimulatedHost::set_clock_rate(double rate) {
  clock_.set_rate(rate);
  if (SimulatedProcess* process = get_process()) process->schedule_pending_work();
}

SimulatedDisk& SimulatedHost::get_disk(const std::string& path) {
  if (const auto disk = shared_disks_.find(path); disk != shared_disks_.end()) return *disk->second;
  return disks_by_path_.try_emplace(path, network_.get_scheduler().get_random()).first->second;
}

void SimulatedHost::set_disk_stalled(SimulatedDisk& disk, bool is_stalled) {
  disk.is_stalled_ = is_stalled;
  if (SimulatedProcess* process = get_process()) process->schedule_pending_work();
}

void SimulatedHost::end_process(bool is_power_loss) {
  SimulatedProcess* process = get_process();
  if (process == nullptr) return;
  process->stop_execution(is_power_loss);
  is_process_ending_ = true;
  data_disk_.set_offline(true);
  for (auto& [path, disk] : disks_by_path_) disk.set_offline(true);
  volatile_disk_.set_offline(true);
  if (&get_simulated_loop().get_process() == process) {
    network_.get_scheduler().schedule_event({}, [this] { finish_ending_process(); });
  } else {
    finish_ending_process();
  }
}

void SimulatedHost::finish_ending_process() {
  if (!std::exchange(is_process_ending_, false)) return;
  processes_.back().destroy_objects();
  data_disk_.is_locked_ = false;
  data_disk_.set_offline(false);
  for (auto& [path, disk] : disks_by_path_) disk.set_offline(false);
  volatile_disk_.set_offline(false);
}

void SimulatedHost::release_resources() {
  kill_process();
  finish_ending_process();
  for (SimulatedProcess& process : processes_) {
    process.destroy_objects();
    process.release_sockets();
  }
}

}  // namespace reelfs
