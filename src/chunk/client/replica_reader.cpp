#include "chunk/client/replica_reader.h"

#include <algorithm>

#include "chunk/messages.h"
#include "chunk/store/segment_format.h"
#include "runtime/task_scope.h"
#include "runtime/test_hooks.h"
#include "runtime/wait_list.h"

namespace reelfs::chunk {

struct ReplicaReader::Attempts {
  [[nodiscard]] Error summarize_failures() const {
    const ChunkReference& chunk = request.chunk;
    if (unanswered_error) {
      return {ErrorCode::kUnavailable,
              fmt::format("no member of chunk group {} returned the data of inode {}: {}",
                          chunk.group, chunk.id.inode, describe_error(*unanswered_error))};
    }
    if (!has_damaged_copy) return {ErrorCode::kNotFound};
    return {ErrorCode::kCorruptData,
            fmt::format("every copy of chunk {:x} of inode {} in group {} is damaged or missing",
                        chunk.id.nonce, chunk.id.inode, chunk.group)};
  }

  ReadChunkRequest request;
  std::optional<Bytes> data;
  size_t outstanding_count = 0;
  std::vector<NodeId> nodes_without_copy;
  bool has_damaged_copy = false;
  std::optional<Error> unanswered_error;
  WaitList progress;
};

Task<Result<Bytes>> ReplicaReader::read_range(ChunkReference chunk, uint32_t offset,
                                              uint32_t length) {
  Result<Bytes> data = co_await read_from_one_member(chunk, offset, length);
  const bool spans_blocks = offset % kBlockSize + length > kBlockSize;
  if (!has_error(data, ErrorCode::kCorruptData) || !spans_blocks) co_return data;
  record_coverage("chunk.read_block_by_block");
  co_return co_await read_block_by_block(chunk, offset, length);
}

Task<Result<Bytes>> ReplicaReader::read_block_by_block(ChunkReference chunk, uint32_t offset,
                                                       uint32_t length) {
  std::string content;
  while (content.size() < length) {
    const uint32_t position = offset + content.size();
    const uint32_t part_length =
        std::min<uint32_t>(kBlockSize - position % kBlockSize, length - content.size());
    CO_ASSIGN_OR_RETURN(const Bytes part,
                        co_await read_from_one_member(chunk, position, part_length));
    content.append(part.get_view());
  }
  co_return Bytes(std::move(content));
}

Task<Result<Bytes>> ReplicaReader::read_from_one_member(ChunkReference chunk, uint32_t offset,
                                                        uint32_t length) {
  const std::vector<NodeId> members = order_members(chunk.group);
  if (members.empty()) {
    co_return make_error(ErrorCode::kUnavailable, "chunk group {} is not in map version {}",
                         chunk.group, peers_.get_map().version);
  }
  Attempts attempts{.request = {chunk, offset, length}};
  TaskScope calls;
  for (const NodeId node : members) {
    const size_t previous_count = attempts.outstanding_count;
    calls.spawn_task(call_member(node, attempts));
    if (attempts.outstanding_count > previous_count && !should_force_path("chunk.hedge_at_once") &&
        !co_await attempts.progress.wait_for(options_.hedge_delay)) {
      record_coverage("chunk.hedged_read");
    }
    if (attempts.data) break;
  }
  while (!attempts.data && attempts.outstanding_count > 0) co_await attempts.progress.wait();

  if (!attempts.data) co_return make_error(attempts.summarize_failures());
  for (const NodeId node : attempts.nodes_without_copy) {
    if (repair_hints_ == RepairHints::kOmit) break;
    peers_.get_maintenance_channel(node).send_message(RepairHintMessage{chunk});
  }
  co_return std::move(*attempts.data);
}

Task<> ReplicaReader::call_member(NodeId node, Attempts& attempts) {
  ++attempts.outstanding_count;
  Result<Bytes> data =
      co_await peers_.get_data_channel(node).call(attempts.request, options_.call_timeout);
  --attempts.outstanding_count;
  if (data && data->size() == attempts.request.length) {
    attempts.data = std::move(*data);
  } else if (!data && is_transient(data.error().code)) {
    attempts.unanswered_error = std::move(data.error());
  } else if (has_error(data, ErrorCode::kNotFound)) {
    attempts.nodes_without_copy.push_back(node);
  } else {
    attempts.has_damaged_copy = true;
  }
  attempts.progress.notify_all();
}

std::vector<NodeId> ReplicaReader::order_members(ChunkGroupId group) const {
  std::vector<NodeId> members = list_group_holders(peers_.get_map(), group);
  if (members.empty()) return members;
  const auto first_index = static_cast<ptrdiff_t>(get_loop().generate_random() % members.size());
  std::ranges::rotate(members, members.begin() + first_index);
  const auto preferred_end = std::ranges::partition(members, [this](NodeId node) {
                               return peers_.get_data_channel(node).is_healthy() &&
                                      !is_disk_faulty(peers_.get_disk_condition(node));
                             }).begin();
  if (const auto own = std::find(members.begin(), preferred_end, peers_.get_own_node());
      own != preferred_end) {
    std::rotate(members.begin(), own, own + 1);
  }
  return members;
}

}  // namespace reelfs::chunk
