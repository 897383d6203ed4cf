// The keys of a shard in the node's key-value store. See docs/formats/row-store.md.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>

#include "raft/types.h"
#include "storage/key_value_store.h"

namespace reelfs::storage {

// Written in the same batch as the rows that it describes.
struct ShardState {
  static constexpr uint32_t kFormatVersion = 1;

  uint32_t format_version = kFormatVersion;
  LogIndex applied_index;
  // Which of the shard's two key ranges holds its rows. A snapshot is received into the other one.
  uint8_t slot = 0;
  std::optional<raft::SnapshotMetadata> installed_snapshot;
  // The last comparison found that the rows differ from the majority's.
  bool is_divergent = false;
};

using ShardStates = std::map<ShardId, ShardState>;

constexpr uint8_t get_other_slot(uint8_t slot) { return slot ^ 1U; }
// The rows of `slot` are in [get_slot_prefix(shard, slot), get_slot_prefix(shard, slot + 1)).
std::string get_slot_prefix(ShardId shard, uint8_t slot);
ScanRequest get_slot_range(ShardId shard, uint8_t slot);

void put_shard_state(KeyValueBatch& batch, ShardId shard, const ShardState& state);

// The following functions block.
Result<ShardStates> read_shard_states(KeyValueStore& store);
// Writes nothing if the slot is empty, because range tombstones slow down reads.
Status erase_slot(KeyValueStore& store, ShardId shard, uint8_t slot);
Status erase_shard(KeyValueStore& store, ShardId shard);

}  // namespace reelfs::storage
