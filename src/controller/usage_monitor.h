#pragma once

#include <functional>
#include <map>

#include "controller/requests.h"
#include "topology/shard_router.h"

namespace reelfs::controller {

// A moved tree can count twice in the common ancestors of both paths until the reports have
// arrived, so a quota's level rises only after its usage has justified that for this long.
inline constexpr Duration kQuotaConfirmationTime = 15s;

// Applies `request` to map.quotas.
Status change_quotas(ClusterMap& map, const ChangeQuotasRequest& request);

// Maintains the usage generations and the quota levels of the map, during one term.
class UsageMonitor {
 public:
  using MapChanger = std::function<Task<Status>(std::function<Status(ClusterMap&)>)>;

  UsageMonitor(ShardRouter& router, std::function<const ClusterMap&()> get_map,
               MapChanger change_map)
      : router_(router), get_map_(std::move(get_map)), change_map_(std::move(change_map)) {}

  // Starts the first count of an upgraded cluster, and records the end of each count.
  Task<> watch_counts();
  Task<> watch_quotas();

 private:
  // Since when the usage has justified each level without interruption.
  using ExcessTimes = std::map<QuotaLevel, TimePoint>;

  // Returns true if the count has reached every total.
  Task<bool> request_counts(uint64_t generation);
  Task<> update_levels();

  ShardRouter& router_;
  std::function<const ClusterMap&()> get_map_;
  MapChanger change_map_;
  std::map<InodeId, ExcessTimes> excess_times_;
  // The levels that the last totals have justified.
  std::map<InodeId, QuotaLevel> justified_levels_;
};

}  // namespace reelfs::controller
