// File operations that throw on a failure or a wrong result.
#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <string>
#include <vector>

namespace reelfs::posix_bench {

namespace fs = std::filesystem;
using Frame = std::vector<uint64_t>;
using Names = std::vector<std::string>;

// Calls function(thread) on thread_count threads. Rethrows any exception.
void run_threads(size_t thread_count, const std::function<void(size_t)>& function);
void create_empty_file(const fs::path& path);
void stat_empty_file(const fs::path& path);
// Writes a temporary file, synchronizes it and renames it to `path`.
void publish_frame(const fs::path& path, Frame& buffer);
// Evicts `path` from the kernel page cache, reads it and checks every word.
void verify_frame(const fs::path& path, Frame& buffer);
std::vector<Frame> allocate_frames(size_t frame_count, size_t frame_kib);
// Throws unless `directory` contains exactly the names in `expected`.
void verify_names(const fs::path& directory, Names expected);

}  // namespace reelfs::posix_bench
