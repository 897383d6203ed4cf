#include "storage/monitored_environment.h"

#include <rocksdb/file_system.h>
#include <spdlog/spdlog.h>

#include <thread>

#include "runtime/real/timed_disk_operation.h"

namespace reelfs::storage {
namespace {

using rocksdb::IODebugContext;
using rocksdb::IOOptions;
using rocksdb::IOStatus;

constexpr Duration kOpenRetryDelay = 20ms;

// RocksDB keeps only the text of an errno. That of ENFILE begins with that of EMFILE.
bool is_descriptor_shortage(const IOStatus& status) {
  return status.IsIOError() &&
         status.ToString().find(std::generic_category().message(EMFILE)) != std::string::npos;
}

template <typename Call>
IOStatus monitor_rocksdb_call(DiskMonitor& monitor, DiskOperationKind kind, Call call) {
  const TimedDiskOperation operation(monitor, kind);
  IOStatus status = call();
  if (status.IsIOError() && !status.IsNoSpace()) monitor.record_error(status.ToString());
  return status;
}

class MonitoredReadableFile final : public rocksdb::FSRandomAccessFileOwnerWrapper {
 public:
  MonitoredReadableFile(std::unique_ptr<rocksdb::FSRandomAccessFile> file, DiskMonitor& monitor)
      : FSRandomAccessFileOwnerWrapper(std::move(file)), monitor_(monitor) {}

  IOStatus Read(uint64_t offset, size_t length, const IOOptions& options, rocksdb::Slice* result,
                char* scratch, IODebugContext* context) const override {
    return monitor_rocksdb_call(monitor_, DiskOperationKind::kRead, [&] {
      return target()->Read(offset, length, options, result, scratch, context);
    });
  }
  // The base class calls Read for each request, whereas the wrapper would bypass the monitor.
  IOStatus MultiRead(rocksdb::FSReadRequest* requests, size_t request_count,
                     const IOOptions& options, IODebugContext* context) override {
    // NOLINTNEXTLINE(bugprone-parent-virtual-call)
    return FSRandomAccessFile::MultiRead(requests, request_count, options, context);
  }

 private:
  DiskMonitor& monitor_;
};

class MonitoredWritableFile final : public rocksdb::FSWritableFileOwnerWrapper {
 public:
  MonitoredWritableFile(std::unique_ptr<rocksdb::FSWritableFile> file, DiskMonitor& monitor)
      : FSWritableFileOwnerWrapper(std::move(file)), monitor_(monitor) {}

  using FSWritableFileOwnerWrapper::Append;
  IOStatus Append(const rocksdb::Slice& data, const IOOptions& options,
                  IODebugContext* context) override {
    return monitor_write([&] { return target()->Append(data, options, context); });
  }
  IOStatus Sync(const IOOptions& options, IODebugContext* context) override {
    return monitor_write([&] { return target()->Sync(options, context); });
  }
  IOStatus RangeSync(uint64_t offset, uint64_t length, const IOOptions& options,
                     IODebugContext* context) override {
    return monitor_write([&] { return target()->RangeSync(offset, length, options, context); });
  }

 private:
  template <typename Call>
  IOStatus monitor_write(Call call) {
    return monitor_rocksdb_call(monitor_, DiskOperationKind::kWrite, call);
  }

  DiskMonitor& monitor_;
};

class MonitoredFileSystem final : public rocksdb::FileSystemWrapper {
 public:
  MonitoredFileSystem(DiskMonitor& monitor,
                      std::shared_ptr<const std::atomic<bool>> is_database_open)
      : FileSystemWrapper(rocksdb::FileSystem::Default()),
        monitor_(monitor),
        is_database_open_(std::move(is_database_open)) {}

  [[nodiscard]] const char* Name() const override { return "MonitoredFileSystem"; }

  IOStatus NewRandomAccessFile(const std::string& path, const rocksdb::FileOptions& options,
                               std::unique_ptr<rocksdb::FSRandomAccessFile>* file,
                               IODebugContext* context) override {
    IOStatus status = open_with_retries(
        [&] { return target()->NewRandomAccessFile(path, options, file, context); });
    if (status.ok()) *file = std::make_unique<MonitoredReadableFile>(std::move(*file), monitor_);
    return status;
  }
  IOStatus NewWritableFile(const std::string& path, const rocksdb::FileOptions& options,
                           std::unique_ptr<rocksdb::FSWritableFile>* file,
                           IODebugContext* context) override {
    IOStatus status =
        open_with_retries([&] { return target()->NewWritableFile(path, options, file, context); });
    if (status.ok()) *file = std::make_unique<MonitoredWritableFile>(std::move(*file), monitor_);
    return status;
  }

 private:
  template <typename Open>
  IOStatus open_with_retries(Open open_file) {
    IOStatus status = open_file();
    if (!is_descriptor_shortage(status)) return status;
    spdlog::warn("the metadata store lacks a descriptor: {}", status.ToString());
    const TimedDiskOperation operation(monitor_, DiskOperationKind::kWrite);
    while (*is_database_open_ && is_descriptor_shortage(status)) {
      std::this_thread::sleep_for(kOpenRetryDelay);
      status = open_file();
    }
    return status;
  }

  DiskMonitor& monitor_;
  std::shared_ptr<const std::atomic<bool>> is_database_open_;
};

}  // namespace

std::unique_ptr<rocksdb::Env> create_monitored_environment(
    DiskMonitor& monitor, std::shared_ptr<const std::atomic<bool>> is_database_open) {
  return rocksdb::NewCompositeEnv(
      std::make_shared<MonitoredFileSystem>(monitor, std::move(is_database_open)));
}

}  // namespace reelfs::storage
