#pragma once

#include <filesystem>
#include <memory>

#include "client/client.h"
#include "runtime/real/real_process.h"

namespace reelfs::cli {

// The content of client.toml. docs/configuration.md describes the keys.
struct ClientConfig {
  client::ClientOptions client;
  TlsCredentials credentials;
};

Result<ClientConfig> load_client_config(const std::filesystem::path& path,
                                        PeerRole minimum_role = PeerRole::kClient);
Result<std::unique_ptr<RealProcess>> create_client_process(const ClientConfig& config,
                                                           Duration busy_poll_limit = {},
                                                           NetworkOptions network = {});

}  // namespace reelfs::cli
