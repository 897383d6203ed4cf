#pragma once

#include <cstdint>
#include <list>
#include <set>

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
  struct CreateRecord {
    // The latest when the create was first sent.
    ReceivedRound round;
    InodeId directory;
  };

 public:
  // Exists while a request may open an inode whose id the session does not know yet.
  class PendingCreate {
   public:
    PendingCreate(ReportTracker& tracker, InodeId directory)
        : tracker_(tracker),
          position_(tracker.pending_creates_.insert(tracker.pending_creates_.end(),
                                                    CreateRecord{tracker.latest_, directory})) {}
    PendingCreate(const PendingCreate&) = delete;
    PendingCreate& operator=(const PendingCreate&) = delete;
    ~PendingCreate() { tracker_.pending_creates_.erase(position_); }

   private:
    ReportTracker& tracker_;
    std::list<CreateRecord>::iterator position_;
  };

  void receive_round(ReportRound round) {
    if (round != latest_.round) latest_ = {round, latest_.count.get_next()};
  }
  // Returns a keep-alive with its round and held directories. Its held inodes are collected in the
  // same callback. If it cannot hold the directories of the creates that precede the latest round,
  // it has the round of the oldest one.
  KeepAliveRequest begin_report() {
    std::set<InodeId> directories;
    for (const CreateRecord& create : pending_creates_) {
      if (create.round.count < latest_.count) directories.insert(create.directory);
    }
    ReceivedRound reported = latest_;
    if (directories.size() > KeepAliveRequest::kMaximumHeldDirectoryCount) {
      reported = pending_creates_.front().round;
      directories.clear();
    }
    reported_count_ = std::max(reported_count_, reported.count);
    return {.round = reported.round, .held_directories = {directories.begin(), directories.end()}};
  }

  [[nodiscard]] size_t get_pending_create_count() const { return pending_creates_.size(); }
  [[nodiscard]] RoundCount get_round_count() const { return latest_.count; }
  // True if an inode that had a link at some time after get_round_count() returned `count` cannot
  // have been reclaimed: no round that began after its unlink has been reported.
  [[nodiscard]] bool is_still_protected(RoundCount count) const { return reported_count_ <= count; }

  void transfer_state(auto& archive);

 private:
  ReceivedRound latest_;
  RoundCount reported_count_;
  // Oldest first.
  std::list<CreateRecord> pending_creates_;
};

}  // namespace reelfs::client
