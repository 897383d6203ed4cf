// The POSIX rules that several namespace mutations share.
#pragma once

#include "metadata/operations/planner.h"

namespace reelfs::metadata {

Status check_search_access(const Credentials& credentials, const ObservedEntry& entry);
// Requires that the entry does not exist.
Status check_insertion(const Planner& planner, const Credentials& credentials,
                       const ObservedEntry& entry);
// Checks write access to the directory and its sticky bit. Requires that the entry exists.
Task<Status> check_removal(Planner& planner, const Credentials& credentials,
                           const ObservedEntry& entry);
// Plans the loss of the link in `entry`, which the caller removes or replaces. A directory must
// be empty.
Task<Status> plan_link_removal(Planner& planner, const Credentials& credentials,
                               const ObservedEntry& entry, SessionId remover = {});

}  // namespace reelfs::metadata
