#include "runtime/real/tls/credentials.h"

#include <gmock/gmock.h>

namespace reelfs {
namespace {

class CredentialsTest : public testing::Test {
 protected:
  std::string get_verification_error() { return verify_credentials(credentials_).error().message; }

  CertificateAuthority authority_ = *create_certificate_authority();
  TlsCredentials credentials_ = *issue_credentials(authority_, {PeerRole::kAdministrator, "alice"});
};

TEST_F(CredentialsTest, CertificateCarriesRoleAndName) {
  const PeerIdentity identity = *verify_credentials(credentials_);
  EXPECT_EQ(identity.role, PeerRole::kAdministrator);
  EXPECT_EQ(identity.name, "alice");
}

TEST_F(CredentialsTest, KeyOfAnotherCertificateIsRejected) {
  credentials_.private_key = authority_.private_key;
  EXPECT_THAT(get_verification_error(), testing::HasSubstr("does not match"));
}

TEST_F(CredentialsTest, AuthorityOfAnotherClusterIsRejected) {
  credentials_.authority_certificate = create_certificate_authority()->certificate;
  EXPECT_THAT(get_verification_error(), testing::HasSubstr("not signed by"));
}

TEST_F(CredentialsTest, TextThatIsNotPemIsRejected) {
  credentials_.certificate = "text";
  EXPECT_THAT(get_verification_error(), testing::HasSubstr("not a PEM certificate"));
}

}  // namespace
}  // namespace reelfs
