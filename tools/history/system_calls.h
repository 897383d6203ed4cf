// The calls of a history as blocking system calls on a mount.
#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "checker/history.h"
#include "runtime/real/file_descriptor.h"

namespace reelfs::history {

using SharedDescriptor = std::shared_ptr<FileDescriptor>;
// O_PATH descriptors.
using InodeHandles = std::map<InodeId, SharedDescriptor>;

// Makes the calling thread access files as the user of the workloads.
void assume_worker_credentials();

// Returns the inodes for which `call` needs handles, or none if no system call can make it.
std::vector<InodeId> list_required_inodes(const checker::Call& call);
// Returns handles of the directory `path` and of what a walk finds below it.
InodeHandles open_tree(const std::string& path);
checker::Outcome make_namespace_call(const InodeHandles& handles, const checker::Call& call);

Result<SharedDescriptor> open_path(const std::string& path, int flags);
Status close_descriptor(FileDescriptor& file);
Result<Bytes> read_range(const FileDescriptor& file, uint64_t offset, size_t length);
Result<Bytes> read_whole_file(const FileDescriptor& file);
Status write_range(const FileDescriptor& file, uint64_t offset, const Bytes& data);
// `command` is F_OFD_SETLK or F_OFD_SETLKW.
Status set_range_lock(const FileDescriptor& file, int command, const checker::LockCall& call);
// Supports reads, writes, appends and locks. `file` is open at `path`.
checker::Outcome make_file_call(const std::string& path, const FileDescriptor& file,
                                const checker::Call& call);

}  // namespace reelfs::history
