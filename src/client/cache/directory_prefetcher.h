#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <deque>

#include "client/cache/prefetch_throttle.h"
#include "protocol/export_operations.h"
#include "protocol/namespace_operations.h"
#include "runtime/event_loop.h"
#include "runtime/future.h"
#include "runtime/task_scope.h"

namespace reelfs::client {

class MetadataCache;

// Read-ahead for the namespace. During a burst of cache misses, such as a launch or a tree walk, it
// leases whole small directories and the trees below them with concurrent requests. It starts only
// at a directory whose content the session uses, and or at the siblings of several directories
// that paths cross. It only fills the cache, so it changes no answer. See
// journal/performance/cold-launch.md.
class DirectoryPrefetcher {
 public:
  DirectoryPrefetcher(MetadataCache& cache, PrefetchThrottle& throttle)
      : cache_(cache), throttle_(throttle) {}

  // The cluster has answered `request`. `type` is absent if the name does not exist.
  void record_lookup_miss(const LookupRequest& request, std::optional<FileType> type);
  // The cache lacks the first page of `request.directory`.
  void record_listing_miss(const ReadDirectoryRequest& request);
  // The cache has answered a lookup in `directory`, or its listing.
  void record_hit(InodeId directory);
  // Called when the directory's cached entries are dropped.
  void forget_directory(InodeId directory);

  // Returns the listing capability that a fetch of `request.directory` has obtained, or
  // Capability(). After the first call, every fetch requests one.
  Task<Capability> take_listing_capability(OpenDirectoryRequest request);

  // Starts the fetch of `directory` if it is queued. Returns false if it is not being fetched.
  // Stops waiting if the fetch is slow, as it is when the shard of a subdirectory is unavailable.
  Task<bool> wait_for_fetch(InodeId directory);

 private:
  struct Target {
    Credentials credentials;
    InodeId directory;
    // The directory's name, if that is to be leased too.
    std::optional<EntryName> entry;
    // The distance from the directory that the session has used.
    int depth = 0;
    // Set in and below the members of a collection that the session has not listed.
    bool is_speculative = false;
  };

  struct Fetch {
    Future<bool> completion;
    TimePoint wait_deadline;
  };

  enum class MissKind : uint8_t { kAbsentName, kSubdirectory };

  // Returns the number of recent misses of that kind in `directory`, including this one.
  uint32_t count_miss(InodeId directory, MissKind kind);
  void record_subdirectory_miss(const Target& parent);
  // Has an effect once the listing of `parent` is cached, and enough of its members were missed.
  void try_queue_collection(const Target& parent);
  bool try_start_fetch(Target target);
  void start_queued_fetches();
  Task<> resume_queued_fetches();
  Task<> fetch_directory(Target target);
  Task<> fetch_entries(const Target& target);
  Task<> fetch_listing_capability(const Target& target);
  void queue_subdirectories(const Target& parent, size_t width_limit);
  Task<> fetch_symlink_targets(InodeId directory);
  // Returns the cached entries of `type`, or none if there are more than `count_limit`.
  [[nodiscard]] std::vector<DirectoryEntry> list_entries(InodeId directory, FileType type,
                                                         size_t count_limit) const;

  MetadataCache& cache_;
  PrefetchThrottle& throttle_;
  absl::flat_hash_map<std::pair<InodeId, MissKind>, uint32_t> miss_counts_;
  // Those whose members were queued since miss_counts_ was cleared.
  absl::flat_hash_set<InodeId> queued_collections_;
  TimePoint miss_counts_expiry_;
  // Fetched, unreadable or too large.
  absl::flat_hash_set<InodeId> attempted_directories_;
  // Fetched, and without a hit since.
  absl::flat_hash_set<InodeId> unused_directories_;
  bool needs_listing_capabilities_ = false;
  // Of a subset of attempted_directories_.
  absl::flat_hash_map<InodeId, Capability> listing_capabilities_;
  // In depth-first order, which is that of a tree walk.
  std::deque<Target> queue_;
  // In breadth-first order, because a launch searches every package before it enters one. It
  // waits for queue_ and for spare credits, until the burst with speculative_burst_number_ ends.
  std::deque<Target> speculative_queue_;
  uint64_t speculative_burst_number_ = 0;
  // The collections whose listings were fetched in order to find their members, until those are
  // queued. A subset of attempted_directories_.
  absl::flat_hash_set<InodeId> pending_collections_;
  absl::flat_hash_map<InodeId, Fetch> fetches_;
  TaskScope tasks_;
};

}  // namespace reelfs::client
