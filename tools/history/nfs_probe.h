#pragma once

#include <memory>
#include <string>

#include "checker/workloads/worker.h"

namespace reelfs::history {

// An NFS session on one node that never resends. It is opened before the node is isolated, so that
// the node has everything cached that it may cache, and it serves for one probe.
class NfsProbe {
 public:
  // `directory_name` is in the root. The workers' user may create entries in it.
  static Task<Result<NfsProbe>> prepare_probe(RecordNetwork& network, std::string address,
                                              std::string directory_name);

  // Sends a lookup, an attribute read or a create, which `index` selects in turn.
  Task<checker::Outcome> send_probe(size_t index);

 private:
  std::unique_ptr<nfs_client::Session> session_;
  nfs_client::FileHandle directory_;
};

}  // namespace reelfs::history
