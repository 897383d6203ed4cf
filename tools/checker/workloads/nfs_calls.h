// The calls of the workloads, made through a worker's NFS session.
#pragma once

#include "checker/workloads/worker.h"

namespace reelfs::checker {

// Obtains the handle of the directory `name` in the root.
Task<Status> look_up_nfs_scope(Worker& worker, std::string name);

// Returns false if `call` must be made natively. Otherwise it may widen the call to what NFS has.
bool adapt_call_to_nfs(const Worker& worker, Call& call);
// Requires a call that adapt_call_to_nfs accepted.
Task<Outcome> record_nfs_call(Worker& worker, ScopeId scope, Call call);

// These require that the directory was seen over NFS.
Task<Result<nfs_client::OpenFile>> open_nfs_entry(Worker& worker, EntryName entry,
                                                  uint32_t share_access);
Task<Result<Bytes>> read_nfs_entry(Worker& worker, EntryName entry, uint32_t length);
Task<Status> publish_over_nfs(Worker& worker, EntryName temporary, std::string name, Bytes content);

// Performs a ReadCall, a LockCall or a WriteCall with an offset.
Task<Outcome> perform_nfs_file_call(Worker& worker, nfs_client::OpenFile& file, Call call);

}  // namespace reelfs::checker
