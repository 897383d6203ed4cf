// Tells clients which nodes to read from. See journal/performance/large-frames.md.
#pragma once

#include <array>
#include <vector>

#include "metadata/file/messages.h"
#include "topology/shard_router.h"

namespace reelfs::gateway {

// Detects the data that many sessions read. Sessions are spread evenly over all gateways, so each
// reader that one gateway sees stands for as many as there are gateways.
class RecentReaders {
 public:
  static constexpr size_t kDirectReaderCount = 2;
  static constexpr Duration kPeriod = 10s;

  // Returns true if kDirectReaderCount other sessions have located the window at `offset` earlier
  // in its current period.
  bool record_reader(InodeId inode, uint64_t offset, SessionId session);

 private:
  static constexpr size_t kEntryCount = 1024;

  struct Entry {
    InodeId inode;
    uint64_t offset = 0;
    TimePoint end_time;
    std::array<std::optional<SessionId>, kDirectReaderCount> sessions;
  };

  // Indexed by a hash. A collision replaces the entry.
  std::vector<Entry> entries_;
};

// Hot data gets no holders, so that its readers use the caches of all nodes.
[[nodiscard]] DataLocations make_data_locations(ShardRouter& router, SessionId session,
                                                metadata::file::FileLayout layout, bool is_hot);
// Returns the extent that holds exactly the range of `request`.
Result<metadata::file::Extent> verify_read_ticket(const ClusterMap& map, SessionId session,
                                                  const ReadRequest& request);

}  // namespace reelfs::gateway
