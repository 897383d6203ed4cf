#pragma once

#include <openssl/ssl.h>

#include <memory>
#include <string>
#include <vector>

#include "base/result.h"
#include "runtime/network.h"

namespace reelfs {

struct OpenSslDeleter {
  void operator()(BIO* object) const { BIO_free(object); }
  void operator()(EVP_PKEY* object) const { EVP_PKEY_free(object); }
  void operator()(SSL* object) const { SSL_free(object); }
  void operator()(SSL_CTX* object) const { SSL_CTX_free(object); }
  void operator()(X509* object) const { X509_free(object); }
};

template <typename T>
using OpenSslPointer = std::unique_ptr<T, OpenSslDeleter>;

// Describes the first error in the calling thread's OpenSSL error queue, and clears the queue.
std::string take_openssl_error();

// `description` names the input in the error message. A null `library` is OpenSSL's default.
Result<OpenSslPointer<X509>> parse_certificate(const std::string& pem, std::string_view description,
                                               OSSL_LIB_CTX* library = nullptr);
// Returns every certificate in `pem`, which holds two while the authority is being replaced.
Result<std::vector<OpenSslPointer<X509>>> parse_authority_certificates(
    const std::string& pem, OSSL_LIB_CTX* library = nullptr);
Result<OpenSslPointer<EVP_PKEY>> parse_private_key(const std::string& pem,
                                                   OSSL_LIB_CTX* library = nullptr);
// The subject's organizational unit is the role, and its common name is the name.
Result<PeerIdentity> read_certificate_identity(const X509& certificate);

}  // namespace reelfs
