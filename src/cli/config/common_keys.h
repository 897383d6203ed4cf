// What the config files of servers and clients have in common.
#pragma once

#include "cli/config/config_reader.h"
#include "runtime/real/tls/credentials.h"

namespace reelfs::cli {

Status validate_address(const std::string& address);
// Reads the table "tls" and the files that it names, and checks that they belong together.
TlsCredentials read_credentials(ConfigReader& reader, PeerRole minimum_role);
// Sets the log level of the process if the key "log_level" is present.
void apply_log_level(ConfigReader& reader);

}  // namespace reelfs::cli
