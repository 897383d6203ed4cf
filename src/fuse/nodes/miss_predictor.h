#pragma once

#include <sys/types.h>

#include <cstdint>
#include <string>

namespace reelfs::fuse {

// Predicts whether an open with O_CREAT and without O_EXCL finds no file at a name that has no
// dentry. A right prediction saves the lookup, and a wrong one makes the kernel repeat the call.
// See journal/performance/assumed-miss.md.
class MissPredictor {
 public:
  // The thread has created a file by such an open, after a lookup.
  void record_miss(pid_t thread_id);
  // The lookup of such an open has found its name.
  void record_existing_name() { miss_count_ = 0; }
  void record_prediction_result(bool was_right);

  // False also unless a thread with the same security label has created a file. SELinux and Smack
  // can refuse a create after the kernel's last request, and yet permit the open of a file.
  [[nodiscard]] bool predicts_miss(pid_t thread_id) const;

 private:
  // Consecutive.
  uint64_t miss_count_ = 0;
  uint64_t required_miss_count_ = 1;
  std::string creator_label_;
};

}  // namespace reelfs::fuse
