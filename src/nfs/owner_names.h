// The names of users and groups, which macOS and FreeBSD's nfsuserd send instead of numbers.
#pragma once

#include <functional>
#include <string>

#include "base/result.h"
#include "protocol/types.h"

namespace reelfs::nfs {

enum class OwnerKind : uint8_t { kUser, kGroup };

// Blocks, and returns the id of a name. Fails with kNotFound for an unknown name, and with
// kUnavailable if the name service fails.
using OwnerLookup = std::function<Result<uint32_t>(OwnerKind, const std::string&)>;

// The OwnerLookup of this machine's name service.
Result<uint32_t> look_up_system_owner(OwnerKind kind, const std::string& name);

// Blocks, and returns the id of `name`, which may end in "@domain". Fails with NFS4ERR_BADOWNER for
// an unknown name or a system account, and with NFS4ERR_DELAY if `lookup` fails.
Result<uint32_t> resolve_owner_name(const OwnerLookup& lookup, OwnerKind kind,
                                    const std::string& name);

}  // namespace reelfs::nfs
