#include "fuse/kernel/background_requests.h"

#include <linux/fuse.h>

#include <algorithm>
#include <fstream>

#include "fuse/kernel/kernel_request.h"

namespace reelfs::fuse {
namespace {

constexpr unsigned kBackgroundLimitWithoutSysfs = 256;

// Only a direct read has a lock owner, and its caller waits for it.
bool may_be_background_request(const char* request) {
  switch (parse_request_header(request).opcode) {
    case FUSE_READ:
      return (parse_request_body<fuse_read_in>(request).read_flags & FUSE_READ_LOCKOWNER) == 0;
    case FUSE_WRITE:
      return (parse_request_body<fuse_write_in>(request).write_flags & FUSE_WRITE_CACHE) != 0;
    case FUSE_RELEASE:
    case FUSE_RELEASEDIR:
      return true;
    default:
      return false;
  }
}

}  // namespace

unsigned get_background_request_limit() {
  static const unsigned kLimit = [] {
    unsigned limit = 0;
    std::ifstream("/sys/module/fuse/parameters/max_user_bgreq") >> limit;
    return limit > 0 ? limit : kBackgroundLimitWithoutSysfs;
  }();
  return kLimit;
}

BackgroundRequests::Registration::Registration(BackgroundRequests& requests) : requests_(requests) {
  if (!may_be_background_request(requests.kernel_.get_request())) return;
  sequence_ = ++requests.dispatched_count_;
  const fuse_in_header header = parse_request_header(requests.kernel_.get_request());
  if (header.opcode == FUSE_WRITE) written_node_ = KernelNodeId(header.nodeid);
  requests.unanswered_requests_.push_back(*this);
}

BackgroundRequests::Registration::~Registration() {
  if (!is_linked()) return;
  requests_.unanswered_requests_.erase(requests_.unanswered_requests_.iterator_to(*this));
  requests_.reply_waiters_.notify_all();
}

Task<Status> BackgroundRequests::wait_for_queued_requests(KernelNodeId file) {
  while (true) {
    while (unanswered_requests_.size() >= get_background_request_limit()) {
      co_await reply_waiters_.wait();
    }
    const uint64_t first_count = dispatched_count_;
    const size_t unanswered_count = unanswered_requests_.size();
    CO_RETURN_IF_ERROR(co_await kernel_.wait_for_device_queue(file));
    // If fewer requests were active at the start of that wait, the second queue was empty.
    if (unanswered_count + dispatched_count_ - first_count < get_background_request_limit()) {
      co_return Status();
    }
  }
}

Task<> BackgroundRequests::wait_for_writes(KernelNodeId node) {
  const auto is_awaited = [node, last_sequence = dispatched_count_](const Registration& request) {
    return request.written_node_ == node && request.sequence_ <= last_sequence;
  };
  while (std::ranges::any_of(unanswered_requests_, is_awaited)) co_await reply_waiters_.wait();
}

}  // namespace reelfs::fuse
