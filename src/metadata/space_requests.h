// The requests that wait for SpaceAdmission before their handlers run. The others, such as those
// that keep sessions and resolve intents, never wait for space.
#pragma once

#include <optional>
#include <type_traits>

#include "metadata/file/messages.h"
#include "metadata/space_admission.h"
#include "protocol/conditional_operations.h"
#include "protocol/data_operations.h"
#include "protocol/inode_operations.h"
#include "protocol/lock_operations.h"
#include "protocol/namespace_operations.h"

namespace reelfs::metadata {

struct PrepareRenameSourceRequest;
struct PrepareRequest;

template <typename Request, typename... Candidates>
inline constexpr bool kIsRequestAmong = (std::is_same_v<Request, Candidates> || ...);

template <typename Request>
std::optional<SpaceUse> get_largest_space_use(const Request& request) {
  if constexpr (kIsRequestAmong<Request, CreateRequest, LinkRequest, file::CommitWriteRequest,
                                AllocateRequest, SetExtendedAttributeRequest>) {
    return SpaceUse::kNewData;
  } else if constexpr (kIsRequestAmong<Request, RenameRequest, ReplaceExpectedDirectoryRequest,
                                       ReplaceExpectedFileRequest>) {
    return request.entry.name.size() > request.source.name.size() ? SpaceUse::kGrowth
                                                                  : SpaceUse::kRewrite;
  } else if constexpr (std::is_same_v<Request, PrepareRenameSourceRequest>) {
    return SpaceUse::kRewrite;
  } else if constexpr (std::is_same_v<Request, SetAttributesRequest>) {
    if (request.access_acl || request.default_acl || request.size.value_or(0) > 0)
      return SpaceUse::kLargeRewrite;
    if (!request.loss_mark) return SpaceUse::kRewrite;
  } else if constexpr (std::is_same_v<Request, SetLockRequest>) {
    if (request.lock.type != LockType::kUnlock) return SpaceUse::kRewrite;
  } else if constexpr (kIsRequestAmong<Request, RemoveRequest, RemoveExpectedDirectoryRequest,
                                       PrepareRequest>) {
    // The coordinator has admitted a prepare, which may belong to a removal.
    return SpaceUse::kRelease;
  }
  return std::nullopt;
}

}  // namespace reelfs::metadata
