#pragma once

#include <deque>
#include <memory>

#include "raft/core/messages.h"
#include "raft/host.h"
#include "runtime/event_loop.h"
#include "runtime/wait_list.h"

namespace reelfs::raft {

// The tasks that wait for the ReadIndex rounds of one leadership.
class ReadWaiters {
 public:
  // Shared with the waiting tasks, which may resume after the replica is gone.
  struct Round {
    ReadRound id;
    TimePoint start_time = get_loop().get_time();
    bool is_confirmed = false;
    WaitList waiters;
  };

  // Requires that `id` never decreases.
  std::shared_ptr<Round> join_round(ReadRound id) {
    if (rounds_.empty() || rounds_.back()->id != id) {
      rounds_.push_back(std::make_shared<Round>());
      rounds_.back()->id = id;
    }
    return rounds_.back();
  }
  void confirm_rounds(ReadRound last, ReadRoundTimes& times) {
    for (; !rounds_.empty() && rounds_.front()->id <= last; rounds_.pop_front()) {
      times.total_time += get_loop().get_time() - rounds_.front()->start_time;
      ++times.round_count;
      rounds_.front()->is_confirmed = true;
      rounds_.front()->waiters.notify_all();
    }
  }
  void fail_rounds() {
    for (const std::shared_ptr<Round>& round : rounds_) round->waiters.notify_all();
    rounds_.clear();
  }

 private:
  std::deque<std::shared_ptr<Round>> rounds_;
};

}  // namespace reelfs::raft
