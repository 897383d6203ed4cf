#pragma once

#include "gateway/gateway.h"
#include "protocol/location_operations.h"

namespace reelfs::gateway {

// Executes `request`, whose directory has just been seen in `parent`.
Task<Result<FindDirectoryNameResponse>> find_directory_name(Gateway& gateway,
                                                            FindDirectoryNameRequest request,
                                                            Attributes parent);

}  // namespace reelfs::gateway
