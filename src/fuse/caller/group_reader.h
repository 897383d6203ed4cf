#pragma once

#include <sys/types.h>

#include <string_view>
#include <vector>

#include "fuse/caller/thread_file_reader.h"
#include "gateway/access/group_resolver.h"
#include "protocol/types.h"

namespace reelfs::fuse {

// Reads the supplementary groups of calling threads, which FUSE requests do not carry. The groups
// are never cached, because setgroups changes them without notice.
class GroupReader {
 public:
  // Fails with kIoError if the status of the thread cannot be read.
  Result<std::vector<GroupId>> read_groups(pid_t thread_id);

 private:
  ThreadFileReader status_files_{"status"};
};

// Returns the groups that the name service has for `user`. Fails with kIoError if that does not
// answer.
Task<Result<std::vector<GroupId>>> resolve_user_groups(gateway::GroupResolver& name_service,
                                                       UserId user);

// Returns the groups in the text of /proc/<id>/status. Fails with kInvalidArgument if there are
// more than kMaximumGroupCount.
Result<std::vector<GroupId>> parse_status_groups(std::string_view status);

}  // namespace reelfs::fuse
