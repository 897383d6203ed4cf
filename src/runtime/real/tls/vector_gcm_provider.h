#pragma once

#include <openssl/crypto.h>

#include <memory>

#include "base/result.h"

namespace reelfs {

// Returns a new OpenSSL library context whose AES-128-GCM is that of Intel's multi-buffer library,
// because OpenSSL 3.0 does not use the vector AES instructions. OpenSSL still runs the handshake
// and the record protocol. See journal/performance/file-data-speed.md.
Result<std::shared_ptr<OSSL_LIB_CTX>> create_openssl_library();

}  // namespace reelfs
