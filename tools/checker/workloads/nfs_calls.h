// The calls of the workloads, made through a worker's NFS session.
#pragma once

#include "checker/workloads/worker.h"

namespace reelfs::checker {

// Obtains the handle of the scope's directory `name`.
Task<Status> look_up_nfs_scope(Worker& worker, std::string name);

// Returns false if `call` must be made natively. Otherwise it may widen the call to what NFS has.
bool adapt_call_to_nfs(const Worker& worker, Call& call);
// Requires a call that adapt_call_to_nfs accepted.
Task<Outcome> record_nfs_call(Worker& worker, ScopeId scope, Call call);

// These require that the directory was seen over NFS.
[[nodiscard]] nfs_client::Entry get_nfs_entry(const Worker& worker, const EntryName& entry);
Task<Status> publish_over_nfs(Worker& worker, EntryName temporary, std::string name, Bytes content);

}  // namespace reelfs::checker
