#pragma once

#include <atomic>

#include "gateway/access/group_resolver.h"
#include "nfs/back_channels.h"
#include "nfs/listing_table.h"
#include "nfs/mutation_timeouts.h"
#include "nfs/open_export_cache.h"
#include "nfs/owner_names.h"
#include "nfs/slot_epochs.h"
#include "nfs/stalled_clients.h"
#include "runtime/process.h"

namespace reelfs::nfs {

// What the NFS front ends of one node share. A client's connections can be on different lanes.
struct NodeServices {
  static constexpr size_t kNameServiceThreadCount = 2;

  NodeServices(Process& process, gateway::GroupLookup lookup, OwnerLookup owner_lookup)
      : name_service_pool(process.create_worker_pool("groups", kNameServiceThreadCount)),
        look_up_groups(std::move(lookup)),
        look_up_owner(std::move(owner_lookup)) {}

  WorkerPool& name_service_pool;
  const gateway::GroupLookup look_up_groups;
  const OwnerLookup look_up_owner;
  ListingTable listings;
  OpenExportCache open_exports;
  BackChannelDirectory back_channels;
  SlotEpochDirectory slot_epochs;
  RaisedTimeouts raised_timeouts;
  StalledClients stalled_clients;
  // The bytes of the large requests and replies that are in memory.
  std::atomic<size_t> transfer_memory = 0;
};

}  // namespace reelfs::nfs
