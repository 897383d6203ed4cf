#pragma once

#include "protocol/types.h"

namespace reelfs::client {

// What reads and writes through one open file present to the server.
struct FileAuthority {
  Credentials credentials;
  OpenToken token;
};

}  // namespace reelfs::client
