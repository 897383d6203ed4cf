#pragma once

#include "transfer/import_context.h"

namespace reelfs::transfer {

// Makes options.path equal to options.source_directory; docs/import.md has the rules. An entry that
// fails is reported and counted, and the others are still imported. `pool` reads the source.
Task<Result<ImportCounts>> import_tree(Network& network, client::ClientOptions client_options,
                                       WorkerPool& pool, ImportOptions options);

}  // namespace reelfs::transfer
