#pragma once

#include <cstdint>
#include <list>

#include "protocol/session_operations.h"

namespace reelfs::client {

// The number of report rounds that a session had received at some instant.
using RoundCount = StrongId<struct RoundCountTag, uint64_t>;

// Decides which round a keep-alive may assert (see KeepAliveRequest). Performs no I/O.
class ReportTracker {
  struct ReceivedRound {
    ReportRound round;
    RoundCount count;
  };

 public:
  // Exists while a request may open an inode whose id the session does not know yet. No round
  // that is received meanwhile is reported.
  class PendingCreate {
   public:
    explicit PendingCreate(ReportTracker& tracker)
        : tracker_(tracker),
          position_(
              tracker.pending_creates_.insert(tracker.pending_creates_.end(), tracker.latest_)) {}
    PendingCreate(const PendingCreate&) = delete;
    PendingCreate& operator=(const PendingCreate&) = delete;
    ~PendingCreate() { tracker_.pending_creates_.erase(position_); }

   private:
    ReportTracker& tracker_;
    std::list<ReceivedRound>::iterator position_;
  };

  void receive_round(ReportRound round) {
    if (round != latest_.round) latest_ = {round, latest_.count.get_next()};
  }
  // Returns the round for a keep-alive whose held inodes are collected in the same callback.
  ReportRound begin_report() {
    const ReceivedRound reported = pending_creates_.empty() ? latest_ : pending_creates_.front();
    reported_count_ = reported.count;
    return reported.round;
  }

  [[nodiscard]] RoundCount get_round_count() const { return latest_.count; }
  // True if an inode that had a link at some time after get_round_count() returned `count` cannot
  // have been reclaimed: no round that began after its unlink has been reported.
  [[nodiscard]] bool is_still_protected(RoundCount count) const { return reported_count_ <= count; }

 private:
  ReceivedRound latest_;
  RoundCount reported_count_;
  // The latest round when each pending create was first sent, oldest first.
  std::list<ReceivedRound> pending_creates_;
};

}  // namespace reelfs::client
