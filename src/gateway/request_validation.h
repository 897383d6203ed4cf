// Checks that depend on a request alone. Their errors need no record, because every copy of the
// request gets the same one.
#pragma once

#include "base/result.h"
#include "protocol/inode_operations.h"
#include "protocol/namespace_operations.h"

namespace reelfs::gateway {

// Native clients use kMaximumSlotCount slots. The NFS front end uses one for each step of each
// operation of each of its slots.
inline constexpr uint32_t kRequestSlotLimit = 1U << 15;

Status check_request_id(const RequestId& id);
Status check_credentials(const Credentials& credentials);
Status check_arguments(const CreateRequest& request);
Status check_arguments(const SetAttributesRequest& request);
Status check_arguments(const RemoveRequest& request);
Status check_arguments(const RenameRequest& request);

}  // namespace reelfs::gateway
