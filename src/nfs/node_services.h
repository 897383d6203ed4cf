#pragma once

#include "nfs/back_channels.h"
#include "nfs/group_resolver.h"
#include "nfs/listing_table.h"
#include "runtime/process.h"

namespace reelfs::nfs {

// What the NFS front ends of one node share. A client's connections can be on different lanes.
struct NodeServices {
  static constexpr size_t kGroupLookupThreadCount = 2;

  NodeServices(Process& process, GroupLookup lookup)
      : group_lookup_pool(process.create_worker_pool("groups", kGroupLookupThreadCount)),
        look_up_groups(std::move(lookup)) {}

  WorkerPool& group_lookup_pool;
  const GroupLookup look_up_groups;
  ListingTable listings;
  BackChannelDirectory back_channels;
};

}  // namespace reelfs::nfs
