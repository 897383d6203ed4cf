// What the parts of an import share.
#pragma once

#include <fcntl.h>

#include <functional>
#include <memory>
#include <string>

#include "client/session/session.h"
#include "runtime/worker_pool.h"
#include "transfer/source_tree.h"

namespace reelfs::transfer {

// Shared with the work of the pool, which may outlive a cancelled task.
using SharedSource = std::shared_ptr<const SourceInode>;

struct ImportCounts {
  // The first three exclude directories.
  uint64_t copied_count = 0;
  uint64_t linked_count = 0;
  uint64_t unchanged_count = 0;
  uint64_t directory_count = 0;
  uint64_t deleted_count = 0;
  uint64_t copied_bytes = 0;
  uint64_t verified_bytes = 0;
  uint64_t problem_count = 0;
};

struct ImportOptions {
  std::string source_directory;
  // Absolute, in the cluster.
  std::string path;
  // An import with several parts copies the files whose source inodes hash to part_index. It
  // deletes nothing and sets no times of directories.
  uint32_t part_index = 0;
  uint32_t part_count = 1;
  bool verifies_content = false;
  bool deletes_entries = false;
  bool replaces_newer_files = false;
  // `path` is relative to source_directory.
  std::function<void(const std::string& path, const std::string& message)> report_problem;
  std::function<void(const ImportCounts&)> report_progress;
};

struct ImportContext {
  const ImportOptions& options;
  WorkerPool& pool;
  ImportCounts counts;

  void add_problem(const std::string& path, const std::string& message) {
    ++counts.problem_count;
    options.report_problem(path, message);
  }

  Task<Result<SharedSource>> open_source(SharedSource directory, std::string name) const {
    CO_ASSIGN_OR_RETURN(SourceInode inode, co_await run_blocking(pool, [directory, name] {
                          return open_source_inode(
                              directory ? directory->descriptor.get_value() : AT_FDCWD, name);
                        }));
    co_return std::make_shared<const SourceInode>(std::move(inode));
  }
};

}  // namespace reelfs::transfer
