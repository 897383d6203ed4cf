#include "runtime/real/tls/tls_context.h"

#include <algorithm>
#include <charconv>

#include "base/check.h"
#include "runtime/real/tls/vector_gcm_provider.h"

namespace reelfs {
namespace {

// Newest first, because a server selects the first offer that it supports.
constexpr std::array kTransportVersions = {kNewestTransportVersion, kTransportVersion2,
                                           kOldestTransportVersion};

// The lane index follows in decimal.
std::string format_protocol_prefix(TransportVersion version) {
  return fmt::format("reelfs/{}/lane/", version);
}

Result<ProtocolName> parse_protocol_name(const unsigned char* data, size_t size) {
  const std::string_view name(reinterpret_cast<const char*>(data), size);
  for (const TransportVersion version : kTransportVersions) {
    const std::string prefix = format_protocol_prefix(version);
    if (!name.starts_with(prefix)) continue;
    LaneIndex lane;
    const auto [end, error] = std::from_chars(name.begin() + prefix.size(), name.end(), lane.value);
    if (error == std::errc() && end == name.end()) return ProtocolName{version, lane};
  }
  return make_error(ErrorCode::kNotSupported, "the peer does not use the protocol {}<index>",
                    format_protocol_prefix(kNewestTransportVersion));
}

// OpenSSL has checked that `offers` is a sequence of names, each preceded by a length byte.
int select_protocol(SSL* /*session*/, const unsigned char** selected, unsigned char* selected_size,
                    const unsigned char* offers, unsigned int offers_size, void* /*argument*/) {
  for (size_t offset = 0; offset < offers_size; offset += 1 + offers[offset]) {
    if (!parse_protocol_name(offers + offset + 1, offers[offset])) continue;
    *selected = offers + offset + 1;
    *selected_size = offers[offset];
    return SSL_TLSEXT_ERR_OK;
  }
  return SSL_TLSEXT_ERR_ALERT_FATAL;
}

// The authority issues no certificate for the future, so this error means that a clock is wrong.
int ignore_validity_start(int is_valid, X509_STORE_CTX* store) {
  if (X509_STORE_CTX_get_error(store) != X509_V_ERR_CERT_NOT_YET_VALID) return is_valid;
  X509_STORE_CTX_set_error(store, X509_V_OK);
  return 1;
}

}  // namespace

Result<TlsContext> TlsContext::create(const TlsCredentials& credentials) {
  TlsContext result;
  ASSIGN_OR_RETURN(result.library_, create_openssl_library());
  OSSL_LIB_CTX* const library = result.library_.get();
  ASSIGN_OR_RETURN(result.own_identity_, verify_credentials(credentials));
  ASSIGN_OR_RETURN(const auto authorities,
                   parse_authority_certificates(credentials.authority_certificate, library));
  ASSIGN_OR_RETURN(const auto certificate,
                   parse_certificate(credentials.certificate, "the certificate", library));
  ASSIGN_OR_RETURN(const auto key, parse_private_key(credentials.private_key, library));

  result.context_.reset(SSL_CTX_new_ex(library, nullptr, TLS_method()));
  SSL_CTX* const context = result.context_.get();
  const bool is_configured =
      context != nullptr && SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION) == 1 &&
      SSL_CTX_set_ciphersuites(context, "TLS_AES_128_GCM_SHA256") == 1 &&
      SSL_CTX_set1_groups_list(context, "X25519") == 1 &&
      SSL_CTX_set_num_tickets(context, 0) == 1 &&
      SSL_CTX_use_certificate(context, certificate.get()) == 1 &&
      SSL_CTX_use_PrivateKey(context, key.get()) == 1 &&
      std::ranges::all_of(authorities, [&](const OpenSslPointer<X509>& authority) {
        return X509_STORE_add_cert(SSL_CTX_get_cert_store(context), authority.get()) == 1;
      });
  if (!is_configured) {
    return make_error(ErrorCode::kInvalidArgument, "cannot configure TLS: {}",
                      take_openssl_error());
  }
  SSL_CTX_set_verify(context, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT,
                     ignore_validity_start);
  SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
  // An idle connection holds no record buffers, and the peer already has the authority.
  SSL_CTX_set_mode(context, SSL_MODE_RELEASE_BUFFERS | SSL_MODE_NO_AUTO_CHAIN);
  SSL_CTX_set_alpn_select_cb(context, select_protocol, nullptr);
  return result;
}

std::unique_ptr<TlsSession> TlsContext::create_session() const {
  auto session =
      std::make_unique<TlsSession>(library_, OpenSslPointer<SSL>(SSL_new(context_.get())));
  REELFS_CHECK(session->ssl != nullptr, "SSL_new failed: {}", take_openssl_error());
  return session;
}

std::unique_ptr<TlsSession> TlsContext::create_client_session(LaneIndex lane) const {
  std::unique_ptr<TlsSession> session = create_session();
  std::string offers;
  for (const TransportVersion version : kTransportVersions) {
    const std::string name = fmt::format("{}{}", format_protocol_prefix(version), lane);
    offers += static_cast<char>(name.size()) + name;
  }
  SSL_set_alpn_protos(session->ssl.get(), reinterpret_cast<const unsigned char*>(offers.data()),
                      offers.size());
  SSL_set_connect_state(session->ssl.get());
  return session;
}

std::unique_ptr<TlsSession> TlsContext::create_server_session() const {
  std::unique_ptr<TlsSession> session = create_session();
  SSL_set_accept_state(session->ssl.get());
  return session;
}

Result<ProtocolName> get_negotiated_protocol(const SSL& session) {
  const unsigned char* name = nullptr;
  unsigned int size = 0;
  SSL_get0_alpn_selected(&session, &name, &size);
  return parse_protocol_name(name, size);
}

}  // namespace reelfs
