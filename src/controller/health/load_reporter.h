#pragma once

#include <functional>
#include <map>

#include "controller/options.h"
#include "raft/host.h"
#include "topology/shard_router.h"

namespace reelfs::controller {

// Returns the number of requests that each shard led by one lane has received since the last call.
using TakeRequestCounts = std::function<std::map<ShardId, uint64_t>()>;

// Sends the controller the lowest rate that each shard had in the last three load intervals, so
// that a short burst moves nothing. An idle lane sends nothing.
Task<> report_request_rates_forever(ShardRouter& router, ControllerOptions options,
                                    TakeRequestCounts take_request_counts);

// Sends the controller the lowest mean latency that the ReadIndex rounds of `host` had in the last
// three latency intervals, if there were enough in each.
Task<> report_latency_forever(ShardRouter& router, ControllerOptions options, NodeId node,
                              raft::Host& host);

}  // namespace reelfs::controller
