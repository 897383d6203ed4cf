#include "runtime/real/tls/credentials.h"

#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/rand.h>
#include <openssl/x509v3.h>

#include <algorithm>
#include <array>

#include "runtime/real/tls/openssl_support.h"

namespace reelfs {
namespace {

constexpr std::array<std::string_view, 3> kRoleNames = {"client", "administrator", "node"};
// Releases before 0.4.0 check the start of the validity, perhaps on a wall clock that is behind.
constexpr int kBackdatingDays = 365;
constexpr int kAuthorityValidityDays = 30 * 365;
constexpr int kCredentialValidityDays = 10 * 365;

tl::unexpected<Error> make_issuing_error() {
  return make_error(ErrorCode::kInvalidArgument, "cannot create a certificate: {}",
                    take_openssl_error());
}

bool add_subject_field(X509& certificate, int field_id, std::string_view value) {
  return X509_NAME_add_entry_by_NID(X509_get_subject_name(&certificate), field_id, MBSTRING_UTF8,
                                    reinterpret_cast<const unsigned char*>(value.data()),
                                    static_cast<int>(value.size()), -1, 0) == 1;
}

bool add_certificate_extension(X509& certificate, int extension_id, const char* value) {
  X509_EXTENSION* const extension = X509V3_EXT_nconf_nid(nullptr, nullptr, extension_id, value);
  const bool is_added = extension != nullptr && X509_add_ext(&certificate, extension, -1) == 1;
  X509_EXTENSION_free(extension);
  return is_added;
}

struct KeyAndCertificate {
  OpenSslPointer<EVP_PKEY> key;
  OpenSslPointer<X509> certificate;
};

Result<KeyAndCertificate> create_unsigned_certificate(std::string_view unit, std::string_view name,
                                                      int validity_days) {
  OpenSslPointer<EVP_PKEY> key(EVP_PKEY_Q_keygen(nullptr, nullptr, "EC", "P-256"));
  OpenSslPointer<X509> owner(X509_new());
  X509* const certificate = owner.get();
  uint64_t serial_number = 0;
  const bool is_complete =
      key && owner && X509_set_version(certificate, X509_VERSION_3) == 1 &&
      RAND_bytes(reinterpret_cast<unsigned char*>(&serial_number), sizeof(serial_number)) == 1 &&
      ASN1_INTEGER_set_uint64(X509_get_serialNumber(certificate), serial_number) == 1 &&
      X509_time_adj_ex(X509_getm_notBefore(certificate), -kBackdatingDays, 0, nullptr) != nullptr &&
      X509_time_adj_ex(X509_getm_notAfter(certificate), validity_days, 0, nullptr) != nullptr &&
      X509_set_pubkey(certificate, key.get()) == 1 &&
      add_subject_field(*certificate, NID_organizationalUnitName, unit) &&
      add_subject_field(*certificate, NID_commonName, name);
  if (!is_complete) return make_issuing_error();
  return KeyAndCertificate{std::move(key), std::move(owner)};
}

bool sign_certificate(X509& certificate, const KeyAndCertificate& issuer) {
  return X509_set_issuer_name(&certificate, X509_get_subject_name(issuer.certificate.get())) == 1 &&
         X509_sign(&certificate, issuer.key.get(), EVP_sha256()) > 0;
}

std::string read_memory_bio(BIO& bio) {
  char* data = nullptr;
  const auto size = static_cast<size_t>(BIO_get_mem_data(&bio, &data));
  return {data, size};
}

std::string format_certificate(const X509& certificate) {
  const OpenSslPointer<BIO> bio(BIO_new(BIO_s_mem()));
  PEM_write_bio_X509(bio.get(), &certificate);
  return read_memory_bio(*bio);
}

std::string format_private_key(const EVP_PKEY& key) {
  const OpenSslPointer<BIO> bio(BIO_new(BIO_s_mem()));
  PEM_write_bio_PrivateKey(bio.get(), &key, nullptr, nullptr, 0, nullptr, nullptr);
  return read_memory_bio(*bio);
}

Result<KeyAndCertificate> parse_key_and_certificate(const std::string& key_pem,
                                                    const std::string& certificate_pem) {
  KeyAndCertificate result;
  ASSIGN_OR_RETURN(result.key, parse_private_key(key_pem));
  ASSIGN_OR_RETURN(result.certificate, parse_certificate(certificate_pem, "the certificate"));
  if (X509_check_private_key(result.certificate.get(), result.key.get()) != 1) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the private key does not match the certificate: {}", take_openssl_error());
  }
  return result;
}

}  // namespace

Result<CertificateAuthority> create_certificate_authority() {
  // OpenSSL finds an issuer by its name, so two authorities that are trusted together need two
  // names.
  uint64_t suffix = 0;
  if (RAND_bytes(reinterpret_cast<unsigned char*>(&suffix), sizeof(suffix)) != 1)
    return make_issuing_error();
  ASSIGN_OR_RETURN(const KeyAndCertificate authority,
                   create_unsigned_certificate("authority", fmt::format("reelfs {:016x}", suffix),
                                               kAuthorityValidityDays));
  X509& certificate = *authority.certificate;
  if (!add_certificate_extension(certificate, NID_basic_constraints,
                                 "critical,CA:TRUE,pathlen:0") ||
      !add_certificate_extension(certificate, NID_key_usage, "critical,keyCertSign,cRLSign") ||
      !sign_certificate(certificate, authority)) {
    return make_issuing_error();
  }
  return CertificateAuthority{format_certificate(certificate), format_private_key(*authority.key)};
}

Result<bool> is_authority_being_replaced(const CertificateAuthority& authority) {
  ASSIGN_OR_RETURN(const auto certificates, parse_authority_certificates(authority.certificate));
  ASSIGN_OR_RETURN(const std::string issuer, find_issuing_certificate(authority));
  return issuer != format_certificate(*certificates.front());
}

Result<CertificateAuthority> add_certificate_authority(const CertificateAuthority& authority) {
  ASSIGN_OR_RETURN(const bool is_being_replaced, is_authority_being_replaced(authority));
  if (is_being_replaced) {
    return make_error(ErrorCode::kAlreadyExists,
                      "the authority is already being replaced; retire the old one first");
  }
  ASSIGN_OR_RETURN(CertificateAuthority result, create_certificate_authority());
  ASSIGN_OR_RETURN(const std::string old_certificate, find_issuing_certificate(authority));
  result.certificate.insert(0, old_certificate);
  return result;
}

Result<std::string> find_issuing_certificate(const CertificateAuthority& authority) {
  ASSIGN_OR_RETURN(const auto key, parse_private_key(authority.private_key));
  ASSIGN_OR_RETURN(const auto certificates, parse_authority_certificates(authority.certificate));
  for (const OpenSslPointer<X509>& certificate : certificates) {
    if (EVP_PKEY_eq(X509_get0_pubkey(certificate.get()), key.get()) == 1)
      return format_certificate(*certificate);
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "the authority's private key does not match its certificate");
}

Result<TlsCredentials> issue_credentials(const CertificateAuthority& authority,
                                         const PeerIdentity& identity) {
  ASSIGN_OR_RETURN(const std::string issuer_pem, find_issuing_certificate(authority));
  ASSIGN_OR_RETURN(const KeyAndCertificate issuer,
                   parse_key_and_certificate(authority.private_key, issuer_pem));
  ASSIGN_OR_RETURN(const KeyAndCertificate subject,
                   create_unsigned_certificate(get_role_name(identity.role), identity.name,
                                               kCredentialValidityDays));
  X509& certificate = *subject.certificate;
  if (!add_certificate_extension(certificate, NID_basic_constraints, "critical,CA:FALSE") ||
      (!identity.export_path.empty() &&
       !add_subject_field(certificate, NID_description, identity.export_path)) ||
      !sign_certificate(certificate, issuer)) {
    return make_issuing_error();
  }
  return TlsCredentials{authority.certificate, format_certificate(certificate),
                        format_private_key(*subject.key)};
}

Result<PeerIdentity> verify_certificate(const std::string& authority_pem,
                                        const std::string& certificate_pem) {
  ASSIGN_OR_RETURN(const auto authorities, parse_authority_certificates(authority_pem));
  ASSIGN_OR_RETURN(const auto certificate, parse_certificate(certificate_pem, "the certificate"));
  const bool is_signed = std::ranges::any_of(authorities, [&](const auto& authority) {
    return X509_verify(certificate.get(), X509_get0_pubkey(authority.get())) == 1;
  });
  ERR_clear_error();
  if (!is_signed) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the certificate is not signed by the authority certificate");
  }
  return read_certificate_identity(*certificate);
}

Result<PeerIdentity> verify_credentials(const TlsCredentials& credentials) {
  ASSIGN_OR_RETURN(PeerIdentity identity,
                   verify_certificate(credentials.authority_certificate, credentials.certificate));
  RETURN_IF_ERROR(parse_key_and_certificate(credentials.private_key, credentials.certificate));
  return identity;
}

std::string_view get_role_name(PeerRole role) { return kRoleNames.at(static_cast<size_t>(role)); }

Result<PeerRole> parse_role_name(std::string_view name) {
  for (size_t index = 0; index < kRoleNames.size(); ++index) {
    if (kRoleNames[index] == name) return static_cast<PeerRole>(index);
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "role \"{}\" is not one of client, administrator and node", name);
}

}  // namespace reelfs
