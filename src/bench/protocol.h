// The interface between the workloads and a client protocol. Referenced arguments remain valid
// until the returned task finishes. Calls wait through failover, so every error is final.
#pragma once

#include <absl/functional/function_ref.h>

#include <functional>
#include <memory>
#include <span>
#include <string>
#include <string_view>

#include "base/result.h"
#include "bench/content_pattern.h"
#include "protocol/data_operations.h"
#include "protocol/lock_operations.h"
#include "protocol/namespace_operations.h"
#include "runtime/task.h"

namespace reelfs::bench {

struct FileInfo {
  InodeId inode;
  FileType type = FileType::kRegular;
  uint64_t size = 0;

  friend bool operator==(const FileInfo&, const FileInfo&) = default;
};

// The size of a directory is not specified.
inline FileInfo clear_directory_size(FileInfo file) {
  if (file.type == FileType::kDirectory) file.size = 0;
  return file;
}

struct WrittenFile {
  InodeId inode;
  // When the reply to the create arrived.
  TimePoint creation_time;
};

using DataVisitor = absl::FunctionRef<void(uint64_t offset, std::string_view data)>;
using EntryVisitor = absl::FunctionRef<void(std::string_view name, InodeId inode)>;
// Makes blocking system calls below `mount_point`. It must own the data that it uses.
using MountFunction = std::function<Status(const std::string& mount_point)>;

// The error of a MountFunction whose system call succeeded with an unexpected result.
inline constexpr ErrorCode kWrongAnswer = ErrorCode::kCorruptData;

// A file that stays open across operations. Its session outlives it.
class HeldFile {
 public:
  virtual ~HeldFile() = default;

  // Returns the offset of the data.
  virtual Task<Result<uint64_t>> append_data(Bytes data) = 0;
  // Reads from the servers, not from a cache.
  virtual Task<Result<Bytes>> read_prefix(size_t length) = 0;
  // Returns false if another owner has a conflicting lock.
  virtual Task<Result<bool>> try_lock(FileLock lock) = 0;
};

// One session of the file system.
class ProtocolSession {
 public:
  virtual ~ProtocolSession() = default;

  virtual Task<Result<FileInfo>> look_up_entry(const EntryName& entry) = 0;
  // Resolves a directory on the way to the next call's entry, unless that call does it itself.
  virtual Task<Status> walk_through_entry(const EntryName& entry) {
    CO_RETURN_IF_ERROR(co_await look_up_entry(entry));
    co_return Status();
  }
  virtual Task<Result<FileInfo>> get_attributes(InodeId inode) = 0;
  // Exclusively creates an empty file, a directory or a symbolic link.
  virtual Task<Result<InodeId>> create_entry(const EntryName& entry, FileType type,
                                             std::string_view symlink_target) = 0;
  // Exclusively creates, writes and closes a file.
  virtual Task<Result<WrittenFile>> write_new_file(const EntryName& entry,
                                                   const ContentPattern& pattern,
                                                   FileContent content) = 0;
  // Opens the file, passes each of its bytes to `visitor` once, and closes it.
  virtual Task<Status> read_file(InodeId inode, DataVisitor visitor) = 0;
  // Returns true if the session has read the file, and an open shows that it has not changed since.
  virtual Task<Result<bool>> reopen_cached_file(InodeId /*inode*/) { co_return false; }
  // Opens the file, passes the bytes of each range to `visitor`, and closes it. No cache of the
  // client has the data before, as on a worker that reads the file for the first time.
  virtual Task<Status> read_ranges(InodeId inode, std::span<const FileRange> ranges,
                                   DataVisitor visitor) = 0;
  virtual Task<Result<std::string>> read_symlink(InodeId inode) = 0;
  virtual Task<Status> rename_entry(const EntryName& source, const EntryName& destination) = 0;
  virtual Task<Status> list_directory(InodeId directory, EntryVisitor visitor) = 0;
  // Exclusively creates and opens a file, and removes its name.
  virtual Task<Result<std::unique_ptr<HeldFile>>> create_unlinked_file(const EntryName& /*entry*/) {
    co_return make_error(ErrorCode::kNotSupported,
                         "this workload needs --protocol native or mount");
  }
  virtual Task<Status> remove_file(const EntryName& /*entry*/) {
    co_return make_error(ErrorCode::kNotSupported, "deletions need --protocol native or mount");
  }
  virtual Task<Status> run_on_mount(const MountFunction& /*function*/) {
    co_return make_error(ErrorCode::kNotSupported, "this workload needs --protocol mount");
  }
  virtual Task<Status> close_session() = 0;
};

// Opens the sessions of one event loop, and outlives them.
class Connector {
 public:
  virtual ~Connector() = default;
  // On mounts, the sessions of a process with the same `mount_index` share one.
  virtual Task<Result<std::unique_ptr<ProtocolSession>>> open_session(size_t mount_index) = 0;
};

// Called once on each event loop.
using ConnectorFactory = std::function<std::unique_ptr<Connector>(size_t loop_index)>;

}  // namespace reelfs::bench
