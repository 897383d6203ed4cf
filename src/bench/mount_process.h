#pragma once

#include <sys/types.h>

#include <memory>
#include <string>
#include <vector>

#include "base/result.h"

namespace reelfs::bench {

// A mount on a new temporary directory, and its daemon. All methods block.
class MountProcess {
 public:
  // `command` mounts its additional last argument and stays in the foreground. The daemon gets
  // SIGTERM when the calling thread ends.
  static Result<std::unique_ptr<MountProcess>> start_mount(std::vector<std::string> command);
  MountProcess() = default;
  MountProcess(const MountProcess&) = delete;
  MountProcess& operator=(const MountProcess&) = delete;
  ~MountProcess();

  [[nodiscard]] const std::string& get_mount_point() const { return mount_point_; }
  [[nodiscard]] pid_t get_process_id() const { return process_id_; }

 private:
  std::string mount_point_;
  pid_t process_id_ = 0;
};

}  // namespace reelfs::bench
