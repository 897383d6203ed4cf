// Plain TCP echoes beside a load, which show what the network alone adds to a publish.
#pragma once

#include <list>
#include <span>
#include <string>

#include "bench/recorder.h"
#include "runtime/record_network.h"
#include "runtime/task.h"

namespace reelfs::bench {

// Returns every record to its sender, on the event loop that constructs it.
class EchoServer {
 public:
  explicit EchoServer(RecordNetwork& network);

 private:
  std::list<std::unique_ptr<Connection>> connections_;
};

// Until `end`, starts ten chains per second. Each is six echoes in series through a random one of
// `addresses`. A chain that gets no answer within a second, as from a failed machine, is omitted.
Task<> measure_echo_chains(RecordNetwork& network, std::span<const std::string> addresses,
                           Recorder& recorder, TimePoint end);

}  // namespace reelfs::bench
