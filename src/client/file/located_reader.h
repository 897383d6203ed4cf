#pragma once

#include <map>
#include <memory>

#include "client/file/file_authority.h"
#include "client/file/read_cache.h"
#include "runtime/future.h"

namespace reelfs::client {

class OpenInode;

// Reads one open file from the nodes that store its data, with one LocateDataRequest per window.
// The locations are cached like content, for one ContentGeneration.
class LocatedReader {
 public:
  // Both arguments must outlive it.
  LocatedReader(const OpenInode& inode, const FileAuthority& authority)
      : inode_(inode), authority_(authority) {}

  // Requires length <= kMaximumTransferSize.
  Task<Result<ReadResponse>> read_range(uint64_t offset, uint32_t length);

 private:
  struct Window {
    ContentGeneration generation;
    TimePoint expiry_time;
    // Without ranges if the request failed.
    Future<std::shared_ptr<const DataLocations>> locations;
  };

  Task<std::shared_ptr<const DataLocations>> get_locations(uint64_t offset);
  Task<> fetch_locations(uint64_t offset, Window window);
  [[nodiscard]] ReadRequest make_request(uint64_t offset, uint64_t length) const;

  const OpenInode& inode_;
  const FileAuthority& authority_;
  // By offset / LocateDataRequest::kWindowSize.
  std::map<uint64_t, Window> windows_;
  TaskScope scope_;
};

}  // namespace reelfs::client
