#pragma once

#include <vector>

#include "metadata/content/write_epochs.h"
#include "runtime/semaphore.h"
#include "runtime/task.h"
#include "storage/view.h"

namespace reelfs::metadata {
class LeaderContext;
}

namespace reelfs::metadata::file {

// Garbage hints can be lost, so each released chunk also has a row. The auditor repeats the hint
// while a chunk server has the chunk, and erases the row when the deletion is durable.
class ReleaseAuditor {
 public:
  ReleaseAuditor(LeaderContext& leader, ChunkClassifier& classifier)
      : leader_(leader), classifier_(classifier) {}

  // Runs for the whole term, and begins with the rows that earlier leaders left.
  Task<Status> run_audits();
  void schedule_audit() { is_audit_due_ = true; }
  // Held from a verdict until its row is erased, which would also erase a release in between.
  Semaphore& get_verdict_mutex() { return verdict_mutex_; }

 private:
  Task<Status> audit_rows();
  Task<Status> audit_page(const std::vector<storage::Row>& rows);

  LeaderContext& leader_;
  ChunkClassifier& classifier_;
  bool is_audit_due_ = true;
  Semaphore verdict_mutex_{1};
};

}  // namespace reelfs::metadata::file
