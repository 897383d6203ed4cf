#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <random>
#include <string>
#include <vector>

#include "posix_bench/file_operations.h"

namespace reelfs::posix_bench {

struct Options {
  Names mounts;
  size_t thread_count = 64;
  double seconds = 8;
  Names workloads = {"create_shared",      "create_private", "publish_frame:64",
                     "publish_frame:8192", "stat",           "rename_cross_directory",
                     "list_directory",     "read_frame"};
  Names server_pids;
};

class Workload {
 public:
  explicit Workload(const Options& options)
      : thread_count_(options.thread_count),
        mounts_(options.mounts),
        prefix_("bench_" + std::to_string(std::random_device()()) + "_") {}
  virtual ~Workload() = default;

  // Runs one timed operation and throws on failure. `sequence` counts the
  // earlier calls by `thread`.
  virtual void run_operation(size_t thread, size_t sequence) = 0;
  // Throws if another mount does not show the acknowledged results.
  virtual void verify_results() = 0;

 protected:
  // Returns the path of test directory `index` through mount `mount`, modulo
  // the mount count. Test directories are direct children of the mount point.
  fs::path get_directory(size_t mount, size_t index = 0) const {
    return fs::path(mounts_[mount % mounts_.size()]) / (prefix_ + std::to_string(index));
  }
  void create_directories(size_t directory_count) const {
    for (size_t index = 0; index < directory_count; ++index) {
      fs::create_directory(get_directory(index, index));
    }
  }
  // Mount 0 creates the inputs of read workloads, so readers use the others.
  size_t get_reader_mount(size_t thread) const {
    return mounts_.size() == 1 ? 0 : 1 + thread % (mounts_.size() - 1);
  }
  // Calls function(thread, index) in parallel for each index below `count`.
  void run_for_each_index(size_t count, const std::function<void(size_t, size_t)>& function) const {
    run_threads(thread_count_, [&](size_t thread) {
      for (size_t index = thread; index < count; index += thread_count_) {
        function(thread, index);
      }
    });
  }
  static std::string format_name(size_t thread, size_t sequence) {
    return std::to_string(thread) + "_" + std::to_string(sequence);
  }
  // Lists directory 0 through two mounts, so that each name is checked through
  // a mount that did not create it.
  void verify_shared_directory(const std::vector<Names>& names_by_thread) const {
    Names expected;
    for (const Names& names : names_by_thread) {
      expected.insert(expected.end(), names.begin(), names.end());
    }
    run_threads(2, [&](size_t mount) { verify_names(get_directory(mount), expected); });
  }

  const size_t thread_count_;

 private:
  const Names mounts_;
  const std::string prefix_;
};

// Creates the inputs of the workload. Throws if `name` is unknown.
std::unique_ptr<Workload> create_workload_by_name(const std::string& name, const Options& options);

}  // namespace reelfs::posix_bench
