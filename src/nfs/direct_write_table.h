#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>
#include <mutex>
#include <optional>

#include "protocol/nfs_types.h"
#include "protocol/types.h"

namespace reelfs::nfs {

// The last direct writes of one node's clients. Linux requests no attributes with such a write, so
// it takes an earlier reply with a change attribute for a later one, and lowers the size.
// Thread-safe.
class DirectWriteTable {
 public:
  struct Entry {
    NfsStateId state;
    uint64_t change_counter = 0;
  };

  // The write counts as running while the caller keeps the result.
  [[nodiscard]] std::shared_ptr<Entry> start_write(SessionId client, const NfsStateId& state);
  void record_change_counter(Entry& entry, uint64_t change_counter);
  // Returns the state of the last write, if one is running or `attributes` have no later change.
  [[nodiscard]] std::optional<NfsStateId> find_write_state(SessionId client,
                                                           const Attributes& attributes) const;
  // Does nothing if a write with another state has started since.
  void erase_write_state(SessionId client, const NfsStateId& state);

 private:
  mutable std::mutex mutex_;
  absl::flat_hash_map<std::pair<SessionId, InodeId>, std::shared_ptr<Entry>> entries_;
};

}  // namespace reelfs::nfs
