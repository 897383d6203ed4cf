#pragma once

#include <map>
#include <set>

#include "metadata/usage/messages.h"
#include "runtime/event_loop.h"

namespace reelfs::metadata::usage {

// Tracks the sources of a shard that hold results of a count which their receiver lacks. A report
// passes that flag on to the receiver's total, so the count has reached every total when no shard
// has a flag, even while other changes continue.
class CountPropagation {
 public:
  void flag_source(Source source) {
    flags_[source] = ++sequence_;
    active_time_ = get_loop().get_time();
  }
  [[nodiscard]] bool is_flagged(Source source) const { return flags_.contains(source); }
  // A value that is read after this call includes the changes of all flags up to the result.
  [[nodiscard]] uint64_t get_sequence() const { return sequence_; }
  void record_acknowledgement(Source source, uint64_t sequence) {
    if (const auto flag = flags_.find(source); flag != flags_.end() && flag->second <= sequence) {
      flags_.erase(flag);
      active_time_ = get_loop().get_time();
    }
  }

  // Follows the folding of the deltas in each round. The flags are not stored, so a new leader
  // flags all `unreported` sources, as does a shard that has been counting.
  void record_round(const CountState& state, const std::set<Source>& unreported) {
    if (!flags_.empty() || counted_generation_ != state.generation)
      active_time_ = get_loop().get_time();
    std::erase_if(flags_, [&](const auto& flag) { return !unreported.contains(flag.first); });
    if (counted_generation_ == state.generation) return;
    for (const Source source : unreported) flag_source(source);
    if (state.next_inode == kEndOfInodes) counted_generation_ = state.generation;
  }

  // See CountUsageRequest.
  [[nodiscard]] bool is_finished(uint64_t generation) const {
    return counted_generation_ >= generation && flags_.empty() &&
           get_loop().get_time() - active_time_ >= kCountIdleTime;
  }

 private:
  // The sequence at which each source was last flagged.
  std::map<Source, uint64_t> flags_;
  uint64_t sequence_ = 0;
  uint64_t counted_generation_ = 0;
  TimePoint active_time_;
};

}  // namespace reelfs::metadata::usage
