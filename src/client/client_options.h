#pragma once

#include <memory>
#include <string>
#include <vector>

#include "base/time.h"
#include "client/session/capability_table.h"

namespace reelfs::client {

struct ClientOptions {
  // At least one node. The others are discovered.
  std::vector<std::string> addresses;
  // The node to use whenever it works. By default the client chooses.
  std::string preferred_address;
  // False to use only the addresses above.
  bool discovers_nodes = true;
  // A client is busy once it has sent this many requests in one second per metadata lane of the
  // cluster, or has had as many sessions as there are lanes. See RequestRouter. Either option above
  // disables direct routing.
  size_t direct_routing_rate = 32;
  // Shown to administrators.
  std::string name;
  // A connection that is silent for this long, although it is probed, has failed.
  Duration silence_timeout = 250ms;
  // A request that takes this long, and much longer than usual, is also sent to another node.
  Duration minimum_hedge_delay = 250ms;
  // Limits on the memory of all sessions together.
  size_t write_buffer_bytes = size_t{256} << 20;
  size_t read_ahead_bytes = size_t{256} << 20;
  // Names, attributes and small files that are cached under leases. 0 disables the cache.
  size_t metadata_cache_bytes = size_t{256} << 20;
  // For each session. The servers refuse the keep-alive of one that has more than the default.
  size_t held_inode_limit = kMaximumHeldInodeCount;
  // Clients of one thread and one export that pass inode numbers to each other share a table.
  std::shared_ptr<CapabilityTable> capabilities;
};

}  // namespace reelfs::client
