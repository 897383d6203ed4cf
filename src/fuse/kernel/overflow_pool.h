#pragma once

#include <cstddef>
#include <string>

#include "runtime/process.h"
#include "runtime/worker_pool.h"

namespace reelfs::fuse {

// For calls that can wait in the kernel for an unavailable file, and must not delay those for other
// files. While its permanent threads are busy, each call gets a thread of its own, if the system
// permits another one. It must outlive the completions.
class OverflowPool final : public WorkerPool {
 public:
  OverflowPool(Process& process, const std::string& name, size_t permanent_thread_count)
      : permanent_pool_(process.create_worker_pool(name, permanent_thread_count)),
        permanent_thread_count_(permanent_thread_count) {}

  void submit_work(Callback work, Callback completion) override;

 private:
  WorkerPool& permanent_pool_;
  const size_t permanent_thread_count_;
  size_t permanent_work_count_ = 0;
};

}  // namespace reelfs::fuse
