#pragma once

#include "checker/workloads/worker.h"

namespace reelfs::checker {

// `call` must be a call of a namespace scope.
Task<Outcome> perform_namespace_call(Worker& worker, Call call);
// Performs and records `call`.
Task<Outcome> record_namespace_call(Worker& worker, ScopeId scope, Call call);

// Records a listing of every directory below `root`, and the lookup and attributes of every entry.
Task<> record_tree_walk(Worker& worker, ScopeId scope, InodeId root);

}  // namespace reelfs::checker
