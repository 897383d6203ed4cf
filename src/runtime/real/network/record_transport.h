#pragma once

#include <optional>

#include "runtime/real/file_descriptor.h"
#include "runtime/real/network/record_assembler.h"
#include "runtime/real/network/transport.h"
#include "runtime/real/poller.h"

namespace reelfs {

// ONC RPC records over a TCP socket.
class RecordTransport final : public Transport {
 public:
  using Transport::Transport;

  // `socket` is connected or connecting.
  void attach_socket(FileDescriptor socket);
  [[nodiscard]] const FileDescriptor& get_socket() const { return descriptor_; }

 private:
  void flush_frames() override;
  void request_frames() override;
  void release_resources() override;

  Status receive_input();
  Status send_output();

  FileDescriptor descriptor_;
  std::optional<DescriptorWatcher> watcher_;
  RecordAssembler assembler_;
  // The sent bytes of the first outgoing record, including its mark.
  size_t sent_byte_count_ = 0;
  bool is_waiting_to_write_ = false;
};

}  // namespace reelfs
