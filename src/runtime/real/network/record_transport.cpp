#include "runtime/real/network/record_transport.h"

#include <sys/socket.h>
#include <sys/uio.h>

#include <span>
#include <vector>

#include "runtime/real/network/io_vectors.h"
#include "runtime/real/real_event_loop.h"

namespace reelfs {
namespace {

// Both bound the time for which one connection delays the others of its loop.
constexpr size_t kRecordInputSize = size_t{256} << 10;
constexpr size_t kRecordsPerWrite = 128;

}  // namespace

void RecordTransport::attach_socket(FileDescriptor socket) {
  descriptor_ = std::move(socket);
  watcher_.emplace(RealEventLoop::get_current().get_poller(), descriptor_.get_value());
}

void RecordTransport::release_resources() {
  watcher_.reset();
  descriptor_ = {};
}

void RecordTransport::request_frames() {
  if (!watcher_ || !is_receiving()) return;
  watcher_->wait_until_readable([this] {
    const std::shared_ptr<Transport> self = shared_from_this();
    if (Status status = receive_input(); !status) close_with_error(std::move(status.error()));
    deliver_frames();
  });
}

Status RecordTransport::receive_input() {
  thread_local std::vector<char> buffer(kRecordInputSize);
  const ssize_t size = recv(descriptor_.get_value(), buffer.data(), buffer.size(), 0);
  if (size == 0) return make_error(ErrorCode::kUnavailable, "the peer closed the connection");
  if (size < 0) return errno == EAGAIN ? Status() : make_system_error("read", "the socket");
  received_byte_count_ += size;
  return assembler_.append_input({buffer.data(), static_cast<size_t>(size)}, incoming_frames_);
}

void RecordTransport::flush_frames() {
  if (is_waiting_to_write_ || outgoing_frames_.empty()) return;
  if (Status status = send_output(); !status) close_with_error(std::move(status.error()));
  if (outgoing_frames_.empty()) return;
  is_waiting_to_write_ = true;
  watcher_->wait_until_writable([this] {
    is_waiting_to_write_ = false;
    flush_frames();
  });
}

Status RecordTransport::send_output() {
  std::array<RecordMark, kRecordsPerWrite> marks;
  std::array<iovec, 2 * kRecordsPerWrite> buffers;
  const size_t record_count = std::min(outgoing_frames_.size(), kRecordsPerWrite);
  for (size_t index = 0; index < record_count; ++index) {
    std::string& record = outgoing_frames_[index].flatten_text();
    marks[index] = encode_record_mark(record.size());
    buffers[2 * index] = {marks[index].data(), sizeof(RecordMark)};
    buffers[(2 * index) + 1] = {record.data(), record.size()};
  }
  const std::span<iovec> unsent =
      skip_written_bytes(std::span(buffers).first(2 * record_count), sent_byte_count_);
  const msghdr message{.msg_iov = unsent.data(), .msg_iovlen = unsent.size()};
  const ssize_t size = sendmsg(descriptor_.get_value(), &message, MSG_NOSIGNAL);
  if (size < 0) return errno == EAGAIN ? Status() : make_system_error("write", "the socket");
  sent_byte_count_ += size;
  while (!outgoing_frames_.empty() &&
         sent_byte_count_ >= sizeof(RecordMark) + outgoing_frames_.front().size()) {
    sent_byte_count_ -= sizeof(RecordMark) + outgoing_frames_.front().size();
    outgoing_byte_count_ -= outgoing_frames_.front().size();
    outgoing_frames_.pop_front();
  }
  return {};
}

}  // namespace reelfs
