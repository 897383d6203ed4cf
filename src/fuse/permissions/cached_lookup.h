#pragma once

#include <optional>

#include "fuse/kernel/request.h"

namespace reelfs::fuse {

// Answers the lookup of `name` from the session's cache, without reading the caller's supplementary
// groups. Returns nothing if the answer needs them or a server.
std::optional<Result<Attributes>> find_cached_entry(const Request& request, const KernelName& name,
                                                    client::LookupDetail detail);

}  // namespace reelfs::fuse
