// A placeholder is a new node with which a lookup is answered while its directory is relocated.
// Requests for it wait for that relocation. Their callers hold no lock that the relocation needs:
// only one call has found the node, and every use of it begins with a request under no lock but
// the node's own.
//
// The exception is a rename that has found the placeholder under one of its two names. Unless
// its stack shows that, the kernel caches nothing. The rename then checks the permissions of the
// placeholder's parent first, and that request cancels the wait.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <sys/types.h>

#include <optional>

#include "fuse/nodes/node_table.h"
#include "runtime/future.h"

namespace reelfs::fuse {

class PlaceholderTable {
 public:
  struct Placeholder {
    Future<RelocationOutcome> relocation;
    KernelNodeId parent;
    // The caller of the lookup, until the first request for the placeholder.
    std::optional<pid_t> thread_id;

    void transfer_state(auto& archive);
  };

  void add_placeholder(KernelNodeId id, Placeholder placeholder) {
    placeholders_.emplace(id, std::move(placeholder));
  }
  // Called for every `request`, in the kernel's format. Returns the relocation that it must await.
  [[nodiscard]] std::optional<Future<RelocationOutcome>> record_request(const char* request);

  void transfer_state(auto& archive);

 private:
  absl::flat_hash_map<KernelNodeId, Placeholder> placeholders_;
};

}  // namespace reelfs::fuse
