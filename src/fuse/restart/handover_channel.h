// The conversation of a daemon with its successor:
//
//   1. The daemon starts the successor, and sends a HandoverOffer.
//   2. The successor connects to the cluster, and sends a Status.
//   3. The daemon drains its requests, and sends its state. It serves nothing from here on.
//   4. The successor loads that, and sends a Status.
//   5. The daemon sends a Status, after which only the successor may use the device or the session.
//
// After any failure before step 5, the daemon kills the successor and goes on.
#pragma once

#include <sys/types.h>

#include <optional>
#include <string>
#include <vector>

#include "base/codec.h"
#include "base/time.h"
#include "protocol/types.h"
#include "runtime/real/file_descriptor.h"

namespace reelfs::fuse {

// How the first daemon of a mount was started. All paths are absolute.
struct DaemonCommand {
  std::string executable;
  std::vector<std::string> arguments;
  // These replace the paths in `arguments`, which can be relative.
  std::string config_path;
  std::string mount_point;
};

// Releases exchange this, so fields are only appended.
struct HandoverOffer {
  DaemonCommand command;
  uint64_t device = 0;
  // The successor inherits both. The second is absent without --foreground; see foreground_link.h.
  int device_descriptor = -1;
  int foreground_descriptor = -1;
  // The kernel's FUSE_INIT.
  std::string initialization_request;
  SessionId session;
  Capability session_capability;
  // The successor answers this request.
  uint64_t restart_request_id = 0;
  bool has_bound_root = false;
};

// Messages on a stream socket. All calls block.
class HandoverChannel {
 public:
  explicit HandoverChannel(FileDescriptor socket) : socket_(std::move(socket)) {}
  // Returns the two ends of a new channel.
  static Result<std::pair<HandoverChannel, HandoverChannel>> create_pair();

  // Limits each later wait for the peer. By default there is no limit.
  void set_timeout(Duration timeout);
  Status send_message(std::string_view message);
  // Returns kUnavailable if the peer has closed the channel.
  Result<std::string> receive_message();

  template <typename T>
  Status send_value(const T& value) {
    return send_message(encode_value(value));
  }
  template <typename T>
  Result<T> receive_value() {
    ASSIGN_OR_RETURN(const std::string message, receive_message());
    return decode_value<T>(message);
  }
  // Returns the peer's Status, or the error of the channel.
  Status receive_status() {
    return receive_value<Status>().and_then([](Status status) { return status; });
  }

  [[nodiscard]] int get_descriptor() const { return socket_.get_value(); }

 private:
  Status send_bytes(std::string_view bytes);
  Status receive_bytes(char* bytes, size_t size);

  FileDescriptor socket_;
};

struct Predecessor {
  HandoverChannel channel;
  HandoverOffer offer;
};

// Returns this process's command. It must precede a change of the working directory.
Result<DaemonCommand> read_daemon_command(const std::string& config_path);

// Starts offer.command as a child process that inherits `channel` and the descriptors of `offer`.
Result<pid_t> spawn_successor(const HandoverOffer& offer, HandoverChannel channel);
// Returns nothing unless spawn_successor has started this process, which must have one thread.
Result<std::optional<Predecessor>> connect_to_predecessor();

}  // namespace reelfs::fuse
