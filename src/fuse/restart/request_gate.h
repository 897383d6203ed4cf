// Brings a busy mount to an instant at which it serves no request. During a drain, new requests are
// deferred, and the successor answers them. The caller of a deferred request can hold a lock of the
// kernel that a running operation needs, so they are dispatched whenever the drain stalls. The
// kernel therefore sees only a slow daemon. See journal/design/mount-restart.md.
#pragma once

#include <boost/intrusive/list.hpp>
#include <functional>
#include <string>
#include <string_view>
#include <vector>

#include "client/file/open_file.h"
#include "runtime/task_scope.h"

namespace reelfs::fuse {

class KernelConnection;

// All requests are in the kernel's format.
class RequestGate {
 public:
  // Makes a drain interrupt a blocking lock request, which must then be passed to repeat_request.
  class LockWait : public boost::intrusive::list_base_hook<
                       boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
   public:
    LockWait(RequestGate& gate, client::Interruption& interruption);

   private:
    friend class RequestGate;

    client::Interruption& interruption_;
  };

  explicit RequestGate(KernelConnection& kernel) : kernel_(kernel) {}

  // Returns false if the caller must dispatch `request`. It can dispatch others.
  bool try_defer_request(std::string_view request);
  // Dispatches `request` again, which has had no reply and no effect.
  void repeat_request(std::string request);

  // Defers requests until the kernel connection is idle and `is_idle` returns true. It then returns
  // true without another suspension. end_drain must follow unless a successor has taken over.
  Task<bool> drain_requests(std::function<bool()> is_idle, Duration timeout);
  // Dispatches the deferred requests.
  void end_drain();

  void transfer_state(auto& archive);

 private:
  void dispatch_requests(bool (*is_selected)(uint32_t opcode));
  Task<> dispatch_unless_draining();

  KernelConnection& kernel_;
  bool is_draining_ = false;
  // In the order of their arrival.
  std::vector<std::string> deferred_requests_;
  boost::intrusive::list<LockWait, boost::intrusive::constant_time_size<false>> lock_waits_;
  TaskScope scope_;
};

}  // namespace reelfs::fuse
