#pragma once

#include "chunk/erasure/fragment_format.h"
#include "chunk/options.h"
#include "chunk/peers.h"
#include "runtime/adaptive_timeout.h"

namespace reelfs::chunk {

// What the sources of one range have answered.
struct ReadAnswers {
  // A copy has index 0.
  FragmentMap parts;
  std::vector<StoredChunk> missing_sources;
  // The sources that may have their part, but did not answer.
  std::vector<StoredChunk> silent_sources;
  Error silence_cause;
  bool has_damaged_source = false;
};

// Reads the same range from as few disks as possible.
class HolderReader {
 public:
  HolderReader(const Peers& peers, const ClientOptions& options)
      : peers_(peers), options_(options) {}

  // Returns the members and the leaving members that should have `chunk`, which is not a stripe.
  [[nodiscard]] std::vector<StoredChunk> list_sources(const ChunkReference& chunk) const;
  // False if the node is unreachable or the disk is faulty.
  [[nodiscard]] bool is_healthy(const StoredChunk& source) const;

  // Reads until `answers` has `part_count` parts or every source has failed. Starts with healthy,
  // local and idle sources, and asks another after a failure or the hedge delay.
  Task<> read_parts(std::vector<StoredChunk> sources, uint32_t offset, uint32_t length,
                    size_t part_count, ReadAnswers& answers);

 private:
  struct Read;

  [[nodiscard]] rpc::Channel& get_channel(StorageTarget target) const;
  // True if this is a repair, `source` is lost, and its group has enough other members. A chunk
  // that needs `source` then counts as missing, so that the repair continues with the others.
  [[nodiscard]] bool is_dispensable(const StoredChunk& source) const;
  void order_sources(std::vector<StoredChunk>& sources);
  Task<> call_source(StoredChunk source, Read& read);

  const Peers& peers_;
  const ClientOptions options_;
  // Shared with the calls, which may be cancelled after this object is destroyed.
  std::shared_ptr<std::map<StorageTarget, size_t>> outstanding_counts_ =
      std::make_shared<std::map<StorageTarget, size_t>>();
  // The smoothed time of a repair read. Only that shows how many other nodes read from a source.
  std::map<StorageTarget, Duration> repair_latencies_;
  std::map<StorageTarget, AdaptiveTimeout> timeouts_;
};

}  // namespace reelfs::chunk
