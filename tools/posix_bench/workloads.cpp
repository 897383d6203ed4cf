#include "posix_bench/workloads.h"

#include <filesystem>
#include <memory>
#include <random>
#include <stdexcept>
#include <string>
#include <vector>

namespace reelfs::posix_bench {
namespace {

constexpr size_t kStatDirectoryCount = 64;
constexpr size_t kStatFileCount = 6400;
constexpr size_t kListEntryCount = 20000;
constexpr size_t kReadFrameCount = 128;
constexpr size_t kReadFrameKib = 8192;

// Creates empty files in one shared directory or in one directory per thread.
class CreateWorkload : public Workload {
 public:
  CreateWorkload(const Options& options, bool is_shared)
      : Workload(options), is_shared_(is_shared), names_(thread_count_) {
    create_directories(is_shared_ ? 1 : thread_count_);
  }
  void run_operation(size_t thread, size_t sequence) override {
    const std::string name = format_name(thread, sequence);
    create_empty_file(get_directory(thread, is_shared_ ? 0 : thread) / name);
    names_[thread].push_back(name);
  }
  void verify_results() override {
    if (is_shared_) return verify_shared_directory(names_);
    run_threads(thread_count_, [&](size_t thread) {
      verify_names(get_directory(thread + 1, thread), names_[thread]);
    });
  }

 private:
  const bool is_shared_;
  std::vector<Names> names_;
};

// Publishes frames of `frame_kib` KiB in one shared directory.
class PublishWorkload : public Workload {
 public:
  PublishWorkload(const Options& options, size_t frame_kib)
      : Workload(options),
        buffers_(allocate_frames(thread_count_, frame_kib)),
        names_(thread_count_) {
    create_directories(1);
  }
  void run_operation(size_t thread, size_t sequence) override {
    const std::string name = format_name(thread, sequence);
    publish_frame(get_directory(thread) / name, buffers_[thread]);
    names_[thread].push_back(name);
  }
  void verify_results() override {
    verify_shared_directory(names_);
    run_threads(thread_count_, [&](size_t thread) {
      for (const std::string& name : names_[thread]) {
        verify_frame(get_directory(thread + 1) / name, buffers_[thread]);
        fs::remove(get_directory(thread + 1) / name);
      }
    });
  }

 private:
  std::vector<Frame> buffers_;
  std::vector<Names> names_;
};

// Calls stat on files selected with a Zipf distribution of exponent 1.
class StatWorkload : public Workload {
 public:
  explicit StatWorkload(const Options& options) : Workload(options) {
    create_directories(kStatDirectoryCount);
    run_for_each_index(kStatFileCount,
                       [&](size_t, size_t index) { create_empty_file(get_path(0, index)); });
    std::vector<double> weights(kStatFileCount);
    for (size_t index = 0; index < kStatFileCount; ++index) {
      weights[index] = 1.0 / (index + 1);
    }
    for (size_t thread = 0; thread < thread_count_; ++thread) {
      generators_.emplace_back(thread);
      distributions_.emplace_back(weights.begin(), weights.end());
    }
  }
  void run_operation(size_t thread, size_t) override {
    const size_t index = distributions_[thread](generators_[thread]);
    stat_empty_file(get_path(get_reader_mount(thread), index));
  }
  void verify_results() override {}  // Each operation checks its result.

 private:
  fs::path get_path(size_t mount, size_t index) const {
    return get_directory(mount, index % kStatDirectoryCount) / std::to_string(index);
  }

  std::vector<std::mt19937_64> generators_;
  std::vector<std::discrete_distribution<size_t>> distributions_;
};

// Each thread renames one file between its two directories, always to a new
// name. Linux serializes cross-directory renames within one mount.
class RenameWorkload : public Workload {
 public:
  explicit RenameWorkload(const Options& options)
      : Workload(options), rename_counts_(thread_count_) {
    create_directories(2 * thread_count_);
    run_threads(thread_count_,
                [&](size_t thread) { create_empty_file(get_path(thread, thread, 0)); });
  }
  void run_operation(size_t thread, size_t) override {
    size_t& count = rename_counts_[thread];
    fs::rename(get_path(thread, thread, count), get_path(thread, thread, count + 1));
    ++count;
  }
  void verify_results() override {
    run_threads(thread_count_, [&](size_t thread) {
      const size_t count = rename_counts_[thread];
      const fs::path path = get_path(thread + 1, thread, count);
      verify_names(path.parent_path(), {path.filename()});
      verify_names(get_path(thread + 1, thread, count + 1).parent_path(), {});
    });
  }

 private:
  fs::path get_path(size_t mount, size_t thread, size_t rename_count) const {
    return get_directory(mount, 2 * thread + rename_count % 2) / format_name(thread, rename_count);
  }

  std::vector<size_t> rename_counts_;
};

// Lists one directory repeatedly. One operation is one entry: readdir + stat.
class ListWorkload : public Workload {
 public:
  explicit ListWorkload(const Options& options)
      : Workload(options), cursors_(thread_count_), names_(kListEntryCount) {
    create_directories(1);
    run_for_each_index(kListEntryCount, [&](size_t, size_t index) {
      names_[index] = std::to_string(index);
      create_empty_file(get_directory(0) / names_[index]);
    });
  }
  void run_operation(size_t thread, size_t) override {
    Cursor& cursor = cursors_[thread];
    if (cursor.iterator == fs::directory_iterator()) {
      cursor = {fs::directory_iterator(get_directory(get_reader_mount(thread)))};
    } else {
      ++cursor.iterator;
    }
    if (cursor.iterator != fs::directory_iterator()) {
      ++cursor.entry_count;
      stat_empty_file(cursor.iterator->path());
    } else if (cursor.entry_count != kListEntryCount) {
      throw std::runtime_error("listing has entry count " + std::to_string(cursor.entry_count) +
                               ", expected " + std::to_string(kListEntryCount));
    }
  }
  void verify_results() override { verify_names(get_directory(1), names_); }

 private:
  struct alignas(64) Cursor {
    fs::directory_iterator iterator;
    size_t entry_count = 0;
  };

  std::vector<Cursor> cursors_;
  Names names_;
};

// Reads whole frames and checks their content.
class ReadWorkload : public Workload {
 public:
  explicit ReadWorkload(const Options& options)
      : Workload(options), buffers_(allocate_frames(thread_count_, kReadFrameKib)) {
    create_directories(1);
    run_for_each_index(kReadFrameCount, [&](size_t thread, size_t index) {
      publish_frame(get_directory(0) / std::to_string(index), buffers_[thread]);
    });
    for (size_t thread = 0; thread < thread_count_; ++thread) {
      generators_.emplace_back(thread);
    }
  }
  void run_operation(size_t thread, size_t) override {
    const size_t index = generators_[thread]() % kReadFrameCount;
    verify_frame(get_directory(get_reader_mount(thread)) / std::to_string(index), buffers_[thread]);
  }
  // Each operation checks its result, so only the deletion remains.
  void verify_results() override { fs::remove_all(get_directory(0)); }

 private:
  std::vector<Frame> buffers_;
  std::vector<std::mt19937_64> generators_;
};

}  // namespace

std::unique_ptr<Workload> create_workload_by_name(const std::string& name, const Options& options) {
  const std::string publish_prefix = "publish_frame:";
  if (name.starts_with(publish_prefix)) {
    return std::make_unique<PublishWorkload>(options,
                                             std::stoul(name.substr(publish_prefix.size())));
  }
  if (name == "create_shared" || name == "create_private") {
    return std::make_unique<CreateWorkload>(options, name == "create_shared");
  }
  if (name == "stat") return std::make_unique<StatWorkload>(options);
  if (name == "rename_cross_directory") {
    return std::make_unique<RenameWorkload>(options);
  }
  if (name == "list_directory") return std::make_unique<ListWorkload>(options);
  if (name == "read_frame") return std::make_unique<ReadWorkload>(options);
  throw std::invalid_argument("unknown workload " + name);
}

}  // namespace reelfs::posix_bench
