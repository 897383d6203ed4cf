#pragma once

#include <string>

#include "bench/benchmark.h"

namespace reelfs::bench {

// How the load was generated.
struct ClientLayout {
  std::string protocol;
  size_t loop_count = 0;
  size_t sessions_per_connection = 0;
  // Each worker is an ordinary user with its own mount of an export, and opens frames with O_TRUNC.
  bool is_headline = false;
};

// Returns one line of JSON, without a newline.
std::string format_json_report(const Options& options, const ClientLayout& layout,
                               const RunResult& result);
std::string format_text_report(const Options& options, const ClientLayout& layout,
                               const RunResult& result);

// Returns a CSV table with a header line and one line per publish.
[[nodiscard]] std::string format_publish_trace(const Measurements& measurements);

}  // namespace reelfs::bench
