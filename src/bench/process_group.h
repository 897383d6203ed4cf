#pragma once

#include <string>
#include <vector>

#include "base/result.h"
#include "runtime/task.h"

namespace reelfs::bench {

// The processes that run one benchmark together, usually on separate machines.
class ProcessGroup {
 public:
  virtual ~ProcessGroup() = default;

  // Every process calls this equally often. Returns the messages of all processes, by index.
  virtual Task<Result<std::vector<std::string>>> exchange_messages(std::string own_message) = 0;
};

}  // namespace reelfs::bench
