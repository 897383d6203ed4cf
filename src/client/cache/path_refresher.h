#pragma once

#include <span>
#include <vector>

#include "client/client.h"
#include "protocol/lease_operations.h"

namespace reelfs::client {

class MetadataCache;

// Refresh-ahead for the directories in which a session creates files. After one has moved, this
// leases its new name and the absence of the old one. The session's next walk would otherwise wait
// for two quorum reads. See journal/performance/publish.md. After a publish, this also keeps the
// session's lease valid, since the next publish would otherwise wait three round trips for it.
class PathRefresher {
 public:
  PathRefresher(Client& client, Route& route, MetadataCache& cache)
      : client_(client), route_(route), cache_(cache) {}

  void record_create(InodeId directory, const Credentials& credentials);
  // A rename out of an output directory counts as a publish.
  void record_rename(InodeId source_directory);
  [[nodiscard]] bool is_output_directory(InodeId directory) const;
  // Must be called before the cache erases the recalled `keys`.
  void start_refreshes(std::span<const LeaseKey> keys);

 private:
  struct OutputDirectory {
    InodeId inode;
    Credentials credentials;
    TimePoint create_time;
  };

  Task<> refresh_names(InodeId directory, LookupRequest old_lookup);
  Task<> keep_lease_valid();

  Client& client_;
  Route& route_;
  MetadataCache& cache_;
  // The most recent last.
  std::vector<OutputDirectory> output_directories_;
  TimePoint renewal_end_time_;
  TaskScope renewals_;
  TaskScope refreshes_;
};

}  // namespace reelfs::client
