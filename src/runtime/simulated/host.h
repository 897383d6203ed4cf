#pragma once

#include <deque>
#include <optional>
#include <string>

#include "runtime/simulated/clock.h"
#include "runtime/simulated/disk.h"
#include "runtime/simulated/packet_queue.h"
#include "runtime/simulated/process.h"

namespace reelfs {

// A machine with a clock, disks and at most one live process. Addresses of the form
// "<name>:<port>" belong to it, as does any other address that its process listens on.
class SimulatedHost {
 public:
  SimulatedHost(SimulatedNetwork& network, std::string name);

  [[nodiscard]] const std::string& get_name() const { return name_; }
  SimulatedDisk& get_data_disk() { return data_disk_; }
  SimulatedDisk& get_volatile_disk() { return volatile_disk_; }
  // The disk that Process::create_disk(path) returns. It is empty at first.
  SimulatedDisk& get_disk(const std::string& path);
  // Makes the disk of another host appear at `path`, for hosts that stand for one machine. That
  // host must not start a process while this one has one.
  void share_disk(const std::string& path, SimulatedDisk& disk) { shared_disks_[path] = &disk; }
  PacketQueue& get_packet_queue() { return packet_queue_; }
  [[nodiscard]] const SimulatedClock& get_clock() const { return clock_; }
  // For logs and checkers. Simulated programs use the clock of their loop.
  [[nodiscard]] Duration get_true_time() const;

  // Powers the host on if necessary. Requires that it has no live process. The process's
  // certificate has `role`, and `certificate_name` or else the name of the host.
  SimulatedProcess& start_process(PeerRole role = PeerRole::kNode,
                                  const std::string& certificate_name = "");
  SimulatedProcess& start_process(PeerIdentity identity);
  // The newest version that the host supports in its later connections.
  void set_transport_version(TransportVersion version) { transport_version_ = version; }
  [[nodiscard]] TransportVersion get_transport_version() const { return transport_version_; }
  // Returns nullptr if no process is alive.
  SimulatedProcess* get_process();
  // Returns the newest process, alive or not. Requires that one was started.
  SimulatedProcess& get_latest_process() { return processes_.back(); }

  // SIGKILL: peers see their connections close, and unsynced data stays in the page cache. The
  // process's objects are destroyed before this returns or, if the process itself is the caller,
  // after its current callback; nothing that the rest of that callback does has an effect.
  void kill_process();
  // Like kill_process, but peers see silence, the data disk loses unsynced data, and the volatile
  // disk is cleared.
  void cut_power(std::optional<UnsyncedDataFate> fate = std::nullopt);
  [[nodiscard]] bool is_powered() const { return is_powered_; }

  // 1 is true time, and 0 stops the clock and the timers.
  void set_clock_rate(double rate);
  void shift_wall_clock(Duration offset) { clock_.shift_wall_time(offset); }
  void set_disk_latency(Duration latency) { data_disk_.set_latency(latency); }
  // While `disk` is stalled, no work item of its pools runs or completes.
  void set_disk_stalled(SimulatedDisk& disk, bool is_stalled);
  void set_disk_stalled(bool is_stalled) { set_disk_stalled(data_disk_, is_stalled); }

 private:
  friend class Simulator;

  void end_process(bool is_power_loss);
  void finish_ending_process();
  void release_resources();

  SimulatedNetwork& network_;
  std::string name_;
  TransportVersion transport_version_ = kNewestTransportVersion;
  SimulatedClock clock_;
  SimulatedDisk data_disk_;
  SimulatedDisk volatile_disk_;
  std::map<std::string, SimulatedDisk> disks_by_path_;
  std::map<std::string, SimulatedDisk*> shared_disks_;
  PacketQueue packet_queue_;
  bool is_powered_ = true;
  bool is_process_ending_ = false;
  std::deque<SimulatedProcess> processes_;
};

}  // namespace reelfs
