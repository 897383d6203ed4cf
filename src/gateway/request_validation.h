// Checks that depend on a request alone. Their errors need no record, because every copy of the
// request gets the same one.
#pragma once

#include "base/result.h"
#include "protocol/namespace_operations.h"

namespace reelfs::gateway {

Status check_request_id(const RequestId& id);
Status check_credentials(const Credentials& credentials);
Status check_arguments(const CreateRequest& request);
Status check_arguments(const RemoveRequest& request);
Status check_arguments(const RenameRequest& request);

}  // namespace reelfs::gateway
