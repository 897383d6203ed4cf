// The names of the methods that this process serves. Thread-safe.
#pragma once

#include <optional>
#include <string>
#include <typeinfo>

#include "rpc/method.h"

namespace reelfs::rpc {

void record_method_type(MethodId method, const std::type_info& request_type);
// Returns "write_chunk" for WriteChunkRequest, and for a template with that last argument.
[[nodiscard]] std::optional<std::string> find_method_name(MethodId method);

}  // namespace reelfs::rpc
