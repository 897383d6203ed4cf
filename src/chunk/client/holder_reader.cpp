#include "chunk/client/holder_reader.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "chunk/messages.h"
#include "runtime/task_scope.h"
#include "runtime/test_hooks.h"
#include "runtime/wait_list.h"
#include "topology/repair_priority.h"

namespace reelfs::chunk {
namespace {

constexpr int kLatencySmoothingDivisor = 4;
constexpr int kLatencyDecayDivisor = 64;

}  // namespace

struct HolderReader::Read {
  [[nodiscard]] bool is_complete() const { return answers.parts.size() >= part_count; }
  [[nodiscard]] bool has_enough_calls() const {
    return answers.parts.size() + outstanding_count >= part_count + hedge_count;
  }

  uint32_t offset;
  uint32_t length;
  size_t part_count;
  ReadAnswers& answers;
  // Of the map from which the sources were listed.
  MapVersion map_version;
  size_t outstanding_count = 0;
  size_t hedge_count = 0;
  // The silent sources whose channel has failed only during the call, which thus had no relay.
  std::vector<StoredChunk> unrelayed_sources;
  WaitList progress;
};

std::vector<StoredChunk> HolderReader::list_sources(const ChunkReference& chunk) const {
  std::vector<StoredChunk> sources;
  for (const StorageTarget target : list_holder_targets(peers_.get_map(), chunk.group)) {
    sources.push_back({chunk, target});
  }
  return sources;
}

rpc::Channel& HolderReader::get_channel(StorageTarget target) const {
  return options_.is_repair ? peers_.get_repair_channel(target)
                            : peers_.get_data_channel(target.node);
}

bool HolderReader::is_healthy(const StoredChunk& source) const {
  return get_channel(source.target).is_healthy() &&
         !is_disk_faulty(peers_.get_disk_condition(source.target));
}

bool HolderReader::is_dispensable(const StoredChunk& source) const {
  const ClusterMap& map = peers_.get_map();
  const auto is_survivor = [&](StorageTarget target) {
    const NodeState state = get_target_state(map, target);
    return state == NodeState::kActive ||
           (state == NodeState::kDraining && is_healthy({source.chunk, target}));
  };
  if (!options_.is_repair || is_survivor(source.target)) return false;
  const ChunkGroupInfo& group = *find_chunk_group(map, source.chunk.group);
  return count_source_members(group, is_survivor) >= group.get_required_member_count();
}

void HolderReader::order_sources(std::vector<StoredChunk>& sources) {
  if (sources.size() <= 1) return;
  const auto first_index = static_cast<ptrdiff_t>(get_loop().generate_random() % sources.size());
  std::ranges::rotate(sources, sources.begin() + first_index);
  std::multimap<std::tuple<bool, bool, Duration, size_t>, StoredChunk> sources_by_cost;
  for (const StoredChunk& source : std::exchange(sources, {})) {
    Duration latency{};
    if (options_.is_repair) {
      // The decay makes a source that was busy be tried again.
      Duration& estimate = repair_latencies_[source.target];
      estimate -= estimate / kLatencyDecayDivisor;
      latency = estimate * static_cast<int64_t>((*outstanding_counts_)[source.target] + 1);
    }
    sources_by_cost.emplace(
        std::tuple(!is_healthy(source), source.target.node != peers_.get_own_node(), latency,
                   (*outstanding_counts_)[source.target]),
        source);
  }
  for (const auto& entry : sources_by_cost) sources.push_back(entry.second);
}

Task<> HolderReader::read_parts(std::vector<StoredChunk> sources, uint32_t offset, uint32_t length,
                                size_t part_count, ReadAnswers& answers) {
  // The administrator has accepted the loss of their chunks, so no read waits for them.
  std::erase_if(sources, [&](const StoredChunk& source) {
    return get_target_state(peers_.get_map(), source.target) == NodeState::kRemoved;
  });
  order_sources(sources);
  Read read{offset, length, part_count, answers, peers_.get_map().version};
  TaskScope calls;
  for (const StoredChunk& source : sources) {
    while (!read.is_complete() && read.has_enough_calls() &&
           !should_force_path("chunk.hedge_at_once")) {
      if (co_await read.progress.wait_for(options_.hedge_delay)) continue;
      record_coverage("chunk.hedged_read");
      ++read.hedge_count;
    }
    if (read.is_complete()) break;
    calls.spawn_task(call_source(source, read));
  }
  while (!read.is_complete() && read.outstanding_count > 0) co_await read.progress.wait();
  if (read.is_complete() || options_.is_repair) co_return;
  for (const StoredChunk& source : std::exchange(read.unrelayed_sources, {})) {
    std::erase_if(answers.silent_sources, [&](const StoredChunk& silent) {
      return silent.chunk == source.chunk && silent.target == source.target;
    });
    calls.spawn_task(call_source(source, read));
  }
  while (!read.is_complete() && read.outstanding_count > 0) co_await read.progress.wait();
}

Task<> HolderReader::call_source(StoredChunk source, Read& read) {
  ++read.outstanding_count;
  ++(*outstanding_counts_)[source.target];
  const auto end_call = absl::MakeCleanup(std::function<void()>(
      [counts = outstanding_counts_, target = source.target] { --(*counts)[target]; }));
  const TimePoint start_time = get_loop().get_time();
  const Duration timeout = peers_.get_disk_condition(source.target) >= DiskCondition::kStalled
                               ? options_.call_timeout
                               : timeouts_[source.target].get_value(options_.call_timeout);
  const ReadChunkRequest request{source.chunk, read.offset, read.length, source.target.disk,
                                 options_.is_repair && source.target.disk != kMetadataDisk};
  const PeerPath path = options_.is_repair ? peers_.get_repair_path(source.target)
                                           : peers_.get_data_path(source.target.node);
  const bool is_direct = get_channel(source.target).is_healthy();
  Result<Bytes> data = co_await path.call(request, timeout);
  if (is_direct && has_error(data, ErrorCode::kUnavailable) &&
      !get_channel(source.target).is_healthy()) {
    read.unrelayed_sources.push_back(source);
  }
  if (data) timeouts_[source.target].record_success(get_loop().get_time() - start_time);
  if (has_error(data, ErrorCode::kTimeout)) timeouts_[source.target].record_expiry(timeout);
  --read.outstanding_count;
  ReadAnswers& answers = read.answers;
  if (data && data->size() == read.length) {
    if (options_.is_repair) {
      Duration& estimate = repair_latencies_[source.target];
      estimate += (get_loop().get_time() - start_time - estimate) / kLatencySmoothingDivisor;
    }
    if (!read.is_complete()) {
      answers.parts.emplace(get_fragment_index(source.chunk.group).value_or(0), std::move(*data));
    }
  } else if (!data && is_transient(data.error().code)) {
    const bool is_successor_asked =
        has_error(data, ErrorCode::kUnavailable) &&
        data.error().detail == ReadChunkRequest::kLeavingMemberDetail &&
        peers_.get_map().version == read.map_version &&
        !is_group_member(peers_.get_map(), source.chunk.group, source.target);
    (is_successor_asked || is_dispensable(source) ? answers.missing_sources
                                                  : answers.silent_sources)
        .push_back(source);
    answers.silence_cause = std::move(data.error());
  } else if (has_error(data, ErrorCode::kNotFound)) {
    answers.missing_sources.push_back(source);
  } else {
    answers.has_damaged_source = true;
  }
  read.progress.notify_all();
}

}  // namespace reelfs::chunk
