#include "client/file/change_history.h"

namespace reelfs::client {
namespace {

// A forgotten change counts as that of another session.
constexpr size_t kMaximumLaterCounterCount = 256;

}  // namespace

ChangeHistory::PendingChange::PendingChange(ChangeHistory& history)
    : history_(history), sequence_(++history.last_sequence_) {
  history_.pending_changes_.push_back(*this);
}

ChangeHistory::PendingChange::~PendingChange() {
  history_.pending_changes_.erase(history_.pending_changes_.iterator_to(*this));
  history_.reply_waiters_.notify_all();
}

void ChangeHistory::observe_attributes(const Attributes& previous, const Attributes& current) {
  if (previous.change_counter == 0) {
    set_base_version(current.change_counter);
  } else if (current.change_counter == previous.change_counter + 1 &&
             current.size == previous.size && current.change_time != previous.change_time &&
             current.modification_time == previous.modification_time &&
             previous.modification_time <= previous.change_time) {
    // A modification advances such a time, and only a second change can restore it.
    add_known_change(current.change_counter);
  }
}

Task<BaseVersion> ChangeHistory::obtain_base_version(uint64_t change_counter) {
  const uint64_t sequence = last_sequence_;
  while (known_counter_ < change_counter && !pending_changes_.empty() &&
         pending_changes_.front().sequence_ <= sequence) {
    co_await reply_waiters_.wait();
  }
  if (known_counter_ < change_counter) set_base_version(change_counter);
  co_return base_version_;
}

void ChangeHistory::add_known_change(uint64_t change_counter) {
  later_counters_.insert(change_counter);
  later_counters_.erase(later_counters_.begin(), later_counters_.upper_bound(known_counter_));
  while (later_counters_.erase(known_counter_ + 1) > 0) ++known_counter_;
  if (later_counters_.size() > kMaximumLaterCounterCount)
    later_counters_.erase(later_counters_.begin());
}

void ChangeHistory::set_base_version(uint64_t change_counter) {
  base_version_ = BaseVersion(change_counter);
  known_counter_ = change_counter;
  add_known_change(change_counter);
}

}  // namespace reelfs::client
