#include "chunk/maintenance/digest_poll.h"

#include "chunk/maintenance/group_comparison.h"
#include "runtime/concurrency_limit.h"

namespace reelfs::chunk {
namespace {

struct NodePoll {
  GetDataDiskDigestsRequest request;
  // The local counterpart of each element of request.groups.
  std::vector<DiskGroup> own_groups;
};

Task<> poll_node_digests(PeerPath path, const NodePoll& poll, const ChunkStoreSet::Stores& stores,
                         Duration timeout, GroupsByDisk& differing_groups) {
  const auto digests = co_await call_with_one_retry(path, poll.request, timeout);
  const bool has_answer = digests && digests->size() == poll.own_groups.size();
  for (size_t index = 0; index < poll.own_groups.size(); ++index) {
    const auto [disk, group] = poll.own_groups[index];
    if (!has_answer || (*digests)[index] != stores.at(disk)->get_group_digest(group))
      differing_groups[disk].insert(group);
  }
}

}  // namespace

Task<GroupsByDisk> find_differing_groups(const Peers& peers, const ChunkStoreSet& stores,
                                         Duration call_timeout) {
  const ClusterMap& map = peers.get_map();
  const ChunkStoreSet::Stores serving_stores = stores.list_stores();
  std::map<NodeId, NodePoll> polls;
  for (const auto& [disk, store] : serving_stores) {
    const StorageTarget own_target{peers.get_own_node(), disk};
    for (const GroupPair& pair :
         list_group_pairs(map, own_target, list_groups_of_target(map, own_target))) {
      if (peers.is_target_absent(pair.peer)) continue;
      NodePoll& poll = polls[pair.peer.node];
      poll.request.groups.push_back({pair.peer.disk, pair.peer_group});
      poll.own_groups.push_back({disk, pair.own_group});
    }
  }
  GroupsByDisk differing_groups;
  std::vector<Task<>> calls;
  calls.reserve(polls.size());
  for (const auto& [node, poll] : polls) {
    calls.push_back(poll_node_digests(peers.get_maintenance_path(node), poll, serving_stores,
                                      call_timeout, differing_groups));
  }
  co_await wait_for_all_with_limit(std::move(calls), kNodeCallConcurrency);
  co_return differing_groups;
}

}  // namespace reelfs::chunk
