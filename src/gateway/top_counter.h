#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

namespace reelfs::gateway {

// Finds the most frequent keys of a stream in bounded memory, with the Space-Saving algorithm of
// Metwally, Agrawal and El Abbadi. Every key with more than 1/kCapacity of the total weight is
// kept.
template <typename Key>
class TopCounter {
 public:
  static constexpr size_t kCapacity = 64;

  struct Entry {
    Key key;
    // The weight added since the key last entered the table, so never more than its true weight.
    uint64_t weight = 0;
    // An upper bound of its true weight.
    uint64_t priority = 0;
  };

  void add_weight(const Key& key, uint64_t weight) {
    auto entry = std::ranges::find(entries_, key, &Entry::key);
    if (entry == entries_.end() && entries_.size() < kCapacity) {
      entry = entries_.insert(entry, {key});
    } else if (entry == entries_.end()) {
      entry = std::ranges::min_element(entries_, {}, &Entry::priority);
      entry->key = key;
      entry->weight = 0;
    }
    entry->weight += weight;
    entry->priority += weight;
  }

  [[nodiscard]] const std::vector<Entry>& get_entries() const { return entries_; }

 private:
  std::vector<Entry> entries_;
};

}  // namespace reelfs::gateway
