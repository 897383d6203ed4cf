#pragma once

#include <sys/types.h>

#include <string>
#include <vector>

#include "base/result.h"
#include "bench/options.h"

namespace reelfs::cli {

// The options of `reelfs bench`. docs/bench.md describes them.
struct BenchArguments {
  std::string config_path;
  bench::Options options;
  // Empty selects the workload's default.
  std::string protocol;
  std::string mount_executable;
  std::vector<std::string> mount_arguments;
  // Empty selects config_path.
  std::string mount_config_path;
  std::vector<std::string> existing_mounts;
  std::vector<pid_t> mount_process_ids;
  std::vector<pid_t> server_process_ids;
  bool uses_export = false;
  bool uses_ordinary_users = false;
  bool truncates_files = false;
  bool counts_requests = false;
  std::vector<std::string> echo_addresses;
  std::vector<std::string> nfs_addresses;
  // Empty selects the workload's default.
  std::string nfs_options;
  double duration_seconds = 10;
  double warm_up_seconds = 0;
  double surge_seconds = 0;
  // 0 selects the default.
  size_t loop_count = 0;
  size_t sessions_per_connection = 0;
  std::string server_address;
  bool disables_cache = false;
  bool prints_json = false;
};

// Runs the workload and prints its report.
Status run_bench(BenchArguments arguments);

}  // namespace reelfs::cli
