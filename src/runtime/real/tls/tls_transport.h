#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "runtime/real/network/frame_assembler.h"
#include "runtime/real/network/transport.h"
#include "runtime/real/poller.h"
#include "runtime/real/tls/tls_handshake.h"

namespace reelfs {

// Frames over TLS. OpenSSL reads and writes memory, so that one system call carries many records
// and the large buffers belong to the thread instead of the connection.
class TlsTransport final : public Transport {
 public:
  TlsTransport(EventLoop& loop, std::string peer_address, uint64_t key_update_record_count)
      : Transport(loop, std::move(peer_address)),
        key_update_record_count_(key_update_record_count) {}

  // Starts the transfer of frames, or closes `socket` if the transport is closed.
  void attach_socket(AuthenticatedSocket socket);
  // The result is cancelled when the transport closes.
  std::shared_ptr<ConnectProgress> create_connect_progress();

 private:
  static BIO_METHOD* create_bio_method();

  void flush_frames() override;
  bool poll_send_progress() override;
  [[nodiscard]] bool is_accepted() const override {
    return !progress_ || progress_->is_accepted || !progress_->is_overdue;
  }
  [[nodiscard]] bool is_connect_queued() const override {
    return progress_ && !progress_->has_started;
  }
  void request_frames() override;
  void release_resources() override;
  [[nodiscard]] size_t get_unsent_byte_count() const override {
    return outgoing_byte_count_ + output_.size() - output_offset_;
  }

  void handle_readable_socket();
  Status receive_input();
  Status decrypt_input();

  Status send_output();
  [[nodiscard]] bool is_key_update_due() const;
  Status update_keys_if_due();
  Status encrypt_frames();
  // Removes up to one record of plaintext from `outgoing_frames_`. Valid until the next call.
  std::string_view take_plaintext();

  // Null for an incoming connection.
  std::shared_ptr<ConnectProgress> progress_;
  FileDescriptor descriptor_;
  std::unique_ptr<TlsSession> session_;
  std::optional<DescriptorWatcher> watcher_;
  uint64_t key_update_record_count_;
  // An upper bound of the records since this side's last key update. It includes those received,
  // because a peer of release 0.2.0 replaces its key only on request.
  uint64_t record_count_ = 0;

  // Ciphertext that OpenSSL has not read. Empty outside receive_input.
  std::string_view input_;
  FrameAssembler assembler_;

  // Ciphertext, of which the first `output_offset_` bytes are sent.
  std::string output_;
  size_t output_offset_ = 0;
  uint64_t sent_byte_count_ = 0;
  // At the previous poll_send_progress, if that found a backlog.
  std::optional<uint64_t> acknowledged_byte_count_;
  // Bytes of the first outgoing frame that are encrypted, or nullopt before its header is.
  std::optional<size_t> frame_offset_;
  bool is_waiting_to_write_ = false;
};

}  // namespace reelfs
