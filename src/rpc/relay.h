// Calls through a third node, for two nodes that have no working connection to each other.
#pragma once

#include <string>

#include "base/bytes.h"
#include "base/time.h"
#include "rpc/method.h"

namespace reelfs::rpc {

// Asks a lane of a node to send an encoded request to the same lane of the node at `address`.
struct RelayRequest {
  static constexpr MethodId kMethod{99};
  // The encoded result of the inner request.
  using Response = Bytes;

  std::string address;
  MethodId method;
  Bytes payload;
  Duration timeout{};
  // Uses a connection of its own, and gives kTimeout if the destination's host accepts that but
  // does not answer. Requires feature version 5.
  bool needs_new_connection = false;
};

}  // namespace reelfs::rpc
