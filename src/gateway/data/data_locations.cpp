#include "gateway/data/data_locations.h"

#include <map>
#include <span>

#include "chunk/erasure/stripe.h"
#include "gateway/data/signed_extents.h"
#include "runtime/test_hooks.h"

namespace reelfs::gateway {
namespace {

using metadata::file::Extent;

// A fragmented window reports only its large extents, which bounds the size of the response.
constexpr uint32_t kMinimumLocatedLength = 256U << 10;
constexpr size_t kUnfilteredExtentCount = LocateDataRequest::kWindowSize / kMinimumLocatedLength;

// Returns the parts of `extent` of which each is on one disk.
std::vector<Extent> split_at_fragments(const Extent& extent) {
  if (!chunk::is_stripe(extent.chunk)) return {extent};
  std::vector<Extent> parts;
  uint32_t position = 0;
  for (const chunk::FragmentRange& range :
       chunk::split_stripe_range(extent.chunk, extent.chunk_offset, extent.length)) {
    parts.push_back(
        {extent.offset + position, range.length, extent.chunk_offset + position, extent.chunk});
    position += range.length;
  }
  return parts;
}

// All readers of a replicated chunk get the same member, so that it is read from one disk.
const NodeInfo* select_holder(ShardRouter& router, const Extent& part) {
  const ClusterMap& map = router.get_map();
  if (part.chunk.group.value >= map.chunk_groups.size()) return nullptr;
  std::span<const NodeId> members = map.chunk_groups[part.chunk.group.value].members;
  if (chunk::is_stripe(part.chunk)) {
    const size_t fragment_index = part.chunk_offset / chunk::get_fragment_size(part.chunk);
    if (fragment_index >= members.size()) return nullptr;
    members = members.subspan(fragment_index, 1);
  }
  for (size_t index = 0; index < members.size(); ++index) {
    const NodeInfo* node =
        map.find_node(members[(part.chunk.id.nonce % members.size() + index) % members.size()]);
    if (node != nullptr && node->state <= NodeState::kDraining && !router.is_node_silent(node->id))
      return node;
  }
  return nullptr;
}

}  // namespace

bool RecentReaders::record_reader(InodeId inode, uint64_t offset, SessionId session) {
  entries_.resize(kEntryCount);
  Entry& entry =
      entries_[compute_keyed_hash({}, encode_value(std::pair(inode, offset))) % kEntryCount];
  const TimePoint now = get_loop().get_time();
  if (entry.inode != inode || entry.offset != offset || now >= entry.end_time) {
    entry = {inode, offset, now + kPeriod};
  }
  for (std::optional<SessionId>& reader : entry.sessions) {
    if (!reader) reader = session;
    if (reader == session) return false;
  }
  return true;
}

DataLocations make_data_locations(ShardRouter& router, SessionId session,
                                  metadata::file::FileLayout layout, bool is_hot) {
  metadata::file::ExtentList& extents = layout.range.extents;
  metadata::file::erase_extents(extents, metadata::file::get_tail_range(layout.range.tail));
  const SignatureScope scope{SignatureScope::Purpose::kReadTicket, session,
                             layout.attributes.inode};
  DataLocations locations{.file_size = layout.attributes.size};
  std::map<NodeId, uint32_t> holder_indexes;
  for (const Extent& extent : extents) {
    if (extents.size() > kUnfilteredExtentCount && extent.length < kMinimumLocatedLength) continue;
    for (const Extent& part : split_at_fragments(extent)) {
      locations.ranges.push_back(
          {part.offset, part.length, sign_extents(router.get_map(), scope, {part})});
      const NodeInfo* holder = is_hot ? nullptr : select_holder(router, part);
      if (holder == nullptr) continue;
      const auto [position, is_new] = holder_indexes.try_emplace(holder->id, holder_indexes.size());
      if (is_new) locations.holder_addresses.push_back(holder->address);
      locations.ranges.back().holder_index = position->second;
    }
  }
  return locations;
}

Result<Extent> verify_read_ticket(const ClusterMap& map, SessionId session,
                                  const ReadRequest& request) {
  ASSIGN_OR_RETURN(
      const metadata::file::ExtentList extents,
      verify_extents(map, {SignatureScope::Purpose::kReadTicket, session, request.inode},
                     request.ticket));
  std::optional<Extent> part =
      extents.front().clip_to({request.offset, request.offset + request.length});
  if (!part || part->length != request.length) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the read ticket does not cover offset={} length={}", request.offset,
                      request.length);
  }
  record_coverage("gateway.read_by_ticket");
  return *part;
}

}  // namespace reelfs::gateway
