// The cluster's certificate authority and the credentials that it issues. All fields are PEM text.
#pragma once

#include <string>
#include <string_view>

#include "base/result.h"
#include "runtime/network.h"

namespace reelfs {

struct CertificateAuthority {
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
