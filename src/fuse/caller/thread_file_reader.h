#pragma once

#include <sys/types.h>

#include <string>
#include <string_view>
#include <vector>

#include "runtime/real/file_descriptor.h"

namespace reelfs::fuse {

// Reads one file of /proc/<thread id> for any thread, and caches its descriptors. A descriptor
// refers to its thread, not to the id, so it fails once the id is reused.
class ThreadFileReader {
 public:
  // With `may_block`, a read that waits for a lock of the thread counts as failed.
  explicit ThreadFileReader(std::string file_name, bool may_block = false);

  // Returns the start of the file, which is valid until the next call. It is empty if the thread
  // cannot be inspected. The first refusal is logged.
  std::string_view read_file(pid_t thread_id);

 private:
  // Holds a status file beyond the end of kMaximumGroupCount groups of ten digits.
  static constexpr size_t kBufferSize = size_t{16} << 10;

  struct ThreadFile {
    pid_t thread_id = 0;
    FileDescriptor descriptor;
  };

  void report_refusal(pid_t thread_id, int error_number);

  std::string file_name_;
  bool may_block_;
  bool has_reported_refusal_ = false;
  // Indexed by thread id modulo the size.
  std::vector<ThreadFile> files_;
  std::string buffer_ = std::string(kBufferSize, '\0');
};

}  // namespace reelfs::fuse
