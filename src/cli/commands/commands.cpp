#include "cli/commands/commands.h"

#include <cstdlib>
#include <system_error>
#include <thread>

#include "cli/config/common_keys.h"
#include "runtime/real/file_descriptor.h"

namespace reelfs::cli {
namespace {

// In Error::detail of an error without a message.
constexpr uint64_t kReportedErrorDetail = UINT64_MAX;

Status run_and_flush_output(const std::function<Status()>& action) {
  try {
    RETURN_IF_ERROR(action());
  } catch (const std::system_error& error) {
    // fmt::print throws when it fills the buffer and the write fails.
    if (std::ferror(stdout) == 0) throw;
    return make_system_error("write to", "standard output", error.code().value());
  }
  if (std::fflush(stdout) != 0) return make_system_error("write to", "standard output");
  return {};
}

}  // namespace

void set_command_action(CLI::App& command, std::function<Status()> action) {
  command.callback([action = std::move(action)] {
    const Status status = run_and_flush_output(action);
    if (status) return;
    if (status.error().detail != kReportedErrorDetail) {
      fmt::print(stderr, "reelfs: {}\n", describe_error(status.error()));
    }
    throw CLI::RuntimeError(EXIT_FAILURE);
  });
}

tl::unexpected<Error> make_reported_error() {
  return make_error(Error{.detail = kReportedErrorDetail});
}

Status retry_while_not_empty(const std::function<Status()>& request) {
  std::string progress;
  Status status;
  while (has_error(status = request(), ErrorCode::kNotEmpty)) {
    if (std::exchange(progress, status.error().message) != status.error().message) {
      fmt::print(stderr, "waiting: {}\n", progress);
    }
    std::this_thread::sleep_for(1s);
  }
  return status;
}

void add_shared_file_system_flag(CLI::App& command, bool& is_set) {
  command.add_flag("--allow-shared-file-system", is_set,
                   "For a trial: accept data disks that have no file system of their own");
}

void add_config_option(CLI::App& command, std::string& path, const std::string& description) {
  command.add_option("--config", path, description)->required()->type_name("FILE");
}

void add_specification_options(CLI::App& command, controller::ClusterSpecification& specification) {
  const CLI::Range count_range(1, 64);
  command
      .add_option("--replicas", specification.replica_count,
                  "Copies of file data, and the least for metadata")
      ->check(CLI::IsMember({1, 3, 5}));
  command
      .add_option("--metadata-lanes", specification.metadata_lane_count,
                  "Event loops per node for metadata")
      ->check(count_range);
  command
      .add_option("--data-lanes", specification.data_lane_count,
                  "Event loops per node for file data")
      ->check(count_range);
  command
      .add_option("--shards-per-node", specification.shards_per_node, "Shards that a node leads")
      ->check(count_range);
}

CLI::Validator create_address_validator() {
  const auto describe_failure = [](const std::string& address) {
    const Status status = validate_address(address);
    return status ? std::string() : describe_error(status.error());
  };
  return {describe_failure, "HOST:PORT"};
}

}  // namespace reelfs::cli
