#pragma once

#include "chunk/client/holder_reader.h"

namespace reelfs::chunk {

// Returns the concatenation of what `reads` return, which run concurrently, or their first error.
Task<Result<Bytes>> concatenate_reads(std::vector<Task<Result<Bytes>>> reads);

// Reads copies and fragments, without a cache. A fragment that its holder does not return is
// decoded from others. A holder repairs damage by itself; one that lacks its part can be sent a
// hint. The errors are those of ChunkClient::read_chunk.
class ChunkReader {
 public:
  enum class RepairHints : uint8_t { kSend, kOmit };

  ChunkReader(const Peers& peers, const ClientOptions& options, RepairHints repair_hints)
      : peers_(peers), options_(options), repair_hints_(repair_hints), holders_(peers, options) {}

  // Reads part of a replicated chunk or of the payload of a fragment.
  Task<Result<Bytes>> read_range(ChunkReference chunk, uint32_t offset, uint32_t length);
  // Returns what the holder of a replicated chunk or of a fragment stores. A fragment is verified
  // against the checksum that the other fragments record.
  Task<Result<Bytes>> read_stored_chunk(ChunkReference chunk);
  [[nodiscard]] uint64_t get_decoded_bytes() const { return decoded_bytes_; }

 private:
  // Rebuilds a fragment block by block, if too few of its siblings are wholly intact.
  Task<Result<Bytes>> assemble_fragment(ChunkReference fragment, FragmentIndex index);
  // Succeeds if some copy, or enough fragments, are intact in the whole range.
  Task<Result<Bytes>> read_at_once(ChunkReference chunk, uint32_t offset, uint32_t length);
  Task<Result<Bytes>> read_from_holders(ChunkReference chunk, uint32_t offset, uint32_t length,
                                        ReadAnswers& answers);
  Task<Result<Bytes>> read_or_decode(ChunkReference fragment, uint32_t offset, uint32_t length,
                                     ReadAnswers& answers);
  Task<Result<Bytes>> decode_from_siblings(ChunkReference fragment, uint32_t offset,
                                           uint32_t length);
  // Returns the range of as many other fragments as the stripe has data fragments.
  Task<Result<FragmentMap>> read_siblings(ChunkReference fragment, uint32_t offset,
                                          uint32_t length);
  bool consume_hedge_credit(uint32_t length);

  const Peers& peers_;
  const ClientOptions options_;
  const RepairHints repair_hints_;
  HolderReader holders_;
  uint64_t decoded_bytes_ = 0;
  // Grows with each decode that only hedges a healthy holder, and shrinks with each read.
  uint64_t used_hedge_budget_bytes_ = 0;
};

}  // namespace reelfs::chunk
