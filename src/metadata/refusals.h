// Refusals that are decided outside the shard of a mutation. Another copy of the mutation may have
// run, or may arrive later, so the refusal is valid only once that shard has recorded it.
#pragma once

#include <string>

#include "base/result.h"
#include "protocol/capabilities.h"
#include "runtime/task.h"

namespace reelfs {
class ShardRouter;
}

namespace reelfs::metadata {

class DirectoryRouter;

// Selects the shard that has a mutation's request record.
struct MutationTarget {
  InodeId inode;
  // If not empty, the target is this entry of the directory `inode`.
  std::string name;
};

template <Mutation Request>
MutationTarget get_mutation_target(const Request& request) {
  if constexpr (requires { request.entry; }) {
    return {request.entry.directory, request.entry.name};
  } else {
    return {request.inode};
  }
}

// Records `error` as the reply to `id`, unless that has one. Succeeds if the recorded reply is a
// success, and otherwise fails with the recorded error.
struct RefuseRequest {
  static constexpr MethodId kMethod{521};
  using Response = rpc::Empty;

  RequestId id;
  MutationTarget target;
  Error error;
};

Task<Result<rpc::Empty>> send_refusal(ShardRouter& router, DirectoryRouter& directory_router,
                                      RefuseRequest request);

}  // namespace reelfs::metadata
