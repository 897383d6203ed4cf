// The blocking system calls with which a worker uses its mount.
#pragma once

#include <dirent.h>

#include <array>
#include <memory>
#include <string>
#include <vector>

#include "bench/protocol.h"
#include "runtime/real/file_descriptor.h"

namespace reelfs::bench {

struct WrittenPath {
  InodeId inode;
  // From the end of the create to the end of the close.
  Duration write_duration{};
};

// The flag beside O_CREAT.
enum class CreateMode : uint8_t { kExclusive, kTruncate };

Result<FileDescriptor> open_descriptor(const std::string& path, int flags);
// These use `path` only in errors.
Result<FileInfo> stat_descriptor(const FileDescriptor& file, const std::string& path);
Result<std::string> read_descriptor(const FileDescriptor& file, const std::string& path,
                                    uint64_t offset, size_t length);
Status write_descriptor(const FileDescriptor& file, const std::string& path, std::string_view data);
Status close_descriptor(FileDescriptor file, const std::string& path);

// Does not follow a symbolic link.
Result<FileInfo> stat_path(const std::string& path);
// In nanoseconds since 1970.
Result<int64_t> read_modification_time(const std::string& path);
// Fails if `path` exists.
Result<InodeId> create_path(const std::string& path, FileType type,
                            const std::string& symlink_target);
Result<WrittenPath> write_path(const std::string& path, const ContentPattern& pattern,
                               FileContent content, CreateMode mode);
Result<std::string> read_link_target(const std::string& path);
Status rename_path(const std::string& source, const std::string& destination);
Status unlink_path(const std::string& path);
// Omits "." and "..".
Result<std::vector<std::string>> list_sorted_names(const std::string& path);

// Opens a file in the first read, and closes it in the last.
class BlockReader {
 public:
  Result<std::string> read_next_block(const std::string& path);
  [[nodiscard]] bool is_finished() const { return is_finished_; }

 private:
  FileDescriptor file_;
  bool is_finished_ = false;
};

class RangeReader {
 public:
  // Removes the file's pages from the kernel's cache.
  Status open_uncached(const std::string& path);
  Result<Bytes> read_range(FileRange range);
  Status close_file();

 private:
  std::string path_;
  FileDescriptor file_;
};

// Opens a directory in the first read, and closes it in the last. Omits "." and "..".
class ListingReader {
 public:
  using Page = std::vector<std::pair<std::string, InodeId>>;

  Result<Page> read_next_page(const std::string& path);
  [[nodiscard]] bool is_finished() const { return is_finished_; }

 private:
  std::unique_ptr<DIR, int (*)(DIR*)> directory_{nullptr, closedir};
  bool is_finished_ = false;
};

// See HeldFile. It has one descriptor for the even lock owners and one for the odd ones.
class UnlinkedFile {
 public:
  // After a failure, a call with the file's new path continues.
  Status create_and_unlink(const std::string& path);
  Result<uint64_t> append_data(const Bytes& data);
  Result<Bytes> read_prefix(size_t length);
  Result<bool> try_lock(const FileLock& lock);

 private:
  // The first appends, and the second reads past the page cache.
  std::array<FileDescriptor, 2> descriptors_;
};

}  // namespace reelfs::bench
