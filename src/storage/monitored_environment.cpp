#include "storage/monitored_environment.h"

#include <rocksdb/file_system.h>

#include "runtime/real/timed_disk_operation.h"

namespace reelfs::storage {
namespace {

using rocksdb::IODebugContext;
using rocksdb::IOOptions;
using rocksdb::IOStatus;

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
  explicit MonitoredFileSystem(DiskMonitor& monitor)
      : FileSystemWrapper(rocksdb::FileSystem::Default()), monitor_(monitor) {}

  [[nodiscard]] const char* Name() const override { return "MonitoredFileSystem"; }

  IOStatus NewRandomAccessFile(const std::string& path, const rocksdb::FileOptions& options,
                               std::unique_ptr<rocksdb::FSRandomAccessFile>* file,
                               IODebugContext* context) override {
    IOStatus status = target()->NewRandomAccessFile(path, options, file, context);
    if (status.ok()) *file = std::make_unique<MonitoredReadableFile>(std::move(*file), monitor_);
    return status;
  }
  IOStatus NewWritableFile(const std::string& path, const rocksdb::FileOptions& options,
                           std::unique_ptr<rocksdb::FSWritableFile>* file,
                           IODebugContext* context) override {
    IOStatus status = target()->NewWritableFile(path, options, file, context);
    if (status.ok()) *file = std::make_unique<MonitoredWritableFile>(std::move(*file), monitor_);
    return status;
  }

 private:
  DiskMonitor& monitor_;
};

}  // namespace

std::unique_ptr<rocksdb::Env> create_monitored_environment(DiskMonitor& monitor) {
  return rocksdb::NewCompositeEnv(std::make_shared<MonitoredFileSystem>(monitor));
}

}  // namespace reelfs::storage
