#include "cli/config/common_keys.h"

#include <spdlog/spdlog.h>

#include "runtime/real/network/tcp_socket.h"

namespace reelfs::cli {

Status validate_address(const std::string& address) {
  RETURN_IF_ERROR(parse_address(address));
  return {};
}

TlsCredentials read_credentials(ConfigReader& reader, PeerRole minimum_role) {
  TlsCredentials credentials{
      .authority_certificate = reader.read_file_content("tls.authority_certificate").value_or(""),
      .certificate = reader.read_file_content("tls.certificate").value_or(""),
      .private_key = reader.read_file_content("tls.private_key").value_or("")};
  const Result<PeerIdentity> identity = verify_credentials(credentials);
  if (!identity) {
    reader.reject_value("tls", describe_error(identity.error()));
  } else if (identity->role < minimum_role) {
    reader.reject_value("tls.certificate",
                        fmt::format("the certificate has the role {}, but this command needs {}",
                                    get_role_name(identity->role), get_role_name(minimum_role)));
  }
  return credentials;
}

void apply_log_level(ConfigReader& reader) {
  const std::optional<std::string> name = reader.read_string("log_level", Presence::kOptional);
  if (!name) return;
  // An unknown name gives the level "off".
  const spdlog::level::level_enum level = spdlog::level::from_str(*name);
  if (level == spdlog::level::off) {
    reader.reject_value("log_level",
                        fmt::format("\"{}\" is not one of debug, info, warning and error", *name));
  } else {
    spdlog::set_level(level);
  }
}

}  // namespace reelfs::cli
