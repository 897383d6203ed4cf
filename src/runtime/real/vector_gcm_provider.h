#pragma once

#include <openssl/crypto.h>

#include <memory>

namespace reelfs {

// Returns a new OpenSSL library context. If the processor has the vector AES instructions, which
// OpenSSL 3.0 does not use, its AES-128-GCM is that of Intel's multi-buffer library. OpenSSL still
// runs the handshake and the record protocol. See journal/file-data-speed.md.
std::shared_ptr<OSSL_LIB_CTX> create_openssl_library();

}  // namespace reelfs
