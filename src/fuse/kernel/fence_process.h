// A node can hold a change of a dead daemon for any time, and then apply it over later work. So the
// daemon keeps the fences of its unanswered changes in shared memory. If any is left at its death,
// the supervisor runs this program again to send them, and aborts the connection only afterwards.
// The loss marks of its uncommitted writes are stored in the same way.
//
// See journal/bugs/mount-names/change-after-daemon-death.md.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "client/session/fence_table.h"
#include "fuse/mount.h"
#include "runtime/real/file_descriptor.h"

namespace reelfs::fuse {

// The daemon creates it before it forks the supervisor.
class FenceProcess {
 public:
  FenceProcess() = default;
  FenceProcess(const FenceProcess&) = delete;
  FenceProcess& operator=(const FenceProcess&) = delete;
  ~FenceProcess();

  Status prepare_process(const MountOptions& options);
  // These three require prepare_process.
  [[nodiscard]] client::FenceTable& get_table() const { return *table_; }
  [[nodiscard]] int get_descriptor() const { return table_file_.get_value(); }
  // Runs in the supervisor, and does not allocate. Until the fences are confirmed, it fails each
  // new request except a close and an fsync. Those, and what the daemon has read, keep waiting.
  void send_fences(int device_descriptor) const;

 private:
  [[noreturn]] void execute_program() const;

  FileDescriptor table_file_;
  client::FenceTable* table_ = nullptr;
  std::vector<std::string> arguments_;
  std::vector<std::string> environment_;
  std::vector<char*> argument_pointers_;
  std::vector<char*> environment_pointers_;
};

// Returns the table's descriptor if a supervisor has started this process, which must have one
// thread.
std::optional<int> find_inherited_fence_table();
// Returns when no change of that table can apply any more, and its marks are stored.
Status send_inherited_fences(int table_descriptor, const MountOptions& options,
                             const ProcessFactory& create_process);

}  // namespace reelfs::fuse
