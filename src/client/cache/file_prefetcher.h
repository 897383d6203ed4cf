#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <deque>
#include <string>

#include "client/cache/prefetch_throttle.h"
#include "client/client.h"
#include "protocol/data_operations.h"
#include "runtime/future.h"
#include "runtime/task_scope.h"

namespace reelfs::client {

class MetadataCache;

// Read-ahead across small files. A launch opens many files of one extension, such as libraries or
// bytecode. After two of them during a burst of cache misses, this opens and reads others of that
// extension with concurrent requests: first their siblings, then those in the directories whose
// listings were leased recently. See journal/performance/first-task.md.
class FilePrefetcher {
 public:
  static constexpr uint64_t kMaximumFileSize = ReadCache::kMaximumWholeReadSize;
  // A file costs one credit, and one more for each kBytesPerCredit of its size.
  static constexpr uint64_t kBytesPerCredit = 8 << 10;
  // Limits the cost of the files that were fetched within kRetention and have not been opened.
  static constexpr int kMaximumUnusedCost = 1024;
  static constexpr Duration kRetention = 10s;

  FilePrefetcher(Client& client, Route& route, MetadataCache& cache, PrefetchThrottle& throttle)
      : client_(client), route_(route), cache_(cache), throttle_(throttle) {}

  // The cache has stored all entries of `directory`, with their attributes.
  void record_listing(InodeId directory);
  // The cluster has answered `request`, which has opened a file with `attributes`.
  void record_open_miss(const OpenRequest& request, const Attributes& attributes);
  // The cache has answered `request`. `attributes` must be current. Returns the file's content if
  // it was prefetched and is too large for an OpenResponse.
  std::optional<Bytes> record_open_hit(const OpenRequest& request, const Attributes& attributes);
  // Stops waiting if the fetch is slow.
  Task<> wait_for_fetch(InodeId file);

 private:
  struct Fetch {
    int cost = 0;
    Future<bool> completion;
    TimePoint wait_deadline;
    std::optional<Bytes> content;
    // From before `content` was read. An equal counter afterwards proves that it is current.
    decltype(Attributes::change_counter) change_counter{};
  };

  struct ExtensionUsage {
    size_t open_count = 0;
    // Those in which such a file was opened.
    absl::flat_hash_set<InodeId> directories;
  };

  // What is learned during a burst, and forgotten after it.
  struct Burst {
    // Supplies the session and the credentials.
    OpenRequest last_open;
    absl::flat_hash_map<std::string, ExtensionUsage> extensions;
    std::deque<InodeId> sibling_queue;
    // Of the directories in which no such file was opened. It may use half of kMaximumUnusedCost.
    std::deque<InodeId> speculative_queue;
    int credits = 0;
  };

  // Returns false outside a burst.
  bool refresh_burst();
  void record_open(const OpenRequest& request, const Attributes& attributes, int credits);
  void queue_siblings(const Attributes& file, std::string_view extension);
  void queue_listed_files(InodeId directory, std::string_view extension);
  // Returns the files of `directory` with `extension`, in the order of its cached listing.
  [[nodiscard]] std::vector<InodeId> list_files(InodeId directory,
                                                std::string_view extension) const;
  void start_queued_fetches();
  Task<> fetch_file(OpenRequest request, std::shared_ptr<Fetch> fetch);
  Task<> read_content(const OpenRequest& request, Fetch& fetch);

  Client& client_;
  Route& route_;
  MetadataCache& cache_;
  PrefetchThrottle& throttle_;
  // The most recent is last.
  std::deque<InodeId> listed_directories_;
  Burst burst_;
  uint64_t burst_number_ = 0;
  // Running, or finished and not opened since.
  absl::flat_hash_map<InodeId, std::shared_ptr<Fetch>> fetches_;
  int unused_cost_ = 0;
  size_t running_count_ = 0;
  TaskScope tasks_;
};

}  // namespace reelfs::client
