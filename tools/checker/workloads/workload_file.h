#pragma once

#include <memory>

#include "checker/history.h"
#include "client/file/open_file.h"

namespace reelfs::checker {

// An open file of the client library, of a mount or of an NFS session. It is one lock owner.
class WorkloadFile {
 public:
  virtual ~WorkloadFile() = default;

  // `call` must be a call of a file scope, and only over NFS a GetSizeCall. Writes are flushed.
  virtual Task<Outcome> perform_call(Call call) = 0;
  virtual Task<Status> buffer_write(WriteCall call) = 0;
  virtual Task<Outcome> wait_for_lock(LockCall call) = 0;
  virtual Task<Status> close_file() = 0;
};

[[nodiscard]] FileLock convert_to_lock(const LockCall& call);
// Copies `data`, which may share a much larger buffer.
[[nodiscard]] Outcome convert_data_to_outcome(const Result<Bytes>& data);

std::unique_ptr<WorkloadFile> wrap_library_file(std::unique_ptr<client::OpenFile> file);

}  // namespace reelfs::checker
