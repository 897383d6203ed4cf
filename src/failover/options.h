#pragma once

#include <memory>
#include <vector>

#include "failover/host_network.h"

namespace reelfs::failover {

struct Options {
  // The floating addresses of the whole cluster.
  std::vector<Ipv4Address> addresses;
  // Required unless `addresses` is empty.
  std::shared_ptr<HostNetwork> host_network;
};

}  // namespace reelfs::failover
