#pragma once

#include <span>
#include <vector>

#include "client/client.h"
#include "protocol/lease_operations.h"

namespace reelfs::client {

class MetadataCache;

// Refresh-ahead for the directories in which a session creates files. After one has moved, this
// leases its new name and the absence of the old one. The session's next walk would otherwise wait
// for two quorum reads. See journal/performance/publish.md.
class PathRefresher {
 public:
  PathRefresher(Client& client, Route& route, MetadataCache& cache)
      : client_(client), route_(route), cache_(cache) {}

  void record_create(InodeId directory, const Credentials& credentials);
  // Must be called before the cache erases the recalled `keys`.
  void start_refreshes(std::span<const LeaseKey> keys);

 private:
  struct OutputDirectory {
    InodeId inode;
    Credentials credentials;
    TimePoint create_time;
  };

  Task<> refresh_names(InodeId directory, LookupRequest old_lookup);

  Client& client_;
  Route& route_;
  MetadataCache& cache_;
  // The most recent last.
  std::vector<OutputDirectory> output_directories_;
  TaskScope refreshes_;
};

}  // namespace reelfs::client
