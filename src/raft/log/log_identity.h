#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "base/ids.h"
#include "runtime/process.h"

namespace reelfs::raft {

inline const std::string kLogDirectory = "raft";

// The immutable properties of a log. See docs/formats/raft-log.md.
struct LogIdentity {
  DiskId disk;
  // Starts every record. It is random and never leaves the node, so no payload can imitate it.
  uint64_t record_tag = 0;
};

// Returns the kCorruptData error for a disk whose content cannot be trusted because of `cause`.
tl::unexpected<Error> make_lost_disk_error(std::string_view cause);

// Reads the identity of the log in the process's data disk, or durably creates it.
Result<LogIdentity> open_log_identity(Process& process, DiskId initial_disk_id);

}  // namespace reelfs::raft
