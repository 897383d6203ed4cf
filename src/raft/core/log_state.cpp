#include "raft/core/log_state.h"

#include <algorithm>
#include <ranges>

#include "base/check.h"
#include "base/codec.h"
#include "raft/core/limits.h"
#include "runtime/test_hooks.h"

namespace reelfs::raft {

LogState::LogState(SnapshotMetadata base, const std::vector<Entry>& entries)
    : base_(std::move(base)),
      last_index_(base_.position.index),
      commit_index_(base_.position.index) {
  for (const Entry& entry : entries) record_entry(entry);
  submitted_index_ = last_index_;
  durable_index_ = last_index_;
}

LogIndex LogState::get_acknowledged_index() const {
  return is_bug_planted("raft.acknowledge_before_sync") ? last_index_ : durable_index_;
}

LogPosition LogState::get_position(LogIndex index) const {
  REELFS_CHECK(index >= base_.position.index && index <= last_index_,
               "index={} is outside the log: base_index={} last_index={}", index,
               base_.position.index, last_index_);
  const auto later = std::ranges::upper_bound(term_starts_, index, {}, &LogPosition::index);
  return {later == term_starts_.begin() ? base_.position.term : std::prev(later)->term, index};
}

bool LogState::contains(LogPosition position) const {
  return position.index >= base_.position.index && position.index <= last_index_ &&
         get_position(position.index) == position;
}

std::optional<LogPosition> LogState::find_position_within(LogPosition limit) const {
  if (limit.index < base_.position.index || limit.term < base_.position.term) return std::nullopt;
  const auto later = std::ranges::upper_bound(term_starts_, limit.term, {}, &LogPosition::term);
  const LogIndex last =
      later == term_starts_.end() ? last_index_ : LogIndex(later->index.value - 1);
  return get_position(std::min(last, limit.index));
}

const Configuration& LogState::get_configuration() const {
  return configurations_.empty() ? base_.configuration : configurations_.back().second;
}

LogIndex LogState::get_configuration_index() const {
  return configurations_.empty() ? base_.position.index : configurations_.back().first;
}

const Configuration& LogState::get_configuration_at(LogIndex index) const {
  for (const auto& [entry_index, configuration] : std::views::reverse(configurations_)) {
    if (entry_index <= index) return configuration;
  }
  return base_.configuration;
}

SnapshotMetadata LogState::describe_prefix(LogIndex last) const {
  return {get_position(last), get_configuration_at(last)};
}

void LogState::append_entry(Entry entry) {
  REELFS_CHECK(entry.index > commit_index_, "index={} would replace an entry up to commit_index={}",
               entry.index, commit_index_);
  if (entry.index <= last_index_) {
    record_coverage("raft.truncate_log");
    truncate_after(LogIndex(entry.index.value - 1));
  }
  record_entry(entry);
  cached_byte_count_ += get_entry_size(entry);
  cache_.push_back(std::move(entry));
}

void LogState::record_entry(const Entry& entry) {
  const LogPosition last = get_last_position();
  REELFS_CHECK(entry.index == last.index.get_next() && entry.term >= last.term,
               "entry index={} term={} cannot follow index={} term={}", entry.index, entry.term,
               last.index, last.term);
  if (entry.term != last.term) term_starts_.push_back({entry.term, entry.index});
  if (entry.type == EntryType::kConfiguration) {
    Result<Configuration> configuration = decode_value<Configuration>(entry.payload);
    REELFS_CHECK(configuration.has_value(), "configuration at index={} is malformed", entry.index);
    configurations_.emplace_back(entry.index, std::move(*configuration));
  }
  last_index_ = entry.index;
}

void LogState::truncate_after(LogIndex last) {
  std::erase_if(term_starts_, [&](LogPosition start) { return start.index > last; });
  std::erase_if(configurations_, [&](const auto& change) { return change.first > last; });
  while (!cache_.empty() && cache_.back().index > last) {
    cached_byte_count_ -= get_entry_size(cache_.back());
    cache_.pop_back();
  }
  last_index_ = last;
  submitted_index_ = std::min(submitted_index_, last);
  durable_index_ = std::min(durable_index_, last);
  for (LogIndex& index : pending_writes_) index = std::min(index, last);
}

void LogState::set_base(SnapshotMetadata snapshot) {
  const LogIndex index = snapshot.position.index;
  if (index <= base_.position.index) return;
  if (!contains(snapshot.position)) truncate_after(base_.position.index);
  if (submitted_index_ < index) must_discard_entries_ = true;

  std::erase_if(term_starts_, [&](LogPosition start) { return start.index <= index; });
  std::erase_if(configurations_, [&](const auto& change) { return change.first <= index; });
  while (!cache_.empty() && cache_.front().index <= index) evict_first_entry();
  for (LogIndex* bound : {&last_index_, &submitted_index_, &durable_index_, &commit_index_}) {
    *bound = std::max(*bound, index);
  }
  base_ = std::move(snapshot);
  has_new_base_ = true;
}

LogIndex LogState::get_first_cached_index() const {
  return cache_.empty() ? last_index_.get_next() : cache_.front().index;
}

const Entry& LogState::get_cached_entry(LogIndex index) const {
  return cache_.at(index.value - get_first_cached_index().value);
}

void LogState::evict_entries(LogIndex unneeded_index) {
  if (should_force_path("raft.evict_entries")) unneeded_index = last_index_;
  while (!cache_.empty() && cache_.front().index <= durable_index_ &&
         (cache_.front().index <= unneeded_index || cached_byte_count_ > kEntryCacheByteLimit)) {
    evict_first_entry();
  }
}

void LogState::evict_first_entry() {
  cached_byte_count_ -= get_entry_size(cache_.front());
  cache_.pop_front();
}

bool LogState::has_unsubmitted_changes() const {
  return has_new_base_ || submitted_index_ < last_index_;
}

LogWrite LogState::begin_write() {
  LogWrite write;
  write.discards_entries = std::exchange(must_discard_entries_, false);
  if (std::exchange(has_new_base_, false)) write.base = base_;
  const auto entry_count = static_cast<ptrdiff_t>(last_index_.value - submitted_index_.value);
  write.entries.assign(cache_.end() - entry_count, cache_.end());
  submitted_index_ = last_index_;
  pending_writes_.push_back(last_index_);
  return write;
}

void LogState::complete_write() {
  REELFS_CHECK(!pending_writes_.empty(), "no log write is pending");
  durable_index_ = std::max(durable_index_, pending_writes_.front());
  pending_writes_.pop_front();
}

}  // namespace reelfs::raft
