#pragma once

#include "checker/workloads/workload.h"

namespace reelfs::checker {

// The base of the workloads whose scope is one file.
class FileWorkload : public Workload {
 public:
  Task<> read_final_state(Worker& worker) override;

 protected:
  using File = std::unique_ptr<WorkloadFile>;
  static constexpr uint8_t kReadAndWrite = kAccessRead | kAccessWrite;

  explicit FileWorkload(std::string name) : Workload(std::move(name), ScopeKind::kFile) {}

  Task<Status> create_files(Worker& worker) override;
  // Returns nullptr after a failure, which it records as a failed read.
  Task<File> open_file(Worker& worker, client::OpenOptions options);
  // Performs and records `call`, which must be a call of a file scope. Writes are flushed.
  Task<Outcome> record_call(Worker& worker, WorkloadFile& file, Call call);
  // Records `call` around an open, the call and a close.
  Task<Outcome> record_call_with_open(Worker& worker, Call call);

  static bool is_out_of_space(const Outcome& outcome) {
    return outcome.error && outcome.error->code == ErrorCode::kNoSpace;
  }
  [[nodiscard]] InodeId get_inode() const { return inode_; }

 private:
  static constexpr const char* kFileName = "file";

  Task<Result<File>> try_open_file(Worker& worker, client::OpenOptions options);
  Task<Outcome> perform_call_with_open(Worker& worker, Call call);

  InodeId inode_;
};

}  // namespace reelfs::checker
