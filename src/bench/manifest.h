// A text file that lists acknowledged frames, so that a later process can verify them.
#pragma once

#include <fstream>
#include <memory>
#include <mutex>
#include <string>
#include <vector>

#include "base/result.h"
#include "bench/content_pattern.h"
#include "bench/distributions.h"
#include "protocol/namespace_operations.h"

namespace reelfs::bench {

// A frame is rendered repeatedly under one name, each time with the next version.
struct Frame {
  EntryName entry;
  uint64_t size = 0;
  uint64_t seed = 0;
  uint64_t version = 0;

  [[nodiscard]] FileContent get_content(uint64_t content_version) const {
    return {mix_seeds(seed, content_version), size};
  }
};

class ManifestWriter {
 public:
  static Result<std::unique_ptr<ManifestWriter>> create_manifest(const std::string& path);

  // Thread-safe. The line survives a kill of this process, so the stored frame is at most one
  // version ahead of the manifest.
  Status append_frame(const Frame& frame);

 private:
  std::mutex mutex_;
  std::ofstream stream_;
};

// Returns the last recorded version of each frame.
Result<std::vector<Frame>> read_manifest(const std::string& path);

}  // namespace reelfs::bench
