// Path resolution. Each component is one linearizable lookup; a whole walk is not atomic. A path
// that starts with '/' is resolved from the root, any other from `start`. Symbolic links are
// followed, and absolute targets are relative to the root of the file system.
#pragma once

#include <memory>
#include <string>

#include "client/session/session.h"

namespace reelfs::client {

// Follows a symbolic link in the last component too.
Task<Result<Attributes>> resolve_path(Session& session, Credentials credentials, std::string path,
                                      InodeId start = kRootInode);
// mkdir -p. Returns the last directory.
Task<Result<InodeId>> create_directories(Session& session, Credentials credentials,
                                         std::string path, InodeId start = kRootInode);
Task<Result<std::unique_ptr<OpenFile>>> open_path(Session& session, Credentials credentials,
                                                  std::string path, OpenOptions options = {},
                                                  InodeId start = kRootInode);

}  // namespace reelfs::client
