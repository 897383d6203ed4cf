#include "runtime/real/tls/openssl_support.h"

#include <openssl/err.h>
#include <openssl/pem.h>

#include "runtime/real/tls/credentials.h"

namespace reelfs {
namespace {

OpenSslPointer<BIO> open_pem_reader(const std::string& pem) {
  return OpenSslPointer<BIO>(BIO_new_mem_buf(pem.data(), static_cast<int>(pem.size())));
}

// Without a callback, OpenSSL would prompt on the terminal for the passphrase of an encrypted key.
int refuse_passphrase(char* /*buffer*/, int /*size*/, int /*is_writing*/, void* /*argument*/) {
  return -1;
}

std::string read_subject_field(const X509& certificate, int field_id) {
  const X509_NAME* const subject = X509_get_subject_name(&certificate);
  const int index = X509_NAME_get_index_by_NID(subject, field_id, -1);
  if (index < 0) return {};
  const ASN1_STRING* const value = X509_NAME_ENTRY_get_data(X509_NAME_get_entry(subject, index));
  return {reinterpret_cast<const char*>(ASN1_STRING_get0_data(value)),
          static_cast<size_t>(ASN1_STRING_length(value))};
}

}  // namespace

std::string take_openssl_error() {
  const auto code = ERR_get_error();
  ERR_clear_error();
  if (code == 0) return "the peer closed the connection";
  const char* const reason = ERR_reason_error_string(code);
  return reason != nullptr ? reason : fmt::format("OpenSSL error {:#x}", code);
}

Result<OpenSslPointer<X509>> parse_certificate(const std::string& pem, std::string_view description,
                                               OSSL_LIB_CTX* library) {
  // A failed decoder may free the object and clear the pointer.
  X509* target = X509_new_ex(library, nullptr);
  const bool is_parsed =
      PEM_read_bio_X509(open_pem_reader(pem).get(), &target, refuse_passphrase, nullptr) != nullptr;
  OpenSslPointer<X509> certificate(target);
  if (is_parsed) return certificate;
  return make_error(ErrorCode::kInvalidArgument, "{} is not a PEM certificate: {}", description,
                    take_openssl_error());
}

Result<std::vector<OpenSslPointer<X509>>> parse_authority_certificates(const std::string& pem,
                                                                       OSSL_LIB_CTX* library) {
  constexpr std::string_view kHeader = "-----BEGIN CERTIFICATE-----";
  std::vector<OpenSslPointer<X509>> certificates;
  for (size_t offset = 0; offset != std::string::npos;) {
    ASSIGN_OR_RETURN(certificates.emplace_back(),
                     parse_certificate(pem.substr(offset), "the authority certificate", library));
    offset = pem.find(kHeader, pem.find(kHeader, offset) + 1);
  }
  return certificates;
}

Result<OpenSslPointer<EVP_PKEY>> parse_private_key(const std::string& pem, OSSL_LIB_CTX* library) {
  OpenSslPointer<EVP_PKEY> key(PEM_read_bio_PrivateKey_ex(
      open_pem_reader(pem).get(), nullptr, refuse_passphrase, nullptr, library, nullptr));
  if (key) return key;
  return make_error(ErrorCode::kInvalidArgument, "the private key is not unencrypted PEM: {}",
                    take_openssl_error());
}

Result<PeerIdentity> read_certificate_identity(const X509& certificate) {
  ASSIGN_OR_RETURN(const PeerRole role,
                   parse_role_name(read_subject_field(certificate, NID_organizationalUnitName)));
  PeerIdentity identity{role, read_subject_field(certificate, NID_commonName),
                        read_subject_field(certificate, NID_description)};
  if (ASN1_INTEGER_get_uint64(&identity.serial_number, X509_get0_serialNumber(&certificate)) != 1) {
    return make_error(ErrorCode::kInvalidArgument, "the serial number does not fit 64 bits: {}",
                      take_openssl_error());
  }
  return identity;
}

}  // namespace reelfs
