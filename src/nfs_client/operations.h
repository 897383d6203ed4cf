// File system calls, each as the COMPOUND that the Linux client sends for it. Referenced arguments
// remain valid until the returned task finishes.
#pragma once

#include <absl/functional/function_ref.h>

#include "nfs/wire/file_operations.h"
#include "nfs_client/session.h"
#include "protocol/lock_operations.h"

namespace reelfs::nfs_client {

using FileHandle = std::string;

inline constexpr uint32_t kDirectoryPageSize = 32 << 10;

struct Entry {
  std::string_view directory;
  std::string_view name;
};

struct FileAttributes {
  InodeId inode;
  FileType type = FileType::kRegular;
  uint16_t mode = 0;
  uint32_t link_count = 0;
  uint64_t size = 0;
  uint64_t change_counter = 0;
};

struct Object {
  FileHandle handle;
  FileAttributes attributes;
};

struct OpenFile {
  Object object;
  NfsStateId state;
  nfs::ChangeInfo directory_change;
  std::optional<NfsStateId> lock_state;
};

// The calls that return an Object fail with kConflict if they had their effect, but the object
// disappeared before its attributes were read.
Task<Result<Object>> look_up_root(Session& session);
Task<Result<Object>> look_up_entry(Session& session, Entry entry);
// Exclusively creates a directory, a symbolic link or an empty file.
Task<Result<Object>> create_object(Session& session, Entry entry, FileType type, uint16_t mode,
                                   std::string_view symlink_target = {});
Task<Result<FileAttributes>> get_attributes(Session& session, std::string_view handle);
// Sends ACCESS, and returns the change attribute.
Task<Result<uint64_t>> query_access(Session& session, std::string_view handle);
Task<Status> change_mode(Session& session, std::string_view handle, uint16_t mode);
Task<Result<std::string>> read_symlink(Session& session, std::string_view handle);
Task<Status> link_object(Session& session, std::string_view handle, Entry entry);
Task<Status> remove_entry(Session& session, Entry entry);
Task<Status> rename_entry(Session& session, Entry source, Entry destination,
                          nfs::RenameOperation::Response* changes = nullptr);
Task<Status> list_directory(Session& session, std::string_view handle,
                            absl::FunctionRef<void(std::string_view name, InodeId inode)> visitor,
                            uint32_t page_size = kDirectoryPageSize);

// An open owner has one open of a file at a time. `share_access` is a combination of kNfsShare
// bits.
Task<Result<OpenFile>> create_file(Session& session, Entry entry, uint16_t mode);
Task<Result<OpenFile>> open_file(Session& session, std::string_view handle, uint32_t share_access);
Task<Result<OpenFile>> open_entry(Session& session, Entry entry, uint32_t share_access,
                                  std::string_view open_owner);
// Updates the size and the change counter of `attributes`.
Task<Status> close_file(Session& session, const OpenFile& file,
                        FileAttributes* attributes = nullptr);
// `length` and the size of `data` are at most kMaximumTransferSize.
Task<Result<Bytes>> read_data(Session& session, const OpenFile& file, uint64_t offset,
                              uint32_t length);
// If `is_last`, this and all earlier writes are durable when it returns.
Task<Status> write_data(Session& session, const OpenFile& file, uint64_t offset,
                        std::string_view data, bool is_last = true);
Task<Status> truncate_file(Session& session, const OpenFile& file, uint64_t size);
// Fails with kLockConflict, also if `is_blocking`. The session is the owner.
Task<Status> set_lock(Session& session, OpenFile& file, FileLock lock, bool is_blocking = false);

}  // namespace reelfs::nfs_client
