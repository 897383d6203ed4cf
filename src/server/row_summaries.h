// The part of fsck that runs on the leader of each shard. It checks what one page of rows can show,
// and reduces an ordinary file to the few bytes that must be compared with other shards.
// A response has the results of one or more consecutive pages, which are read at different
// instants. The requests exist from feature version 5. See journal/design/fsck.md.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "metadata/directory_rows.h"
#include "metadata/inode_row.h"
#include "server/requests.h"
#include "storage/leadership.h"
#include "topology/shard_router.h"

namespace reelfs::server {

// Not a directory. It has one link, a known link_directory and no link row. The usual values of the
// last two fields are their defaults, which are not encoded.
struct PlainInode {
  // See hash_link_directory.
  uint16_t directory_hash = 0;
  // From the previous element, or from 0.
  uint64_t id_increment = 1;
  FileType type = FileType::kRegular;
};

struct InodeSummary {
  std::vector<PlainInode> plain_inodes;
  std::vector<storage::Row> other_rows;
  // Absent on the last page.
  std::optional<std::string> next_key;
};

// Reads the first inode rows whose keys are at least `begin`.
struct SummarizeInodesRequest {
  static constexpr MethodId kMethod{395};
  using Response = std::vector<InodeSummary>;

  std::string begin;
};

// Entries of one directory and type that name no directory, and are alone in the bucket of their
// name's hash.
struct PlainEntries {
  InodeId directory;
  NameHash first_hash;
  NameHash last_hash;
  // The targets in ascending order, each as the difference from the previous one, or from 0.
  std::vector<uint64_t> target_increments;
  FileType type = FileType::kRegular;
};

struct EntrySummary {
  std::vector<PlainEntries> plain_entries;
  std::vector<storage::Row> other_rows;
  // Absent on the last page.
  std::optional<std::string> next_key;
};

// Reads the first bucket rows whose keys are at least `begin`.
struct SummarizeEntriesRequest {
  static constexpr MethodId kMethod{396};
  using Response = std::vector<EntrySummary>;

  std::string begin;
};

struct BlockComparison {
  // False after damage, after a concurrent change, and if the inodes have too many blocks.
  bool is_consistent = false;
  // The end of the compared inode numbers. Absent on the last page.
  std::optional<InodeId> next_inode;
  uint64_t row_count = 0;
};

// Compares the first inodes from `first_inode` on with the block rows in their range of numbers.
struct CompareBlocksRequest {
  static constexpr MethodId kMethod{397};
  using Response = std::vector<BlockComparison>;

  InodeId first_inode;
};

// The block rows of one inode.
struct BlockSummary {
  // The keys are added in ascending order.
  void add_block(std::string_view key);
  // A missing inode is passed as an empty one.
  [[nodiscard]] bool matches_inode(const metadata::InodeRow& row) const;

  uint64_t block_count = 0;
  uint64_t end_index = 0;
};

// The result is odd, so that no multiple below kMaximumLinkCount is 0.
constexpr uint16_t hash_link_directory(InodeId inode, InodeId directory) {
  constexpr uint64_t kMultiplier = 0x9e3779b97f4a7c15;
  const uint64_t product = ((inode.value * kMultiplier) ^ directory.value) * kMultiplier;
  return static_cast<uint16_t>(((product ^ (product >> 32)) * kMultiplier >> 48) | 1U);
}

// The range of inode 0 includes the malformed keys that precede it.
inline metadata::Key make_range_begin(metadata::Table table, InodeId first_inode) {
  return first_inode == InodeId() ? metadata::Key(table) : metadata::Key(table, first_inode.value);
}
inline metadata::Key make_range_end(metadata::Table table, std::optional<InodeId> next_inode) {
  return next_inode ? metadata::Key(table, next_inode->value)
                    : metadata::Key(table).get_prefix_end();
}

// Returns nothing unless `row` has `integer_count` key integers and a value of type Row.
template <typename Row>
std::optional<Row> decode_well_formed_row(const storage::Row& row, size_t integer_count) {
  Result<Row> value = decode_value<Row>(row.value);
  if (value && row.key.size() == 1 + integer_count * sizeof(uint64_t)) return std::move(*value);
  return std::nullopt;
}

// See ScanRowsRequest.
Task<Result<RowPage>> read_row_page(storage::Leadership& leadership, ScanRowsRequest request);

Task<Result<std::vector<InodeSummary>>> summarize_inodes(storage::Leadership& leadership,
                                                         std::string begin);
Task<Result<std::vector<EntrySummary>>> summarize_entries(storage::Leadership& leadership,
                                                          std::string begin,
                                                          const ShardRouter& router);
Task<Result<std::vector<BlockComparison>>> compare_blocks(storage::Leadership& leadership,
                                                          InodeId first_inode);

}  // namespace reelfs::server
