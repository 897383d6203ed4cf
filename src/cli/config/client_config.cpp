#include "cli/config/client_config.h"

#include "cli/config/common_keys.h"

namespace reelfs::cli {

Result<ClientConfig> load_client_config(const std::filesystem::path& path, PeerRole minimum_role) {
  constexpr int64_t kMinimumBufferMebibytes = 16;
  ASSIGN_OR_RETURN(ConfigReader reader, ConfigReader::open_file(path));
  ClientConfig config;
  client::ClientOptions& options = config.client;
  options.addresses = reader.read_string_list("addresses", Presence::kRequired, validate_address)
                          .value_or(options.addresses);
  options.name = reader.read_string("name", Presence::kOptional).value_or(options.name);
  options.discovers_nodes = reader.read_boolean("discover_nodes").value_or(options.discovers_nodes);
  options.write_buffer_bytes = reader.read_mebibytes("write_buffer_mib", kMinimumBufferMebibytes)
                                   .value_or(options.write_buffer_bytes);
  options.read_ahead_bytes = reader.read_mebibytes("read_ahead_mib", kMinimumBufferMebibytes)
                                 .value_or(options.read_ahead_bytes);
  options.metadata_cache_bytes =
      reader.read_mebibytes("metadata_cache_mib", 0).value_or(options.metadata_cache_bytes);
  apply_log_level(reader);
  config.credentials = read_credentials(reader, minimum_role);
  RETURN_IF_ERROR(reader.get_status());
  return config;
}

Result<std::unique_ptr<RealProcess>> create_client_process(const ClientConfig& config,
                                                           Duration busy_poll_limit,
                                                           NetworkOptions network) {
  return RealProcess::create({.credentials = config.credentials,
                              .network = std::move(network),
                              .busy_poll_limit = busy_poll_limit});
}

}  // namespace reelfs::cli
