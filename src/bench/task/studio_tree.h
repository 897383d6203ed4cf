// The files of the workload `task`, and the record of their changes.
#pragma once

#include <array>
#include <atomic>
#include <map>
#include <memory>
#include <mutex>
#include <string>
#include <vector>

#include "bench/protocol.h"

namespace reelfs::bench {

inline constexpr size_t kPackageCount = 24;
inline constexpr size_t kStudioShotCount = 128;
inline constexpr size_t kStudioTextureCount = 8;
inline constexpr std::array kPythonModuleNames = {"__init__", "core"};

// Counts the changes of one object, which has one writer. A call must observe a state from
// `acknowledged` at its start to `started` at its end.
struct ChangeCounter {
  std::atomic<uint64_t> started = 0;
  std::atomic<uint64_t> acknowledged = 0;
};

struct StudioFile {
  FileInfo info;
  FileContent content;
  // The sorted entries of a directory.
  std::vector<std::string> names;
};

// One version of a package, by the path below its directory.
using PackageVersion = std::map<std::string, StudioFile>;

// Thread-safe. Paths start with a slash and are relative to a mount. A method with a `mount_point`
// makes blocking system calls, and reports a wrong answer as kWrongAnswer.
class StudioTree {
 public:
  // Must precede all other calls.
  void set_top_directory(const std::string& name, uint64_t content_seed);

  Status create_directories(const std::string& mount_point) const;
  Status create_texture(const std::string& mount_point, size_t texture);
  Status create_shot(const std::string& mount_point, size_t shot);
  // Writes the next version, from 0, adds its marker and replaces the symbolic link "current".
  Status release_package(const std::string& mount_point, size_t package);
  // Moves the shot to the other of its two sequences.
  Status move_shot(const std::string& mount_point, size_t shot);
  // Compares the shot's output directory with the recorded outputs.
  Status verify_shot(const std::string& mount_point, size_t shot);

  // An absent `content` records a deletion.
  void record_output(size_t shot, const std::string& name, std::optional<FileContent> content);

  [[nodiscard]] std::string get_package_path(size_t package) const;
  [[nodiscard]] std::string get_texture_path(size_t texture) const;
  [[nodiscard]] std::string get_output_path(size_t shot, uint64_t move_count) const;
  [[nodiscard]] const PackageVersion& get_version(size_t package, uint64_t version) const;
  [[nodiscard]] const ChangeCounter& get_releases(size_t package) const {
    return packages_[package].releases;
  }
  // Returns the latest modification time of the package's directory that an acknowledged release
  // has advanced, or 0.
  [[nodiscard]] int64_t get_outdated_time(size_t package) const {
    return packages_[package].outdated_time;
  }
  [[nodiscard]] const ChangeCounter& get_moves(size_t shot) const { return shots_[shot].moves; }
  [[nodiscard]] InodeId get_output_inode(size_t shot) const { return shots_[shot].output_inode; }
  [[nodiscard]] const StudioFile& get_texture(size_t texture) const { return textures_[texture]; }
  [[nodiscard]] const ContentPattern& get_pattern() const { return pattern_; }

 private:
  struct Package {
    ChangeCounter releases;
    std::atomic<int64_t> outdated_time = 0;
    mutable std::mutex mutex;
    std::vector<std::unique_ptr<const PackageVersion>> versions;
  };
  struct Shot {
    ChangeCounter moves;
    InodeId output_inode;
    std::mutex mutex;
    std::map<std::string, FileContent> outputs;
  };

  [[nodiscard]] std::string get_sequence_path(size_t sequence) const;
  [[nodiscard]] std::string get_shot_path(size_t shot, uint64_t move_count) const;
  Result<StudioFile> write_file(const std::string& mount_point, const std::string& path,
                                uint64_t size) const;
  Result<PackageVersion> write_version(const std::string& mount_point, size_t package,
                                       uint64_t version) const;

  ContentPattern pattern_;
  std::string top_path_;
  uint64_t content_seed_ = 0;
  std::array<Package, kPackageCount> packages_;
  std::array<Shot, kStudioShotCount> shots_;
  std::array<StudioFile, kStudioTextureCount> textures_;
};

// An empty file that each release adds to its package's directory.
[[nodiscard]] std::string get_marker_name(uint64_t version);
// These paths are below the directory of a package's version.
[[nodiscard]] std::string get_library_path(size_t library);
[[nodiscard]] std::string get_python_package_path(size_t package);
[[nodiscard]] std::string get_source_path(size_t package, std::string_view module_name);
[[nodiscard]] std::string get_bytecode_path(size_t package, std::string_view module_name);

}  // namespace reelfs::bench
