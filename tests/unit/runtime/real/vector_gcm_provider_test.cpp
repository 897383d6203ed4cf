// A session of the product against one of plain OpenSSL, which is what earlier releases run.
#include <gmock/gmock.h>

#include <numeric>

#include "runtime/real/tls/tls_context.h"

namespace reelfs {
namespace {

class VectorGcmProviderTest : public testing::Test {
 protected:
  void SetUp() override {
    SSL_CTX_use_certificate(plain_context_.get(),
                            parse_certificate(credentials_.certificate, "certificate")->get());
    SSL_CTX_use_PrivateKey(plain_context_.get(),
                           parse_private_key(credentials_.private_key)->get());
    plain_.reset(SSL_new(plain_context_.get()));
    SSL_set_connect_state(plain_.get());
    for (SSL* const session : {plain_.get(), own_}) {
      SSL_set_bio(session, BIO_new(BIO_s_mem()), BIO_new(BIO_s_mem()));
    }
    for (int round = 0; round < 3; ++round) {
      SSL_do_handshake(plain_.get());
      deliver_bytes(own_, take_output(plain_.get()));
      SSL_do_handshake(own_);
      deliver_bytes(plain_.get(), take_output(own_));
    }
    ASSERT_TRUE(SSL_is_init_finished(own_)) << take_openssl_error();
  }

  static std::string take_output(SSL* session) {
    std::string output(BIO_ctrl_pending(SSL_get_wbio(session)), '\0');
    BIO_read(SSL_get_wbio(session), output.data(), static_cast<int>(output.size()));
    return output;
  }
  static void deliver_bytes(SSL* session, std::string_view bytes) {
    BIO_write(SSL_get_rbio(session), bytes.data(), static_cast<int>(bytes.size()));
  }
  static std::string encrypt_text(SSL* sender, std::string_view text) {
    SSL_write(sender, text.data(), static_cast<int>(text.size()));
    return take_output(sender);
  }
  static std::string decrypt_records(SSL* receiver, std::string_view records) {
    deliver_bytes(receiver, records);
    std::string text(SSL3_RT_MAX_PLAIN_LENGTH, '\0');
    text.resize(std::max(SSL_read(receiver, text.data(), static_cast<int>(text.size())), 0));
    return text;
  }

  TlsCredentials credentials_ =
      *issue_credentials(*create_certificate_authority(), {PeerRole::kNode, "name"});
  TlsContext context_ = *TlsContext::create(credentials_);
  std::unique_ptr<TlsSession> session_ = context_.create_server_session();
  SSL* own_ = session_->ssl.get();
  OpenSslPointer<SSL_CTX> plain_context_{SSL_CTX_new(TLS_method())};
  OpenSslPointer<SSL> plain_;
};

TEST_F(VectorGcmProviderTest, ExchangesRecordsOfManySizesAcrossKeyUpdates) {
  for (size_t size = 1; size <= SSL3_RT_MAX_PLAIN_LENGTH; size += size < 2048 ? 1 : 56) {
    std::string text(size, '\0');
    std::iota(text.begin(), text.end(), size);
    if (size % 100 == 0) ASSERT_EQ(SSL_key_update(plain_.get(), SSL_KEY_UPDATE_REQUESTED), 1);
    ASSERT_TRUE(decrypt_records(own_, encrypt_text(plain_.get(), text)) == text) << size;
    ASSERT_TRUE(decrypt_records(plain_.get(), encrypt_text(own_, text)) == text) << size;
  }
}

TEST_F(VectorGcmProviderTest, RejectsReplayedRecord) {
  const std::string record = encrypt_text(plain_.get(), "text");
  EXPECT_EQ(decrypt_records(own_, record), "text");
  EXPECT_EQ(decrypt_records(own_, record), "");
  EXPECT_THAT(take_openssl_error(), testing::HasSubstr("bad record mac"));
}

// The parameter is the distance of the changed byte from the end of the record.
class DamagedRecordTest : public VectorGcmProviderTest,
                          public testing::WithParamInterface<size_t> {};

INSTANTIATE_TEST_SUITE_P(TagAndText, DamagedRecordTest, testing::Values(1, 16, 18, 1000));

TEST_P(DamagedRecordTest, IsAnsweredWithAnAlert) {
  std::string record = encrypt_text(plain_.get(), std::string(1000, 'x'));
  record[record.size() - GetParam()] ^= 1;
  EXPECT_EQ(decrypt_records(own_, record), "");
  EXPECT_THAT(take_openssl_error(), testing::HasSubstr("bad record mac"));
  EXPECT_EQ(decrypt_records(plain_.get(), take_output(own_)), "");
  EXPECT_THAT(take_openssl_error(), testing::HasSubstr("alert bad record mac"));
}

}  // namespace
}  // namespace reelfs
