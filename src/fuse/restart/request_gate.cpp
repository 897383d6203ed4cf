#include "fuse/restart/request_gate.h"

#include <unistd.h>

#include <algorithm>
#include <csignal>

#include "fuse/kernel/kernel_connection.h"
#include "fuse/kernel/kernel_request.h"

namespace reelfs::fuse {
namespace {

constexpr Duration kDrainPollInterval = 1ms;
// For how long no worker may finish before the data requests are dispatched, and before all are.
constexpr Duration kDataStallTimeout = 2ms;
constexpr Duration kWorkerStallTimeout = 20ms;
// An operation that waits for a server looks like one that waits for a caller, so this doubles.
constexpr Duration kFirstDeferralTimeout = 100ms;
constexpr Duration kMaximumDeferralTimeout = 2s;

// These lock pages, and KernelConnection::wait_for_device_queue depends on their order. Any other
// request could also have been sent later, by a preempted caller.
bool is_data_opcode(uint32_t opcode) {
  return opcode == FUSE_READ || opcode == FUSE_WRITE || opcode == FUSE_RELEASE ||
         opcode == FUSE_RELEASEDIR || opcode == FUSE_NOTIFY_REPLY;
}

bool is_any_opcode(uint32_t /*opcode*/) { return true; }

bool is_thread_of_daemon(uint32_t thread_id) {
  return thread_id != 0 && tgkill(getpid(), static_cast<pid_t>(thread_id), 0) == 0;
}

uint64_t parse_request_id(const std::string& request) {
  return parse_request_header(request.data()).unique;
}

bool interrupts_any_request(const std::string& request, const std::vector<std::string>& others) {
  return parse_request_header(request.data()).opcode == FUSE_INTERRUPT &&
         std::ranges::count(others, parse_request_body<fuse_interrupt_in>(request.data()).unique,
                            parse_request_id) > 0;
}

}  // namespace

RequestGate::LockWait::LockWait(RequestGate& gate, client::Interruption& interruption)
    : interruption_(interruption) {
  gate.lock_waits_.push_back(*this);
  if (gate.is_draining_) interruption.request_interruption();
}

bool RequestGate::try_defer_request(std::string_view request) {
  if (!is_draining_ && deferred_requests_.empty()) return false;
  const fuse_in_header header = parse_request_header(request.data());
  if (header.opcode == FUSE_FORGET || header.opcode == FUSE_BATCH_FORGET) return false;
  const bool is_awaited = header.opcode == FUSE_NOTIFY_REPLY || is_thread_of_daemon(header.pid);
  if (is_awaited && !is_data_opcode(header.opcode)) return false;
  deferred_requests_.emplace_back(request);
  if (is_awaited) dispatch_requests(is_data_opcode);
  return true;
}

// It precedes its INTERRUPT, whose id is one higher, and later requests for the lock.
void RequestGate::repeat_request(std::string request) {
  const uint64_t id = parse_request_id(request);
  const auto position = std::ranges::find_if(
      deferred_requests_, [id](const std::string& other) { return parse_request_id(other) > id; });
  deferred_requests_.insert(position, std::move(request));
  if (!is_draining_) scope_.spawn_task(dispatch_unless_draining());
}

Task<> RequestGate::dispatch_unless_draining() {
  // The caller can be within a dispatch.
  co_await sleep_for(Duration());
  if (!is_draining_) dispatch_requests(is_any_opcode);
}

Task<bool> RequestGate::drain_requests(std::function<bool()> is_idle, Duration timeout) {
  is_draining_ = true;
  for (LockWait& wait : lock_waits_) wait.interruption_.request_interruption();
  const TimePoint start_time = get_loop().get_time();
  TimePoint dispatch_time = start_time;
  TimePoint progress_time = start_time;
  Duration deferral_timeout = kFirstDeferralTimeout;
  while (!is_idle() || !kernel_.is_idle()) {
    const uint64_t finished_count = kernel_.get_finished_work_count();
    co_await sleep_for(kDrainPollInterval);
    const TimePoint now = get_loop().get_time();
    if (now - start_time > timeout) co_return false;
    if (kernel_.is_idle() || kernel_.get_finished_work_count() != finished_count)
      progress_time = now;
    const bool is_overdue = now - dispatch_time >= deferral_timeout;
    if (is_overdue || now - progress_time >= kWorkerStallTimeout) {
      if (is_idle() && kernel_.is_idle()) break;
      if (is_overdue) deferral_timeout = std::min(2 * deferral_timeout, kMaximumDeferralTimeout);
      dispatch_time = progress_time = now;
      dispatch_requests(is_any_opcode);
    } else if (now - progress_time >= kDataStallTimeout) {
      dispatch_requests(is_data_opcode);
    }
  }
  co_return true;
}

void RequestGate::end_drain() {
  is_draining_ = false;
  dispatch_requests(is_any_opcode);
}

void RequestGate::dispatch_requests(bool (*is_selected)(uint32_t opcode)) {
  std::vector<std::string> selected_requests;
  for (std::string& request : std::exchange(deferred_requests_, {})) {
    const uint32_t opcode = parse_request_header(request.data()).opcode;
    (is_selected(opcode) ? selected_requests : deferred_requests_).push_back(std::move(request));
  }
  for (std::string& request : selected_requests) {
    // libfuse would keep the INTERRUPT of a request that is deferred again, and no successor would
    // get it.
    if (interrupts_any_request(request, deferred_requests_)) {
      deferred_requests_.push_back(std::move(request));
    } else {
      kernel_.dispatch_saved_request(request);
    }
  }
}

}  // namespace reelfs::fuse
