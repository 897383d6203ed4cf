// Closed-loop POSIX benchmark for several mounts of one file system.
//
// Prints one JSON line per workload. The exit status is 1 if an operation or a
// verification failed. Frames are deleted; empty files remain.

#include <unistd.h>

#include <algorithm>
#include <array>
#include <bit>
#include <chrono>
#include <cstdint>
#include <cstdio>
#include <fstream>
#include <sstream>
#include <stdexcept>
#include <string>
#include <vector>

#include "posix_bench/workloads.h"

namespace reelfs::posix_bench {
namespace {

using Clock = std::chrono::steady_clock;

constexpr const char* kUsage =
    "usage: posix_bench --mounts PATH[,PATH...] [--threads COUNT]\n"
    "         [--seconds DURATION] [--workloads NAME[,NAME...]]\n"
    "         [--server-pids PID[,PID...]]";
// Latencies of successful operations are in a histogram with 32 buckets per
// power of two. The maximum is exact and includes failed operations.
struct Statistics {
  static constexpr int kPrecisionBits = 6;

  void record_success(uint64_t nanoseconds) {
    const int shift = std::max<int>(std::bit_width(nanoseconds), kPrecisionBits) - kPrecisionBits;
    ++buckets[(shift << kPrecisionBits) + (nanoseconds >> shift)];
    ++success_count;
  }
  void merge_from(const Statistics& other) {
    std::ranges::transform(buckets, other.buckets, buckets.begin(), std::plus());
    success_count += other.success_count;
    error_count += other.error_count;
    max_nanoseconds = std::max(max_nanoseconds, other.max_nanoseconds);
  }
  double get_quantile_milliseconds(double quantile) const {
    uint64_t count = 0;
    for (uint64_t index = 0; index < buckets.size(); ++index) {
      count += buckets[index];
      if (count >= quantile * success_count) {
        const uint64_t mantissa = index % (1 << kPrecisionBits);
        return (mantissa << (index >> kPrecisionBits)) / 1e6;
      }
    }
    return 0;
  }

  std::array<uint64_t, 64 << kPrecisionBits> buckets = {};
  uint64_t success_count = 0;
  uint64_t error_count = 0;
  uint64_t max_nanoseconds = 0;
};

// Returns the sum of the user and system CPU time of the processes in `pids`.
double read_cpu_seconds(const Names& pids) {
  double tick_count = 0;
  for (const std::string& pid : pids) {
    std::string line;
    if (!std::getline(std::ifstream("/proc/" + pid + "/stat"), line)) {
      throw std::runtime_error("cannot read /proc/" + pid + "/stat");
    }
    // Field 2 ends at the last ')'. Fields 14 and 15 are utime and stime.
    std::istringstream fields(line.substr(line.rfind(')') + 1));
    std::string field;
    for (int index = 3; index <= 15 && fields >> field; ++index) {
      if (index >= 14) tick_count += std::stod(field);
    }
  }
  return tick_count / sysconf(_SC_CLK_TCK);
}

void run_until_deadline(Workload& workload, size_t thread, Clock::time_point deadline,
                        Statistics& statistics) {
  Clock::time_point start = Clock::now();
  for (size_t sequence = 0; start < deadline; ++sequence) {
    bool succeeded = true;
    try {
      workload.run_operation(thread, sequence);
    } catch (const std::exception& error) {
      succeeded = false;
      if (statistics.error_count++ == 0) {
        std::fprintf(stderr, "thread %zu: %s\n", thread, error.what());
      }
    }
    const Clock::time_point end = Clock::now();
    const uint64_t nanoseconds = std::chrono::nanoseconds(end - start).count();
    if (succeeded) statistics.record_success(nanoseconds);
    statistics.max_nanoseconds = std::max(statistics.max_nanoseconds, nanoseconds);
    start = end;
  }
}

// Returns true if all operations and the verification succeeded.
bool measure_workload(const std::string& name, const Options& options) {
  const auto workload = create_workload_by_name(name, options);
  std::vector<Statistics> statistics(options.thread_count);
  const double start_cpu_seconds = read_cpu_seconds(options.server_pids);
  const Clock::time_point start = Clock::now();
  const Clock::time_point deadline = start + std::chrono::duration_cast<Clock::duration>(
                                                 std::chrono::duration<double>(options.seconds));
  run_threads(options.thread_count, [&](size_t thread) {
    run_until_deadline(*workload, thread, deadline, statistics[thread]);
  });
  const double seconds = std::chrono::duration<double>(Clock::now() - start).count();
  const double cpu_seconds = read_cpu_seconds(options.server_pids) - start_cpu_seconds;
  Statistics total;
  for (const Statistics& entry : statistics) total.merge_from(entry);

  bool verified = true;
  try {
    workload->verify_results();
  } catch (const std::exception& error) {
    verified = false;
    std::fprintf(stderr, "verification of %s failed: %s\n", name.c_str(), error.what());
  }

  std::printf(R"({"workload":"%s","mounts":%zu,"threads":%zu,"seconds":%.2f,)"
              R"("operations":%lu,"ops_per_second":%.1f,"p50_ms":%.4f,"p99_ms":%.4f,)"
              R"("max_ms":%.3f,"error_count":%lu,"verified":%s)",
              name.c_str(), options.mounts.size(), options.thread_count, seconds,
              total.success_count, total.success_count / seconds,
              total.get_quantile_milliseconds(0.5), total.get_quantile_milliseconds(0.99),
              total.max_nanoseconds / 1e6, total.error_count, verified ? "true" : "false");
  if (!options.server_pids.empty() && total.success_count > 0) {
    std::printf(R"(,"server_cpu_seconds_per_1000_ops":%.4f)",
                1000 * cpu_seconds / total.success_count);
  }
  std::puts("}");
  std::fflush(stdout);
  return verified && total.error_count == 0;
}

Names split_list(const std::string& list) {
  Names items;
  std::istringstream stream(list);
  for (std::string item; std::getline(stream, item, ',');) {
    items.push_back(item);
  }
  return items;
}

Options parse_options(const Names& arguments) {
  if (arguments.size() % 2 != 0) throw std::invalid_argument(kUsage);
  Options options;
  for (size_t index = 0; index < arguments.size(); index += 2) {
    const std::string& flag = arguments[index];
    const std::string& value = arguments[index + 1];
    if (flag == "--mounts") {
      options.mounts = split_list(value);
    } else if (flag == "--threads") {
      options.thread_count = std::max(0, std::stoi(value));
    } else if (flag == "--seconds") {
      options.seconds = std::stod(value);
    } else if (flag == "--workloads") {
      options.workloads = split_list(value);
    } else if (flag == "--server-pids") {
      options.server_pids = split_list(value);
    } else {
      throw std::invalid_argument(kUsage);
    }
  }
  if (options.mounts.empty() || options.thread_count == 0 || options.seconds <= 0) {
    throw std::invalid_argument(kUsage);
  }
  return options;
}

}  // namespace
}  // namespace reelfs::posix_bench

int main(int argc, char** argv) {
  try {
    const auto options = reelfs::posix_bench::parse_options({argv + 1, argv + argc});
    bool succeeded = true;
    for (const std::string& name : options.workloads) {
      succeeded &= reelfs::posix_bench::measure_workload(name, options);
    }
    return succeeded ? 0 : 1;
  } catch (const std::exception& error) {
    std::fprintf(stderr, "%s\n", error.what());
    return 1;
  }
}
