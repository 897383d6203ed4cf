#include "bench/system_calls.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>
#include <climits>

namespace reelfs::bench {
namespace {

constexpr mode_t kFileMode = 0666;
constexpr mode_t kDirectoryMode = 0777;
constexpr int kCreateFlags = O_CREAT | O_EXCL;
constexpr size_t kReadCallSize = size_t{128} << 10;
constexpr size_t kEntriesPerPage = 4096;

// Sends no request to the daemon, which a program that does not need the number would not either.
Result<InodeId> get_open_inode(const FileDescriptor& file, const std::string& path) {
  struct statx status{};
  if (statx(file.get_value(), "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_INO, &status) != 0) {
    return make_system_error("stat", path);
  }
  return InodeId(status.stx_ino);
}

FileInfo convert_file_status(const struct stat& status) {
  FileInfo info{InodeId(status.st_ino), FileType::kRegular, static_cast<uint64_t>(status.st_size)};
  if (S_ISDIR(status.st_mode)) info.type = FileType::kDirectory;
  if (S_ISLNK(status.st_mode)) info.type = FileType::kSymlink;
  return info;
}

}  // namespace

Result<FileDescriptor> open_descriptor(const std::string& path, int flags) {
  FileDescriptor file(open(path.c_str(), flags | O_CLOEXEC, kFileMode));
  if (!file.is_open()) return make_system_error("open", path);
  return file;
}

Result<FileInfo> stat_descriptor(const FileDescriptor& file, const std::string& path) {
  struct stat status{};
  if (fstat(file.get_value(), &status) != 0) return make_system_error("stat", path);
  return convert_file_status(status);
}

Result<std::string> read_descriptor(const FileDescriptor& file, const std::string& path,
                                    uint64_t offset, size_t length) {
  std::string data(length, '\0');
  const ssize_t byte_count =
      pread(file.get_value(), data.data(), data.size(), static_cast<off_t>(offset));
  if (byte_count < 0) return make_system_error("read", path);
  data.resize(byte_count);
  return data;
}

Status write_descriptor(const FileDescriptor& file, const std::string& path,
                        std::string_view data) {
  while (!data.empty()) {
    const ssize_t byte_count = write(file.get_value(), data.data(), data.size());
    if (byte_count < 0) return make_system_error("write", path);
    data.remove_prefix(byte_count);
  }
  return {};
}

Status close_descriptor(FileDescriptor file, const std::string& path) {
  if (close(file.release_value()) != 0) return make_system_error("close", path);
  return {};
}

Result<FileInfo> stat_path(const std::string& path) {
  struct stat status{};
  if (lstat(path.c_str(), &status) != 0) return make_system_error("stat", path);
  return convert_file_status(status);
}

Result<int64_t> read_modification_time(const std::string& path) {
  struct stat status{};
  if (stat(path.c_str(), &status) != 0) return make_system_error("stat", path);
  return (status.st_mtim.tv_sec * std::nano::den) + status.st_mtim.tv_nsec;
}

Result<InodeId> create_path(const std::string& path, FileType type,
                            const std::string& symlink_target) {
  if (type == FileType::kRegular) {
    ASSIGN_OR_RETURN(FileDescriptor file, open_descriptor(path, O_WRONLY | kCreateFlags));
    ASSIGN_OR_RETURN(const InodeId inode, get_open_inode(file, path));
    RETURN_IF_ERROR(close_descriptor(std::move(file), path));
    return inode;
  }
  const int outcome = type == FileType::kDirectory ? mkdir(path.c_str(), kDirectoryMode)
                                                   : symlink(symlink_target.c_str(), path.c_str());
  if (outcome != 0) return make_system_error("create", path);
  ASSIGN_OR_RETURN(const FileInfo info, stat_path(path));
  return info.inode;
}

Result<WrittenPath> write_path(const std::string& path, const ContentPattern& pattern,
                               FileContent content, CreateMode mode) {
  const int flags = mode == CreateMode::kExclusive ? kCreateFlags : O_CREAT | O_TRUNC;
  ASSIGN_OR_RETURN(FileDescriptor file, open_descriptor(path, O_WRONLY | flags));
  const auto creation_time = std::chrono::steady_clock::now();
  ASSIGN_OR_RETURN(const InodeId inode, get_open_inode(file, path));
  for (uint64_t offset = 0; offset < content.size;) {
    const Bytes block = pattern.get_block(content, offset);
    RETURN_IF_ERROR(write_descriptor(file, path, block.get_view()));
    offset += block.size();
  }
  RETURN_IF_ERROR(close_descriptor(std::move(file), path));
  return WrittenPath{inode, std::chrono::steady_clock::now() - creation_time};
}

Result<std::string> read_link_target(const std::string& path) {
  std::array<char, PATH_MAX> target{};
  const ssize_t length = readlink(path.c_str(), target.data(), target.size());
  if (length < 0) return make_system_error("read the link", path);
  return std::string(target.data(), length);
}

Status rename_path(const std::string& source, const std::string& destination) {
  if (rename(source.c_str(), destination.c_str()) != 0) return make_system_error("rename", source);
  return {};
}

Status unlink_path(const std::string& path) {
  if (unlink(path.c_str()) != 0) return make_system_error("unlink", path);
  return {};
}

Result<std::vector<std::string>> list_sorted_names(const std::string& path) {
  std::vector<std::string> names;
  for (ListingReader reader; !reader.is_finished();) {
    ASSIGN_OR_RETURN(ListingReader::Page page, reader.read_next_page(path));
    for (auto& [name, inode] : page) names.push_back(std::move(name));
  }
  std::ranges::sort(names);
  return names;
}

Result<std::string> BlockReader::read_next_block(const std::string& path) {
  if (!file_.is_open()) {
    ASSIGN_OR_RETURN(file_, open_descriptor(path, O_RDONLY));
  }
  std::string block;
  std::array<char, kReadCallSize> buffer;
  while (!is_finished_ && block.size() < ContentPattern::kBlockSize) {
    const ssize_t byte_count = read(file_.get_value(), buffer.data(), buffer.size());
    if (byte_count < 0) return make_system_error("read", path);
    block.append(buffer.data(), byte_count);
    is_finished_ = byte_count == 0;
  }
  if (is_finished_) RETURN_IF_ERROR(close_descriptor(std::move(file_), path));
  return block;
}

Status RangeReader::open_uncached(const std::string& path) {
  path_ = path;
  ASSIGN_OR_RETURN(file_, open_descriptor(path, O_RDONLY));
  const int error_number = posix_fadvise(file_.get_value(), 0, 0, POSIX_FADV_DONTNEED);
  if (error_number != 0) return make_system_error("drop the cache of", path, error_number);
  return {};
}

Result<Bytes> RangeReader::read_range(FileRange range) {
  const auto buffer = std::make_shared_for_overwrite<char[]>(range.length);
  const ssize_t byte_count =
      pread(file_.get_value(), buffer.get(), range.length, static_cast<off_t>(range.offset));
  if (byte_count < 0) return make_system_error("read", path_);
  return Bytes(buffer, std::string_view(buffer.get(), byte_count));
}

Status RangeReader::close_file() { return close_descriptor(std::move(file_), path_); }

Result<ListingReader::Page> ListingReader::read_next_page(const std::string& path) {
  if (directory_ == nullptr) directory_.reset(opendir(path.c_str()));
  if (directory_ == nullptr) return make_system_error("open", path);
  Page page;
  while (page.size() < kEntriesPerPage) {
    errno = 0;
    const dirent* entry = readdir(directory_.get());
    if (entry == nullptr) {
      if (errno != 0) return make_system_error("list", path);
      directory_.reset();
      is_finished_ = true;
      break;
    }
    const std::string_view name = entry->d_name;
    if (name != "." && name != "..") page.emplace_back(name, InodeId(entry->d_ino));
  }
  return page;
}

Status UnlinkedFile::create_and_unlink(const std::string& path) {
  constexpr std::array kFlags = {O_RDWR | O_APPEND | kCreateFlags, O_RDWR | O_DIRECT};
  for (size_t index = 0; index < descriptors_.size(); ++index) {
    if (descriptors_[index].is_open()) continue;
    ASSIGN_OR_RETURN(descriptors_[index], open_descriptor(path, kFlags[index]));
  }
  return unlink_path(path);
}

Result<uint64_t> UnlinkedFile::append_data(const Bytes& data) {
  const int descriptor = descriptors_.front().get_value();
  if (write(descriptor, data.data(), data.size()) != std::ssize(data.get_view())) {
    return make_system_error("append to", "an unlinked file");
  }
  return lseek(descriptor, 0, SEEK_CUR) - data.size();
}

Result<Bytes> UnlinkedFile::read_prefix(size_t length) {
  ASSIGN_OR_RETURN(std::string data,
                   read_descriptor(descriptors_.back(), "an unlinked file", 0, length));
  return Bytes(std::move(data));
}

Result<bool> UnlinkedFile::try_lock(const FileLock& lock) {
  struct flock range{
      .l_type = static_cast<int16_t>(lock.type == LockType::kExclusive ? F_WRLCK : F_RDLCK),
      .l_whence = SEEK_SET,
      .l_start = static_cast<off_t>(lock.first_byte),
      .l_len = static_cast<off_t>(lock.last_byte - lock.first_byte + 1)};
  if (fcntl(descriptors_[lock.owner.value % 2].get_value(), F_OFD_SETLK, &range) == 0) return true;
  if (errno == EAGAIN) return false;
  return make_system_error("lock", "an unlinked file");
}

}  // namespace reelfs::bench
