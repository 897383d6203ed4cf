// The cluster's certificate authority and the credentials that it issues. All fields are PEM text.
#pragma once

#include <string>
#include <string_view>

#include "base/result.h"
#include "runtime/network.h"

namespace reelfs {

struct CertificateAuthority {
  // The old and the new certificate while the authority is being replaced.
  std::string certificate;
  std::string private_key;
};

// What a process needs to prove its identity and to verify its peers.
struct TlsCredentials {
  std::string authority_certificate;
  std::string certificate;
  std::string private_key;
};

Result<CertificateAuthority> create_certificate_authority();
// True if the private key belongs to a later certificate than the first.
Result<bool> is_authority_being_replaced(const CertificateAuthority& authority);
// Returns a new authority whose `certificate` also has that of `authority`.
Result<CertificateAuthority> add_certificate_authority(const CertificateAuthority& authority);
// Returns the one certificate that belongs to the private key.
Result<std::string> find_issuing_certificate(const CertificateAuthority& authority);
// `identity.name` has 1 to 64 characters. The serial number is chosen here.
Result<TlsCredentials> issue_credentials(const CertificateAuthority& authority,
                                         const PeerIdentity& identity);
// Returns the identity in a certificate, after checking that the authority signed it.
Result<PeerIdentity> verify_certificate(const std::string& authority_pem,
                                        const std::string& certificate_pem);
// Also checks that the key matches the certificate.
Result<PeerIdentity> verify_credentials(const TlsCredentials& credentials);

// The names are "client", "administrator" and "node".
std::string_view get_role_name(PeerRole role);
Result<PeerRole> parse_role_name(std::string_view name);

}  // namespace reelfs
