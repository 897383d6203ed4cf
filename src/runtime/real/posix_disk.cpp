#include "runtime/real/posix_disk.h"

#include <absl/container/inlined_vector.h>
#include <dirent.h>
#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <sys/uio.h>

#include <algorithm>
#include <climits>
#include <fstream>
#include <mutex>

#include "base/hash.h"
#include "runtime/real/descriptor_limit.h"
#include "runtime/real/file_descriptor.h"
#include "runtime/real/network/io_vectors.h"
#include "runtime/real/timed_disk_operation.h"

namespace reelfs {
namespace {

// Reduces `error_number` to the codes of the Disk interface.
tl::unexpected<Error> make_disk_error(std::string_view action, std::string_view path,
                                      int error_number = errno) {
  tl::unexpected<Error> error = make_system_error(action, path, error_number);
  if (error_number == ENOSPC || error_number == EDQUOT) {
    error.value().code = ErrorCode::kNoSpace;
  } else if (error_number == EMFILE || error_number == ENFILE || error_number == ENOMEM) {
    error.value().code = ErrorCode::kUnavailable;
  } else if (error_number != ENOENT) {
    error.value().code = ErrorCode::kIoError;
  }
  return error;
}

Status check_disk_call(int result, std::string_view action, std::string_view path) {
  if (result < 0) return make_disk_error(action, path);
  return {};
}

// XFS derives f_fsid from the device number, which other machines use too.
uint64_t make_file_system_id(uint64_t local_id) {
  static const std::string kBootId = [] {
    std::string text;
    std::ifstream("/proc/sys/kernel/random/boot_id") >> text;
    return text;
  }();
  if (local_id == 0 || kBootId.empty()) return 0;
  return compute_keyed_hash({}, fmt::format("{}/{}", kBootId, local_id));
}

// With fewer, a disk counts as full: a flush of the key-value store creates several files.
constexpr uint64_t kMinimumFreeInodeCount = 16;
constexpr int kDirectoryOpenFlags = O_RDONLY | O_DIRECTORY | O_CLOEXEC;

// O_DIRECT requires aligned offsets, lengths and addresses. Whole pages also keep direct and cached
// writes from sharing one.
constexpr size_t kDirectAlignment = 4096;
// Bounds the buffer that each writing thread keeps.
constexpr size_t kMaximumDirectWriteSize = size_t{8} << 20;
constexpr uint64_t kMaximumFolioSize = uint64_t{2} << 20;

size_t get_total_size(std::span<const std::string_view> buffers) {
  size_t size = 0;
  for (const std::string_view buffer : buffers) size += buffer.size();
  return size;
}

// Returns the concatenation of `buffers` at an address that is congruent to `offset` modulo
// kDirectAlignment. It is valid until the thread's next call.
std::string_view gather_for_direct_write(uint64_t offset,
                                         std::span<const std::string_view> buffers) {
  thread_local std::vector<char> storage;
  const size_t size = get_total_size(buffers);
  storage.resize(std::max(storage.size(), size + kDirectAlignment));
  char* const begin =
      storage.data() + (offset - reinterpret_cast<uintptr_t>(storage.data())) % kDirectAlignment;
  char* position = begin;
  for (const std::string_view buffer : buffers) position += buffer.copy(position, buffer.size());
  return {begin, size};
}

class PosixFile final : public File {
 public:
  PosixFile(FileDescriptor descriptor, std::string path)
      : descriptor_(std::move(descriptor)), path_(std::move(path)) {}

  Result<Bytes> read_at(uint64_t offset, size_t length) override {
    if (length == 0) return Bytes();
    auto buffer = std::make_shared_for_overwrite<char[]>(length);
    size_t total = 0;
    while (total < length) {
      const ssize_t count = pread(descriptor_.get_value(), buffer.get() + total, length - total,
                                  static_cast<off_t>(offset + total));
      if (count == 0) break;
      if (count < 0 && errno != EINTR) return make_disk_error("read", path_);
      total += std::max<ssize_t>(count, 0);
    }
    const std::string_view view(buffer.get(), total);
    return Bytes(std::move(buffer), view);
  }

  Status write_at(uint64_t offset, std::span<const std::string_view> buffers) override {
    return write_buffers(descriptor_, offset, buffers);
  }

  Status write_uncached_at(uint64_t offset, std::span<const std::string_view> buffers) override {
    if (get_total_size(buffers) > kMaximumDirectWriteSize) return write_at(offset, buffers);
    std::call_once(direct_open_flag_, [this] {
      const std::string link = fmt::format("/proc/self/fd/{}", descriptor_.get_value());
      direct_descriptor_ = FileDescriptor(open(link.c_str(), O_WRONLY | O_DIRECT | O_CLOEXEC));
    });
    // Some file systems do not support O_DIRECT.
    if (!direct_descriptor_.is_open()) return write_at(offset, buffers);

    const std::string_view content = gather_for_direct_write(offset, buffers);
    const std::string_view head = content.substr(0, (0 - offset) % kDirectAlignment);
    const size_t page_count = (content.size() - head.size()) / kDirectAlignment;
    const std::string_view pages = content.substr(head.size(), page_count * kDirectAlignment);
    const std::string_view tail = content.substr(head.size() + pages.size());
    RETURN_IF_ERROR(write_at(offset, {&head, 1}));
    RETURN_IF_ERROR(write_buffers(direct_descriptor_, offset + head.size(), {&pages, 1}));
    return write_at(offset + head.size() + pages.size(), {&tail, 1});
  }

  bool may_stay_open() override {
    return !exceeds_share(descriptor_, DescriptorShare::kCachedFile);
  }

  void disable_read_ahead() override {
    posix_fadvise(descriptor_.get_value(), 0, 0, POSIX_FADV_RANDOM);
  }

  // The kernel keeps a folio that is only partly in the range.
  void drop_cached_range(uint64_t offset, uint64_t length) override {
    const uint64_t begin = offset / kMaximumFolioSize * kMaximumFolioSize;
    const uint64_t end = ((offset + length) / kMaximumFolioSize + 1) * kMaximumFolioSize;
    posix_fadvise(descriptor_.get_value(), static_cast<off_t>(begin),
                  static_cast<off_t>(end - begin), POSIX_FADV_DONTNEED);
  }

  Status sync_data() override {
    return check_disk_call(fdatasync(descriptor_.get_value()), "sync", path_);
  }

  Status write_back_range(uint64_t offset, uint64_t length) override {
    return check_disk_call(
        sync_file_range(
            descriptor_.get_value(), static_cast<off_t>(offset), static_cast<off_t>(length),
            SYNC_FILE_RANGE_WAIT_BEFORE | SYNC_FILE_RANGE_WRITE | SYNC_FILE_RANGE_WAIT_AFTER),
        "write back", path_);
  }

  Status allocate_space(uint64_t size) override {
    if (size == 0) return {};
    int error_number = EINTR;
    while (error_number == EINTR) {
      error_number = posix_fallocate(descriptor_.get_value(), 0, static_cast<off_t>(size));
    }
    if (error_number != 0) return make_disk_error("allocate space for", path_, error_number);
    return {};
  }

  Status punch_hole(uint64_t offset, uint64_t length) override {
    return check_disk_call(
        fallocate(descriptor_.get_value(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE,
                  static_cast<off_t>(offset), static_cast<off_t>(length)),
        "punch a hole in", path_);
  }

  bool may_contain_hole(uint64_t offset, uint64_t length) override {
    return lseek(descriptor_.get_value(), static_cast<off_t>(offset), SEEK_HOLE) <
           static_cast<off_t>(offset + length);
  }

  Status set_size(uint64_t size) override {
    return check_disk_call(ftruncate(descriptor_.get_value(), static_cast<off_t>(size)), "truncate",
                           path_);
  }

  Result<uint64_t> get_size() override {
    struct stat attributes{};
    RETURN_IF_ERROR(check_disk_call(fstat(descriptor_.get_value(), &attributes), "stat", path_));
    return attributes.st_size;
  }

 private:
  Status write_buffers(const FileDescriptor& descriptor, uint64_t offset,
                       std::span<const std::string_view> buffers) {
    absl::InlinedVector<iovec, 16> vectors;
    for (const std::string_view buffer : buffers) {
      if (!buffer.empty()) vectors.push_back({const_cast<char*>(buffer.data()), buffer.size()});
    }
    std::span<iovec> remaining(vectors);
    while (!remaining.empty()) {
      const auto vector_count = static_cast<int>(std::min<size_t>(remaining.size(), IOV_MAX));
      const ssize_t count = pwritev(descriptor.get_value(), remaining.data(), vector_count,
                                    static_cast<off_t>(offset));
      if (count < 0 && errno == EINTR) continue;
      if (count < 0) return make_disk_error("write", path_);
      offset += count;
      remaining = skip_written_bytes(remaining, count);
    }
    return {};
  }

  FileDescriptor descriptor_;
  std::once_flag direct_open_flag_;
  FileDescriptor direct_descriptor_;
  std::string path_;
};

// Returns call(), and reports its duration and its I/O error to `monitor`.
template <typename Call>
auto monitor_disk_call(DiskMonitor& monitor, DiskOperationKind kind, Call call) {
  const TimedDiskOperation operation(monitor, kind);
  auto result = call();
  if (has_error(result, ErrorCode::kIoError)) monitor.record_error(describe_error(result.error()));
  return result;
}

// allocate_space and set_size are not monitored, because their duration depends on the size.
class MonitoredFile final : public File {
 public:
  MonitoredFile(FileDescriptor descriptor, std::string path, std::shared_ptr<DiskMonitor> monitor)
      : file_(std::move(descriptor), std::move(path)), monitor_(std::move(monitor)) {}

  Result<Bytes> read_at(uint64_t offset, size_t length) override {
    return monitor_disk_call(*monitor_, DiskOperationKind::kRead,
                             [&] { return file_.read_at(offset, length); });
  }
  Status write_at(uint64_t offset, std::span<const std::string_view> buffers) override {
    return monitor_write([&] { return file_.write_at(offset, buffers); });
  }
  Status write_uncached_at(uint64_t offset, std::span<const std::string_view> buffers) override {
    return monitor_write([&] { return file_.write_uncached_at(offset, buffers); });
  }
  Status sync_data() override {
    return monitor_write([&] { return file_.sync_data(); });
  }
  Status write_back_range(uint64_t offset, uint64_t length) override {
    return monitor_write([&] { return file_.write_back_range(offset, length); });
  }
  Status allocate_space(uint64_t size) override { return file_.allocate_space(size); }
  Status punch_hole(uint64_t offset, uint64_t length) override {
    return file_.punch_hole(offset, length);
  }
  bool may_contain_hole(uint64_t offset, uint64_t length) override {
    return file_.may_contain_hole(offset, length);
  }
  Status set_size(uint64_t size) override { return file_.set_size(size); }
  Result<uint64_t> get_size() override { return file_.get_size(); }
  bool may_stay_open() override { return file_.may_stay_open(); }
  void disable_read_ahead() override { file_.disable_read_ahead(); }
  void drop_cached_range(uint64_t offset, uint64_t length) override {
    file_.drop_cached_range(offset, length);
  }

 private:
  template <typename Call>
  Status monitor_write(Call call) {
    return monitor_disk_call(*monitor_, DiskOperationKind::kWrite, call);
  }

  PosixFile file_;
  std::shared_ptr<DiskMonitor> monitor_;
};

}  // namespace

Result<std::shared_ptr<File>> PosixDisk::open_file(const std::string& path, OpenMode mode) {
  std::string full_path = resolve_path(path);
  const int flags = O_RDWR | O_CLOEXEC | (mode == OpenMode::kCreateIfMissing ? O_CREAT : 0);
  return monitor_disk_call(
      *monitor_, DiskOperationKind::kRead, [&]() -> Result<std::shared_ptr<File>> {
        FileDescriptor descriptor(openat(get_base_descriptor(), get_relative_path(path).c_str(),
                                         flags, S_IRUSR | S_IWUSR));
        if (!descriptor.is_open()) return make_disk_error("open", full_path);
        return std::make_shared<MonitoredFile>(std::move(descriptor), std::move(full_path),
                                               monitor_);
      });
}

Status PosixDisk::remove_file(const std::string& path) {
  const std::string full_path = resolve_path(path);
  return check_disk_call(unlinkat(get_base_descriptor(), get_relative_path(path).c_str(), 0),
                         "remove", full_path);
}

Status PosixDisk::rename_file(const std::string& source, const std::string& destination) {
  const std::string source_path = resolve_path(source);
  const int base = get_base_descriptor();
  return check_disk_call(renameat(base, get_relative_path(source).c_str(), base,
                                  get_relative_path(destination).c_str()),
                         "rename", source_path);
}

Status PosixDisk::create_directory(const std::string& path) {
  const std::string full_path = resolve_path(path);
  const std::string relative_path = get_relative_path(path);
  if (mkdirat(get_base_descriptor(), relative_path.c_str(), S_IRWXU) == 0 || errno == EEXIST)
    return {};
  return make_disk_error("create directory", full_path);
}

Status PosixDisk::remove_directory(const std::string& path) {
  return check_disk_call(
      unlinkat(get_base_descriptor(), get_relative_path(path).c_str(), AT_REMOVEDIR), "remove",
      resolve_path(path));
}

Status PosixDisk::sync_directory(const std::string& path) {
  const std::string full_path = resolve_path(path);
  const FileDescriptor descriptor(
      openat(get_base_descriptor(), get_relative_path(path).c_str(), kDirectoryOpenFlags));
  if (!descriptor.is_open()) return make_disk_error("open directory", full_path);
  return monitor_disk_call(*monitor_, DiskOperationKind::kWrite, [&] {
    return check_disk_call(fsync(descriptor.get_value()), "sync directory", full_path);
  });
}

Result<std::vector<std::string>> PosixDisk::list_directory(const std::string& path) {
  const std::string full_path = resolve_path(path);
  dirent** entries = nullptr;
  const std::string relative_path = get_relative_path(path);
  const int count =
      scandirat(get_base_descriptor(), relative_path.c_str(), &entries, nullptr, nullptr);
  RETURN_IF_ERROR(check_disk_call(count, "list directory", full_path));
  using Allocation = std::unique_ptr<void, decltype(&std::free)>;
  const Allocation list_allocation(static_cast<void*>(entries), std::free);
  std::vector<std::string> names;
  for (dirent* entry : std::span(entries, count)) {
    const Allocation entry_allocation(entry, std::free);
    const std::string_view name = static_cast<const char*>(entry->d_name);
    if (name != "." && name != "..") names.emplace_back(name);
  }
  std::ranges::sort(names);
  return names;
}

Result<DiskUsage> PosixDisk::get_usage() {
  struct statvfs usage{};
  const int result = root_descriptor_.is_open() ? fstatvfs(root_descriptor_.get_value(), &usage)
                                                : statvfs(root_.c_str(), &usage);
  RETURN_IF_ERROR(check_disk_call(result, "read the usage of", root_.native()));
  // Some file systems have no limit, and report no inodes.
  if (usage.f_files > 0 && usage.f_favail < kMinimumFreeInodeCount) usage.f_bavail = 0;
  return DiskUsage{.total_bytes = usage.f_blocks * usage.f_frsize,
                   .available_bytes = usage.f_bavail * usage.f_frsize,
                   .file_system_id = make_file_system_id(usage.f_fsid)};
}

Disk::RootId PosixDisk::get_root_id() {
  struct stat attributes{};
  if (stat(root_.c_str(), &attributes) != 0) return {};
  return {attributes.st_dev, attributes.st_ino};
}

Status PosixDisk::lock_root() {
  FileDescriptor descriptor(open(root_.c_str(), kDirectoryOpenFlags));
  if (!descriptor.is_open()) return make_disk_error("open directory", root_.native());
  if (flock(descriptor.get_value(), LOCK_EX | LOCK_NB) != 0) {
    if (errno != EWOULDBLOCK) return make_disk_error("lock", root_.native());
    return make_error(ErrorCode::kConflict, "{} is already in use", root_.native());
  }
  root_descriptor_ = std::move(descriptor);
  return {};
}

// Other threads may be using the descriptor, so its number must not be reused.
void PosixDisk::unlock_root() {
  const FileDescriptor placeholder(open("/dev/null", O_PATH | O_CLOEXEC));
  dup3(placeholder.get_value(), root_descriptor_.get_value(), O_CLOEXEC);
}

int PosixDisk::get_base_descriptor() const {
  return root_descriptor_.is_open() ? root_descriptor_.get_value() : AT_FDCWD;
}

std::string PosixDisk::get_relative_path(const std::string& path) const {
  return root_descriptor_.is_open() ? "./" + path : resolve_path(path);
}

}  // namespace reelfs
