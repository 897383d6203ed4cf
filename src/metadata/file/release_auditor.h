#pragma once

#include <string>
#include <vector>

#include "runtime/task.h"
#include "storage/view.h"

namespace reelfs::metadata {
class ShardLeader;
}

namespace reelfs::metadata::file {

// Garbage hints can be lost, so each released chunk also has a row. The auditor repeats the hint
// while a chunk server has the chunk, and then erases the row.
class ReleaseAuditor {
 public:
  explicit ReleaseAuditor(ShardLeader& leader) : leader_(leader) {}

  // Runs for the whole term, and begins with the rows that earlier leaders left.
  Task<Status> run_audits();
  void schedule_audit() { is_audit_due_ = true; }

 private:
  Task<Status> audit_rows();
  Task<Status> audit_page(const std::vector<storage::Row>& rows);
  Task<Status> erase_finished_rows();

  ShardLeader& leader_;
  bool is_audit_due_ = true;
  // The rows whose chunk was found deleted, or still referenced.
  std::vector<std::string> finished_keys_;
};

}  // namespace reelfs::metadata::file
