#pragma once

#include <memory>
#include <string>

#include "checker/workloads/workload_file.h"

namespace reelfs::checker {

// One worker's access to the directory of its scope through a mount. Names are in that directory.
class MountAccess {
 public:
  virtual ~MountAccess() = default;

  // Opens the inodes that `call`, a call of a namespace scope, refers to. Returns false if that
  // fails, or if no system call reports the outcome that the model needs.
  virtual Task<bool> prepare_call(Call call) = 0;
  // Requires a successful prepare_call.
  virtual Task<Outcome> perform_call(Call call) = 0;

  virtual Task<Result<std::unique_ptr<WorkloadFile>>> open_file(std::string name) = 0;
  // Creates a file, writes it and closes it, without fsync.
  virtual Task<Status> write_file(std::string name, Bytes content) = 0;
  // Opens a file, waits for `hold_time` and reads it.
  virtual Task<Result<Bytes>> read_file(std::string name, Duration hold_time) = 0;
};

}  // namespace reelfs::checker
