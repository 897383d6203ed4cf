#include "metadata/directory/directory_reader.h"

#include <algorithm>

#include "metadata/directory_router.h"
#include "runtime/test_hooks.h"
#include "runtime/wait_for_all.h"

namespace reelfs::metadata {
namespace {

constexpr uint64_t kDirectorySize = 4096;
constexpr int kUnlockedReadAttemptCount = 2;

// A directory as its home shard knows it.
struct HomeState {
  InodeRow row;
  PartitionCounters counters;
  // The other partitions, whose counters are not included.
  std::vector<ShardId> active_shards;

  void merge_partition(const PartitionCounters& other) {
    row.change_time = std::max({row.change_time, counters.update_time, other.update_time});
    counters.merge_counters(other);
  }
};

// Conflicts with every intent that may change the counters of a partition.
LockClaim make_counters_claim(InodeId directory) {
  return {{LockScope::kPartition, directory}, LockMode::kExclusive};
}

Result<HomeState> load_home_state(storage::View& view, InodeId inode) {
  HomeState state;
  ASSIGN_OR_RETURN(state.row, load_inode(view, inode));
  if (state.row.type != FileType::kDirectory || state.row.link_count == 0) return state;
  state.counters = view.get_row<PartitionCounters>(make_counters_key(inode)).value();
  if (state.row.layout_version == LayoutVersion()) return state;
  for (const LayoutEntry& entry : load_layout(view, inode)) {
    if (entry.idle_counters) {
      state.merge_partition(*entry.idle_counters);
    } else if (entry.shard != get_home_shard(inode)) {
      state.active_shards.push_back(entry.shard);
    }
  }
  return state;
}

Attributes combine_attributes(InodeId inode, const HomeState& state) {
  Attributes attributes = make_attributes(inode, state.row);
  if (state.row.type != FileType::kDirectory || state.row.link_count == 0) return attributes;
  const PartitionCounters& counters = state.counters;
  attributes.size = kDirectorySize;
  attributes.modification_time = counters.modification_time;
  const bool is_time_explicit = counters.modification_time != counters.update_time;
  if (!is_time_explicit) attributes.modification_time += counters.time_increment;
  attributes.change_time = std::max(attributes.change_time, counters.update_time) +
                           counters.time_increment + state.row.time_increment;
  attributes.change_counter += counters.change_counter;
  // A count of 1 tells tools such as find that it says nothing about subdirectories.
  if (state.row.layout_version == LayoutVersion()) {
    attributes.link_count = 2 + counters.subdirectory_count;
  }
  attributes.has_partial_times = !state.active_shards.empty();
  return attributes;
}

// Evaluates the state after the intents that precede the call; the caller confirms `receipt`.
Task<Result<HomeState>> evaluate_home_state(LeaderContext& leader, InodeId inode,
                                            storage::StepReceipt& receipt) {
  CO_RETURN_IF_ERROR(co_await leader.get_locks().wait_for_intents(
      {make_inode_claim(inode), make_counters_claim(inode)}));
  co_return co_await leader.get_leadership().evaluate_step(
      [inode](storage::View& view) { return load_home_state(view, inode); }, &receipt);
}

// An intent that was added during the wait can precede a change that is already stored, so the link
// count of an unsplit directory needs an instant without intents.
Task<Result<HomeState>> evaluate_settled_home_state(LeaderContext& leader, InodeId inode,
                                                    storage::StepReceipt& receipt) {
  for (int attempt = 0; attempt < kUnlockedReadAttemptCount; ++attempt) {
    Result<HomeState> state = co_await evaluate_home_state(leader, inode, receipt);
    if (!state || state->row.layout_version != LayoutVersion() ||
        !leader.get_locks().has_intent(make_counters_claim(inode)))
      co_return state;
  }
  LockHolder lock(leader.get_locks(), leader.make_age());
  CO_RETURN_IF_ERROR(co_await lock.acquire_locks({make_counters_claim(inode)},
                                                 WaitPolicy::kWaitForAny, kLockTimeout));
  co_return co_await evaluate_home_state(leader, inode, receipt);
}

}  // namespace

std::optional<Attributes> load_attributes(LeaderContext& leader, storage::View& view,
                                          InodeId inode) {
  const Result<HomeState> state = load_home_state(view, inode);
  if (!state.has_value()) return std::nullopt;
  Attributes attributes = combine_attributes(inode, *state);
  attributes.has_partial_times |= leader.get_locks().has_intent(make_counters_claim(inode));
  return attributes;
}

void append_attribute_keys(InodeId inode, bool may_be_directory, std::vector<std::string>& keys) {
  keys.emplace_back(make_inode_key(get_live_inode(inode)));
  if (may_be_directory) keys.emplace_back(make_counters_key(get_live_inode(inode)));
}

Task<Result<std::vector<std::optional<Attributes>>>> read_inodes(LeaderContext& leader,
                                                                 ReadInodesRequest request) {
  LockClaims claims;
  for (const InodeId inode : request.inodes) claims.push_back(make_inode_claim(inode));
  CO_RETURN_IF_ERROR(co_await leader.get_locks().wait_for_intents(std::move(claims)));
  co_return co_await leader.get_leadership().execute_step(
      [&](storage::View& view) -> Result<std::vector<std::optional<Attributes>>> {
        std::vector<std::optional<Attributes>> attributes;
        attributes.reserve(request.inodes.size());
        view.read_with_prefetch(
            [&] {
              for (const InodeId inode : request.inodes)
                attributes.push_back(load_attributes(leader, view, inode));
            },
            [&] {
              std::vector<std::string> keys;
              for (const InodeId inode : request.inodes)
                append_attribute_keys(inode, /*may_be_directory=*/true, keys);
              return keys;
            });
        return attributes;
      });
}

Task<Result<PartitionCounters>> read_counters(LeaderContext& leader, ReadCountersRequest request) {
  CO_RETURN_IF_ERROR(
      co_await leader.get_locks().wait_for_intents({make_counters_claim(request.directory)}));
  co_return co_await leader.get_leadership().execute_step(
      [&](storage::View& view) -> Result<PartitionCounters> {
        const auto counters = view.get_row<PartitionCounters>(make_counters_key(request.directory));
        if (!counters) return make_error(ErrorCode::kStaleInode);
        return *counters;
      });
}

DirectoryReader::DirectoryReader(LeaderContext& leader)
    : leader_(leader),
      fan_outs_([this](InodeId directory) { return read_split_directory(directory); }) {}

Task<Result<Attributes>> DirectoryReader::read_complete_attributes(InodeId inode) {
  storage::StepReceipt receipt;
  const Result<HomeState> state = co_await evaluate_settled_home_state(leader_, inode, receipt);
  if (has_transient_error(state)) co_return make_error(state.error());
  if (state.has_value() && !state->active_shards.empty()) {
    co_return co_await fan_outs_.read_value(inode);
  }
  CO_RETURN_IF_ERROR(co_await leader_.get_leadership().confirm_step(receipt));
  co_return state.map([inode](const HomeState& value) { return combine_attributes(inode, value); });
}

Task<Result<Attributes>> DirectoryReader::read_split_directory(InodeId directory) {
  Result<Attributes> attributes = co_await merge_partitions(directory);
  if (!has_error(attributes, ErrorCode::kConflict)) co_return attributes;
  // Continual changes of the attributes would otherwise interrupt every attempt.
  LockHolder lock(leader_.get_locks(), leader_.make_age());
  CO_RETURN_IF_ERROR(co_await lock.acquire_locks({make_inode_claim(directory)},
                                                 WaitPolicy::kWaitForAny, kLockTimeout));
  co_return co_await merge_partitions(directory);
}

Task<Result<Attributes>> DirectoryReader::merge_partitions(InodeId directory) {
  record_coverage("metadata.stat_fan_out");
  storage::StepReceipt receipt;
  Result<HomeState> state = co_await evaluate_home_state(leader_, directory, receipt);
  if (has_transient_error(state)) co_return make_error(state.error());
  CO_RETURN_IF_ERROR(co_await leader_.get_leadership().confirm_step(receipt));
  CO_RETURN_IF_ERROR(state);
  std::vector<Task<Result<PartitionCounters>>> calls;
  bool has_overridden_time = false;
  const std::vector<ShardId> shards = std::exchange(state->active_shards, {});
  calls.reserve(shards.size());
  for (const ShardId shard : shards) {
    calls.push_back(leader_.get_router().call_leader(shard, ReadCountersRequest{directory}));
  }
  const std::vector<Result<PartitionCounters>> replies = co_await wait_for_all(std::move(calls));
  for (size_t index = 0; index < shards.size(); ++index) {
    const Result<PartitionCounters>& counters = replies[index];
    if (has_error(counters, ErrorCode::kStaleInode)) {
      co_return make_error(
          co_await explain_missing_partition(leader_.get_router(), directory, shards[index]));
    }
    CO_RETURN_IF_ERROR(counters);
    has_overridden_time |= counters->is_time_overridden;
    state->merge_partition(*counters);
  }
  if (has_overridden_time) {
    // The time that overrides those of the partitions may be newer than `state`.
    const Result<HomeState> later_state = co_await evaluate_home_state(leader_, directory, receipt);
    if (has_transient_error(later_state)) co_return make_error(later_state.error());
    if (!later_state || later_state->row.change_counter != state->row.change_counter)
      co_return make_error(ErrorCode::kConflict);
    CO_RETURN_IF_ERROR(co_await leader_.get_leadership().confirm_step(receipt));
  }
  co_return combine_attributes(directory, *state);
}

}  // namespace reelfs::metadata
