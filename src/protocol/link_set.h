#pragma once

#include <absl/container/flat_hash_map.h>

#include <utility>

#include "protocol/types.h"

namespace reelfs {

// A set of (inode, link) pairs, as one bitmap per block of 64 consecutive inode numbers. It ignores
// the replacement flag.
class LinkSet {
 public:
  // The table then has 2^21 slots, which occupy 50 MiB.
  static constexpr size_t kDefaultBlockLimit = 1'800'000;

  explicit LinkSet(size_t block_limit = kDefaultBlockLimit) : block_limit_(block_limit) {}

  // Returns false if the pair is in the set. A pair that needs a block beyond the limit is not
  // stored, so it is never mistaken for a duplicate.
  bool insert_link(InodeId inode, LinkId link);
  [[nodiscard]] bool contains_link(InodeId inode, LinkId link) const;
  [[nodiscard]] size_t get_block_count() const { return blocks_.size(); }
  void clear_links() { blocks_.clear(); }

  void transfer_state(auto& archive);

 private:
  size_t block_limit_;
  absl::flat_hash_map<std::pair<uint64_t, LinkId>, uint64_t> blocks_;
};

}  // namespace reelfs
