#include "storage/shard_layout.h"

#include "base/codec.h"

namespace reelfs::storage {
namespace {

// Shard ids have 20 bits, so no row key starts with this byte.
constexpr char kShardStateTag = '\x80';
constexpr uint8_t kSlotCount = 2;

std::string encode_shard_id(ShardId shard) {
  return {static_cast<char>(shard.value >> 16), static_cast<char>(shard.value >> 8),
          static_cast<char>(shard.value)};
}

ShardId decode_shard_id(std::string_view encoded) {
  uint32_t value = 0;
  for (const char byte : encoded) value = (value << 8) | static_cast<uint8_t>(byte);
  return ShardId(value);
}

std::string get_state_key(ShardId shard) { return kShardStateTag + encode_shard_id(shard); }

}  // namespace

std::string get_slot_prefix(ShardId shard, uint8_t slot) {
  return encode_shard_id(shard) + static_cast<char>(slot);
}

ScanRequest get_slot_range(ShardId shard, uint8_t slot) {
  return {get_slot_prefix(shard, slot), get_slot_prefix(shard, slot + 1)};
}

void put_shard_state(KeyValueBatch& batch, ShardId shard, const ShardState& state) {
  batch.put_value(get_state_key(shard), encode_value(state));
}

Result<ShardStates> read_shard_states(KeyValueStore& store) {
  const ScanRequest request{{kShardStateTag}, {kShardStateTag + 1}};
  ASSIGN_OR_RETURN(const ScanPage page, store.scan_rows(request, ReadMode::kBlocking));
  ShardStates states;
  for (const Row& row : page.rows) {
    const ShardId shard = decode_shard_id(std::string_view(row.key).substr(1));
    Result<ShardState> state = decode_value<ShardState>(row.value);
    if (!state || state->format_version != ShardState::kFormatVersion) {
      return make_error(ErrorCode::kNotSupported,
                        "the rows of shard {} have a format other than version {}", shard,
                        ShardState::kFormatVersion);
    }
    states.emplace(shard, std::move(*state));
  }
  return states;
}

Status erase_slot(KeyValueStore& store, ShardId shard, uint8_t slot) {
  ScanRequest range = get_slot_range(shard, slot);
  range.row_limit = 1;
  ASSIGN_OR_RETURN(const ScanPage page, store.scan_rows(range, ReadMode::kBlocking));
  if (page.rows.empty()) return {};
  const auto batch = store.create_batch();
  batch->erase_range(range.begin, range.end);
  return batch->commit_writes();
}

Status erase_shard(KeyValueStore& store, ShardId shard) {
  const auto batch = store.create_batch();
  batch->erase_range(get_slot_prefix(shard, 0), get_slot_prefix(shard, kSlotCount));
  batch->erase_row(get_state_key(shard));
  return batch->commit_writes();
}

}  // namespace reelfs::storage
