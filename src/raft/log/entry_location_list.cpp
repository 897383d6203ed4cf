#include "raft/log/entry_location_list.h"

#include <algorithm>

namespace reelfs::raft {

void EntryLocationList::append_location(const EntryLocation& location) {
  const LogIndex next_index(first_index_.value + payloads_.size());
  if (location.index <= first_index_ || location.index > next_index) {
    runs_.clear();
    payloads_.clear();
    first_index_ = location.index;
  } else if (location.index < next_index) {
    erase_from(location.index);
  }
  if (runs_.empty() || runs_.back().term != location.term ||
      runs_.back().segment != location.segment || runs_.back().type != location.type) {
    runs_.push_back({.term = location.term, .segment = location.segment, .type = location.type});
  }
  runs_.back().last_index = location.index;
  payloads_.push_back({location.payload_offset, location.payload_size, location.payload_checksum});
}

void EntryLocationList::erase_through(LogIndex last) {
  while (!runs_.empty() && runs_.front().last_index <= last) runs_.pop_front();
  for (; !payloads_.empty() && first_index_ <= last; first_index_ = first_index_.get_next()) {
    payloads_.pop_front();
  }
}

std::vector<EntryLocation> EntryLocationList::copy_range(LogIndex first, LogIndex last,
                                                         size_t byte_limit) const {
  std::vector<EntryLocation> locations;
  size_t byte_count = 0;
  LogIndex index = std::max(first, first_index_);
  auto run = std::ranges::lower_bound(runs_, index, {}, &Run::last_index);
  for (; run != runs_.end() && index <= last; index = index.get_next()) {
    const Payload& payload = payloads_[index.value - first_index_.value];
    locations.push_back({index, run->term, run->segment, payload.offset, payload.size,
                         payload.checksum, run->type});
    byte_count += payload.size;
    if (byte_count >= byte_limit) break;
    if (index == run->last_index) ++run;
  }
  return locations;
}

LogIndex EntryLocationList::find_last_index_before(SegmentNumber segment) const {
  const auto end = std::ranges::lower_bound(runs_, segment, {}, &Run::segment);
  return end == runs_.begin() ? LogIndex() : std::prev(end)->last_index;
}

// Requires that the list contains `first` and its predecessor.
void EntryLocationList::erase_from(LogIndex first) {
  const LogIndex last_kept(first.value - 1);
  const auto last_run = std::ranges::lower_bound(runs_, last_kept, {}, &Run::last_index);
  last_run->last_index = last_kept;
  runs_.erase(std::next(last_run), runs_.end());
  payloads_.resize(first.value - first_index_.value);
}

}  // namespace reelfs::raft
