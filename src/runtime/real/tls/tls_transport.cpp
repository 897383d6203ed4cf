#include "runtime/real/tls/tls_transport.h"

#include <linux/sockios.h>
#include <openssl/err.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <utility>
#include <vector>

#include "runtime/real/network/tcp_socket.h"
#include "runtime/real/real_event_loop.h"

namespace reelfs {
namespace {

constexpr size_t kTlsRecordSize = SSL3_RT_MAX_PLAIN_LENGTH;
// The most that one connection reads or writes per loop iteration. It fits the L2 cache, and takes
// about 0.1 ms, which bounds the delay of the loop's other connections.
constexpr size_t kSocketTransferSize = size_t{256} << 10;

struct TlsThreadBuffers {
  std::vector<char> input = std::vector<char>(kSocketTransferSize);
  std::vector<char> decrypted = std::vector<char>(kTlsRecordSize + sizeof(FrameHeader));
  std::string plaintext;
  // Lent to a connection until its output is sent.
  std::string output;
};

TlsThreadBuffers& get_tls_thread_buffers() {
  thread_local TlsThreadBuffers buffers;
  return buffers;
}

tl::unexpected<Error> make_tls_error() {
  return make_error(ErrorCode::kUnavailable, "TLS failed: {}", take_openssl_error());
}

bool is_socket_busy() { return errno == EAGAIN || errno == EINTR; }

}  // namespace

BIO_METHOD* TlsTransport::create_bio_method() {
  BIO_METHOD* const method = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "reelfs");
  BIO_meth_set_read_ex(method, [](BIO* bio, char* data, size_t size, size_t* read_size) {
    std::string_view& input = static_cast<TlsTransport*>(BIO_get_data(bio))->input_;
    BIO_clear_retry_flags(bio);
    *read_size = input.copy(data, size);
    input.remove_prefix(*read_size);
    if (*read_size > 0) return 1;
    BIO_set_retry_read(bio);
    return 0;
  });
  BIO_meth_set_write_ex(method, [](BIO* bio, const char* data, size_t size, size_t* written_size) {
    static_cast<TlsTransport*>(BIO_get_data(bio))->output_.append(data, size);
    *written_size = size;
    return 1;
  });
  BIO_meth_set_ctrl(method, [](BIO* /*bio*/, int command, long /*value*/, void* /*pointer*/) {
    return command == BIO_CTRL_FLUSH ? 1L : 0L;
  });
  return method;
}

void TlsTransport::attach_socket(AuthenticatedSocket socket) {
  if (is_closed()) return;
  static const BIO_METHOD* const kBioMethod = create_bio_method();
  descriptor_ = std::move(socket.descriptor);
  session_ = std::move(socket.session);
  version_ = socket.version;
  peer_identity_ = std::move(socket.peer_identity);
  if (Status status = check_peer(); !status) {
    close_with_error(std::move(status.error()));
    return;
  }
  BIO* const bio = BIO_new(kBioMethod);
  BIO_set_data(bio, this);
  BIO_set_init(bio, 1);
  SSL_set_bio(session_->ssl.get(), bio, bio);
  watcher_.emplace(RealEventLoop::get_current().get_poller(), descriptor_.get_value());
  // The handshake is evidence that the peer is alive.
  ++received_byte_count_;
  request_frames();
  flush_frames();
}

std::shared_ptr<ConnectProgress> TlsTransport::create_connect_progress() {
  progress_ = std::make_shared<ConnectProgress>();
  return progress_;
}

void TlsTransport::release_resources() {
  if (progress_) progress_->is_cancelled = true;
  watcher_.reset();
  session_.reset();
  descriptor_ = {};
  output_.clear();
  output_offset_ = 0;
}

void TlsTransport::request_frames() {
  if (!watcher_ || !is_receiving()) return;
  watcher_->wait_until_readable([this] { handle_readable_socket(); });
}

void TlsTransport::handle_readable_socket() {
  const std::shared_ptr<Transport> self = shared_from_this();
  if (Status status = receive_input(); !status) close_with_error(std::move(status.error()));
  // A read can produce output: the answer to a request for a key update.
  if (session_ && (!output_.empty() || is_key_update_due())) flush_frames();
  deliver_frames();
}

Status TlsTransport::receive_input() {
  std::vector<char>& buffer = get_tls_thread_buffers().input;
  const ssize_t size = recv(descriptor_.get_value(), buffer.data(), buffer.size(), 0);
  if (size == 0) return make_error(ErrorCode::kUnavailable, "the peer closed the connection");
  if (size < 0) return is_socket_busy() ? Status() : make_system_error("read", "the socket");
  // A client that is alive sends its requests again. Those of a dead one must not start late.
  if (peer_identity_.role != PeerRole::kNode && has_peer_closed(descriptor_))
    return make_error(ErrorCode::kUnavailable, "the peer closed the connection");
  received_byte_count_ += size;
  input_ = {buffer.data(), static_cast<size_t>(size)};
  Status status = decrypt_input();
  input_ = {};
  return status;
}

Status TlsTransport::decrypt_input() {
  const std::span<char> scratch = get_tls_thread_buffers().decrypted;
  // SSL_get_error requires an empty error queue.
  ERR_clear_error();
  while (!input_.empty() || SSL_pending(session_->ssl.get()) > 0) {
    const std::span<char> buffer = assembler_.prepare_buffer(scratch);
    size_t size = 0;
    if (SSL_read_ex(session_->ssl.get(), buffer.data(), buffer.size(), &size) != 1) {
      if (SSL_get_error(session_->ssl.get(), 0) == SSL_ERROR_WANT_READ) break;
      return make_tls_error();
    }
    ++record_count_;
    RETURN_IF_ERROR(assembler_.commit_bytes(scratch, size, incoming_frames_));
  }
  return {};
}

void TlsTransport::flush_frames() {
  if (!watcher_ || is_waiting_to_write_) return;
  if (Status status = send_output(); !status) {
    // A peer that rejects this side's certificate sends an alert, which names the cause better.
    Status input_status = receive_input();
    close_with_error(std::move(input_status ? status.error() : input_status.error()));
    return;
  }
  if (output_.empty() && outgoing_frames_.empty()) return;
  is_waiting_to_write_ = true;
  watcher_->wait_until_writable([this] {
    is_waiting_to_write_ = false;
    flush_frames();
  });
}

Status TlsTransport::send_output() {
  std::string& spare_output = get_tls_thread_buffers().output;
  if (output_.empty()) {
    output_.swap(spare_output);
    RETURN_IF_ERROR(encrypt_frames());
  }
  if (!output_.empty()) {
    const ssize_t size = send(descriptor_.get_value(), output_.data() + output_offset_,
                              output_.size() - output_offset_, MSG_NOSIGNAL);
    if (size < 0) return is_socket_busy() ? Status() : make_system_error("write", "the socket");
    sent_byte_count_ += size;
    output_offset_ += size;
    if (output_offset_ < output_.size()) return {};
  }
  output_offset_ = 0;
  output_.clear();
  if (output_.capacity() > spare_output.capacity()) output_.swap(spare_output);
  output_.shrink_to_fit();
  return {};
}

// The host of a paused peer also acknowledges data, so small requests must not count as progress.
// A backlog soon fills that peer's receive buffer.
bool TlsTransport::poll_send_progress() {
  const std::optional<uint64_t> previous_count = std::exchange(acknowledged_byte_count_, {});
  int queued_byte_count = 0;
  if (ioctl(descriptor_.get_value(), SIOCOUTQ, &queued_byte_count) != 0 ||
      std::cmp_less(queued_byte_count, kTlsRecordSize)) {
    return false;
  }
  acknowledged_byte_count_ = sent_byte_count_ - queued_byte_count;
  return previous_count && previous_count != acknowledged_byte_count_;
}

// OpenSSL refuses an update while it has read only part of a handshake message.
bool TlsTransport::is_key_update_due() const {
  return record_count_ >= key_update_record_count_ &&
         SSL_is_init_finished(session_->ssl.get()) == 1;
}

Status TlsTransport::update_keys_if_due() {
  if (!is_key_update_due()) return {};
  record_count_ = 0;
  if (SSL_key_update(session_->ssl.get(), SSL_KEY_UPDATE_REQUESTED) != 1 ||
      SSL_do_handshake(session_->ssl.get()) != 1) {
    return make_tls_error();
  }
  return {};
}

Status TlsTransport::encrypt_frames() {
  RETURN_IF_ERROR(update_keys_if_due());
  while (!outgoing_frames_.empty() && output_.size() < kSocketTransferSize) {
    const std::string_view plaintext = take_plaintext();
    size_t size = 0;
    if (SSL_write_ex(session_->ssl.get(), plaintext.data(), plaintext.size(), &size) != 1) {
      return make_tls_error();
    }
    ++record_count_;
    RETURN_IF_ERROR(update_keys_if_due());
  }
  return {};
}

std::string_view TlsTransport::take_plaintext() {
  // A record in the middle of a large frame is encrypted without a copy.
  if (frame_offset_) {
    const std::string_view run = outgoing_frames_.front().get_run(*frame_offset_);
    if (run.size() > kTlsRecordSize) {
      outgoing_byte_count_ -= kTlsRecordSize;
      *frame_offset_ += kTlsRecordSize;
      return run.substr(0, kTlsRecordSize);
    }
  }
  std::string& plaintext = get_tls_thread_buffers().plaintext;
  plaintext.clear();
  while (!outgoing_frames_.empty() && plaintext.size() + sizeof(FrameHeader) < kTlsRecordSize) {
    const SplicedString& frame = outgoing_frames_.front();
    if (!frame_offset_) {
      const FrameHeader header = encode_frame_header(frame.size());
      plaintext.append(header.data(), header.size());
      frame_offset_ = 0;
    }
    const std::string_view part =
        frame.get_run(*frame_offset_).substr(0, kTlsRecordSize - plaintext.size());
    plaintext.append(part);
    outgoing_byte_count_ -= part.size();
    *frame_offset_ += part.size();
    if (*frame_offset_ == frame.size()) {
      outgoing_frames_.pop_front();
      frame_offset_.reset();
    }
  }
  return plaintext;
}

}  // namespace reelfs
