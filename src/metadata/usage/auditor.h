#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "metadata/usage/messages.h"
#include "metadata/usage/tracker.h"

namespace reelfs::metadata::usage {

// Serves AuditUsageRequest. The comparison is exact although clients change the inodes meanwhile.
class Auditor {
 public:
  Auditor(LeaderContext& leader, Tracker& tracker) : leader_(leader), tracker_(tracker) {}

  Task<Result<AuditUsageRequest::Response>> continue_audit(uint64_t id);

 private:
  // Each phase ends when its cursor is kEndOfInodes.
  struct Audit {
    uint64_t generation = 0;
    TimePoint expiry_time;
    PartialCount count;
    InodeId next_local_usage;
    InodeId next_total;
    std::vector<std::string> findings;
  };

  Task<> expire_audit(uint64_t id);
  void audit_page(storage::View& view, Audit& audit) const;
  void compare_local_usage(storage::View& view, Audit& audit) const;
  void compare_parents(storage::View& view, Audit& audit) const;

  LeaderContext& leader_;
  Tracker& tracker_;
  std::map<uint64_t, std::shared_ptr<Audit>> audits_;
};

}  // namespace reelfs::metadata::usage
