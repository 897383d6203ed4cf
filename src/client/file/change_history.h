#pragma once

#include <boost/intrusive/list.hpp>
#include <cstdint>
#include <set>

#include "base/ids.h"
#include "protocol/types.h"
#include "runtime/task.h"
#include "runtime/wait_list.h"

namespace reelfs::client {

// A change counter of a file, after which only one session has changed its content.
using BaseVersion = StrongId<struct BaseVersionTag, uint64_t>;

// Tells a session's own changes of one file from those of others. Each change advances the change
// counter, and its reply has the new value. No I/O.
class ChangeHistory {
 public:
  // Exists while a change of the session has no reply.
  class PendingChange : public boost::intrusive::list_base_hook<> {
   public:
    explicit PendingChange(ChangeHistory& history);
    PendingChange(const PendingChange&) = delete;
    PendingChange& operator=(const PendingChange&) = delete;
    ~PendingChange();

    void record_reply(const Attributes& attributes) {
      history_.add_known_change(attributes.change_counter);
    }

   private:
    friend class ChangeHistory;

    ChangeHistory& history_;
    uint64_t sequence_;
  };

  // `previous` are the newest earlier attributes, or Attributes() in the first call.
  void observe_attributes(const Attributes& previous, const Attributes& current);

  // Returns its previous result unless another session may have changed the content since then, up
  // to `change_counter`. It can wait for the changes that are pending now.
  Task<BaseVersion> obtain_base_version(uint64_t change_counter);

  void transfer_state(auto& archive);

 private:
  void add_known_change(uint64_t change_counter);
  void set_base_version(uint64_t change_counter);

  BaseVersion base_version_;
  // No other session has changed the content from base_version_ up to this counter.
  uint64_t known_counter_ = 0;
  // Such changes beyond a gap.
  std::set<uint64_t> later_counters_;
  uint64_t last_sequence_ = 0;
  boost::intrusive::list<PendingChange> pending_changes_;
  WaitList reply_waiters_;
};

}  // namespace reelfs::client
