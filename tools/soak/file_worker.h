#pragma once

#include <algorithm>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "bench/content_pattern.h"
#include "client/session/session.h"
#include "runtime/simulated/random.h"

namespace reelfs::soak {

// The state that the workers of one event loop share.
struct SharedState {
  // Returns whether a mutation took effect. Fails unless it succeeded or had a permitted error.
  template <typename T>
  Result<bool> check_outcome(const Result<T>& result) {
    if (result) return true;
    if (!permits_no_space || result.error().code != ErrorCode::kNoSpace) {
      return make_error(result.error());
    }
    ++no_space_count;
    return false;
  }

  void record_operation(TimePoint start_time) {
    ++operation_count;
    longest_operation = std::max(longest_operation, get_loop().get_time() - start_time);
  }

  // The directories that receive files.
  std::vector<InodeId> directories;
  bool permits_no_space = false;
  bench::ContentPattern pattern;
  uint64_t operation_count = 0;
  uint64_t listing_count = 0;
  uint64_t read_count = 0;
  uint64_t no_space_count = 0;
  // In the current phase.
  Duration longest_operation{};
};

// Changes files in the shared directories, one at a time, and compares every reply with its model.
// No other worker uses names with its prefix, so the model is exact.
class FileWorker {
 public:
  // The number of files stays near `target_file_count`.
  FileWorker(SharedState& shared, std::unique_ptr<client::Session> session, std::string name_prefix,
             size_t target_file_count, uint64_t seed);

  Task<Status> create_initial_files();
  Task<Status> run_random_operation();
  // Moves or removes the files in `directory`, which must not be in SharedState::directories.
  // A random operation follows each file.
  Task<Status> empty_directory(InodeId directory);
  Task<Status> verify_all_files();
  // Returns the number of this worker's entries in `entries`, a whole listing of `directory`.
  Result<size_t> compare_listing(InodeId directory, std::span<const DirectoryEntry> entries) const;

 private:
  struct File {
    EntryName entry;
    InodeId inode;
    bench::FileContent content;
    // Such a file may replace no other.
    bool has_failed_write = false;
  };
  using Operation = Task<Status> (FileWorker::*)(size_t file_index);

  // Adds `name` and the file to an error.
  Task<Status> run_operation(std::string_view name, Operation operation, size_t file_index);
  Task<Status> create_file();
  Task<Status> overwrite_file(size_t file_index);
  Task<Status> remove_file(size_t file_index);
  Task<Status> move_file(size_t file_index);
  Task<Status> replace_other_file(size_t file_index);
  Task<Status> verify_file(size_t file_index);
  Task<Status> verify_parent_listing(size_t file_index);
  Task<Status> verify_absence(EntryName entry);
  Task<Status> write_new_content(client::OpenFile& open_file, File& file);
  EntryName generate_entry_name();
  void erase_from_model(size_t file_index);

  SharedState& shared_;
  std::unique_ptr<client::Session> session_;
  std::string name_prefix_;
  size_t target_file_count_;
  Random random_;
  std::vector<File> files_;
  uint64_t name_count_ = 0;
};

}  // namespace reelfs::soak
